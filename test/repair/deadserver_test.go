package repair_test

import (
	"slices"
	"testing"
	"time"

	"tenure/internal/node/config"
)

// deleteEvenly deletes percent of the objects, evenly from every volume.
func (f *fixture) deleteEvenly(percent int) {
	index := 0
	f.keys = slices.DeleteFunc(f.keys, func(key string) bool {
		index++
		isDeleted := index*percent%100 < percent
		if isDeleted {
			f.deleteObject(key)
		}
		return isDeleted
	})
}

// Relocation writes two copies, and a volume of a dead server frees only one (bug 203).
func TestDeletesFreeAFullStoreWithADeadServer(t *testing.T) {
	t.Parallel()
	for _, repairDelay := range []string{"2s", "1h"} {
		t.Run("repair_delay="+repairDelay, func(t *testing.T) {
			f := startFixture(t, 3, func(settings *config.Config) {
				limitDisks(settings)
				settings.Cluster.RepairDelay = config.Duration(repairDelay)
			})
			f.fillPermanently()
			fullCount := len(f.keys)
			f.FindProcess("storage-3").Kill()
			f.deleteEvenly(10)
			time.Sleep(30 * time.Second) // Collection takes every volume that it accepts.
			f.deleteEvenly(60)
			// Two servers hold two thirds of fullCount, and 36% of it remain.
			f.WaitUntil("the store holds 45% of its first object count", func() bool {
				f.fillStore()
				return len(f.keys) >= fullCount*45/100
			})
			f.requireReadable()
		})
	}
}
