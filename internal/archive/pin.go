package archive

import (
	"fmt"
	"math"
	"time"

	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/clusterversion"
)

// PinVersion is the cluster version from which pruning obeys a Pin.
const PinVersion clusterversion.Version = 12

const (
	// A pin is an empty file in the archive's root, since the servers may be unable to read what an operator's command creates.
	pinPrefix     = "pin-"
	pinNameFormat = pinPrefix + "%d-%016x-%016x"
)

// Pin keeps Prune from deleting the restore point of Round and its files (R60). A reader stores it, and then checks that the point exists.
type Pin struct {
	// ExpiresAt is in Unix milliseconds.
	ExpiresAt int64
	Round     clustermap.Version
	// Nonce separates the pins of concurrent readers.
	Nonce uint64
}

// GetName returns the name of the pin in the store.
func (p Pin) GetName() string {
	return fmt.Sprintf(pinNameFormat, p.ExpiresAt, uint64(p.Round), p.Nonce)
}

// findPinnedRound returns the lowest round that is pinned at now, or the highest possible one. It deletes the expired pins.
func findPinnedRound(target store.Store, now time.Time) (lowest clustermap.Version, err error) {
	var expiredNames []string
	lowest = math.MaxInt64
	err = store.VisitFiles(target, pinPrefix, func(file store.File) error {
		var pin Pin
		_, _ = fmt.Sscanf(file.Name, pinNameFormat, &pin.ExpiresAt, &pin.Round, &pin.Nonce) // Another file fails the comparison.
		if isPin := pin.GetName() == file.Name; isPin && pin.ExpiresAt > now.UnixMilli() {
			lowest = min(lowest, pin.Round)
		} else if isPin {
			expiredNames = append(expiredNames, file.Name)
		}
		return nil
	})
	if err == nil && len(expiredNames) > 0 {
		err = target.Delete(expiredNames...)
	}
	return lowest, err
}
