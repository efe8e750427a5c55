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
	// Nonce separates the pins of different restores.
	Nonce uint64
}

// GetName returns the name of the pin in the store.
func (p Pin) GetName() string {
	return fmt.Sprintf(pinNameFormat, p.ExpiresAt, uint64(p.Round), p.Nonce)
}

// deleteSelectedPins passes each pin to isSelected, and deletes those for which that returns true.
func deleteSelectedPins(target store.Store, isSelected func(Pin) bool) error {
	var names []string
	err := store.VisitFiles(target, pinPrefix, func(file store.File) error {
		var pin Pin
		_, _ = fmt.Sscanf(file.Name, pinNameFormat, &pin.ExpiresAt, &pin.Round, &pin.Nonce) // Another file fails the comparison.
		if pin.GetName() == file.Name && isSelected(pin) {
			names = append(names, file.Name)
		}
		return nil
	})
	if err == nil && len(names) > 0 {
		err = target.Delete(names...)
	}
	return err
}

// DeletePins deletes the pins of round that have nonce.
func DeletePins(target store.Store, round clustermap.Version, nonce uint64) error {
	return deleteSelectedPins(target, func(pin Pin) bool { return pin.Round == round && pin.Nonce == nonce })
}

// findPinnedRound returns the lowest round that is pinned at now, or the highest possible one. It deletes the expired pins.
func findPinnedRound(target store.Store, now time.Time) (lowest clustermap.Version, err error) {
	lowest = math.MaxInt64
	err = deleteSelectedPins(target, func(pin Pin) bool {
		isExpired := pin.ExpiresAt <= now.UnixMilli()
		if !isExpired {
			lowest = min(lowest, pin.Round)
		}
		return isExpired
	})
	return lowest, err
}
