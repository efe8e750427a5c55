package archiverestore

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tenure/internal/archive"
)

const (
	// pinLifetime is the time for which a restore that was killed delays pruning. It also covers the difference between two hosts' clocks.
	pinLifetime        = 2 * time.Hour
	pinRenewalInterval = pinLifetime / 4
)

// runPinned calls read while the backup cannot prune the restore point with id (R60).
// It calls read even if it cannot write to the archive, since a disaster may have left only a read-only copy.
func (s *Source) runPinned(ctx context.Context, id archive.PointID, read func() error) error {
	_, clusterVersion, err := archive.ReadPoint(s.Store, id)
	if err != nil {
		return s.explainError(id, err)
	} else if clusterVersion < uint32(archive.PinVersion) {
		return read()
	}
	var names []string
	storePin := func() {
		names = append(names, archive.Pin{ExpiresAt: time.Now().Add(pinLifetime).UnixMilli(), Round: id.Round, Nonce: rand.Uint64()}.GetName())
		_ = s.Store.Put(names[len(names)-1])
	}
	storePin()
	var renewals sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	renewals.Go(func() {
		for ticks := time.Tick(pinRenewalInterval); ; storePin() {
			select {
			case <-ticks:
			case <-ctx.Done():
				_ = s.Store.Delete(names...) // Otherwise they expire.
				return
			}
		}
	})
	defer renewals.Wait()
	defer cancel()
	if _, err := s.Store.Get(id.GetName(), 0, 1); err != nil {
		return s.explainError(id, err)
	}
	return read()
}
