package index

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tenure/internal/platform/sched"
)

const (
	deleteBatchSize = 256
	// orphanPageSize is small because a listing skips the remaining keys of a referenced run.
	orphanPageSize = 32
)

// inventory tracks the runs and manifests that an Index knows. Index.mutex guards it.
//
// A name is referenced from before its first put. Once it is unreferenced, it
// never becomes referenced again.
type inventory struct {
	// nonce distinguishes the names of this Index from those of an earlier Open at the same epoch.
	nonce        uint64
	lastSequence uint32
	// unfinished lists the names that are being written.
	unfinished []string
	// valueCounts has the number of backend values of each finished, undeleted name.
	valueCounts map[string]uint32
	// manifests lists the last committed manifest, or the opened one, and all later ones.
	manifests []manifestReference
	// committed is set once a checkpoint of this epoch is committed.
	committed      bool
	nextOrphanScan time.Duration
}

// beginWrite returns a new name, which is referenced until finishWrite.
func (x *Index) beginWrite(prefix string) string {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.inventory.lastSequence++
	name := formatName(prefix, x.epoch, x.inventory.nonce, x.inventory.lastSequence)
	x.inventory.unfinished = append(x.inventory.unfinished, name)
	return name
}

func (i *inventory) finishWrite(name string, valueCount uint32) {
	i.unfinished = slices.DeleteFunc(i.unfinished, func(other string) bool { return other == name })
	i.valueCounts[name] = valueCount
}

// collectReferences returns the names that R14 protects. The caller holds x.mutex.
func (x *Index) collectReferences() map[string]bool {
	referenced := make(map[string]bool, len(x.inventory.valueCounts))
	for _, name := range x.inventory.unfinished {
		referenced[name] = true
	}
	for _, manifest := range x.inventory.manifests {
		referenced[manifest.name] = true
		for _, name := range manifest.runNames {
			referenced[name] = true
		}
	}
	for _, inUse := range append(slices.Collect(maps.Keys(x.pinCounts)), x.state) {
		for _, listed := range inUse.runs {
			referenced[listed.Name] = true
		}
		for _, name := range inUse.journal.listNames() {
			referenced[name] = true
		}
	}
	return referenced
}

// CollectGarbage deletes the shard's backend keys of this or a lower epoch that
// nothing references (R14). It deletes nothing before the first MarkCommitted or
// after Close. It lists the partition once per Options.OrphanScanInterval, and
// otherwise calls the backend only if a run or manifest has become unreferenced.
func (x *Index) CollectGarbage() error {
	x.collectMutex.Acquire(1, sched.Forever)
	defer x.collectMutex.Release(1)
	now := x.store.runtime.Now()
	x.mutex.Lock()
	committed, isScanDue := x.inventory.committed, now >= x.inventory.nextOrphanScan
	x.mutex.Unlock()
	if !committed || x.closed.Load() {
		return nil
	}
	err := x.deleteObsoleteNames()
	if err == nil && isScanDue {
		if err = x.deleteOrphans(); err == nil {
			x.mutex.Lock()
			x.inventory.nextOrphanScan = now + x.store.options.OrphanScanInterval
			x.mutex.Unlock()
		}
	}
	if err != nil {
		return fmt.Errorf("collect index garbage of shard=%s: %w", x.partition.Name, err)
	}
	return nil
}

// deleteObsoleteNames deletes the unreferenced names in the inventory.
func (x *Index) deleteObsoleteNames() error {
	x.mutex.Lock()
	obsolete, referenced := maps.Clone(x.inventory.valueCounts), x.collectReferences()
	x.mutex.Unlock()
	maps.DeleteFunc(obsolete, func(name string, _ uint32) bool { return referenced[name] })
	var keys []string
	for _, name := range slices.Sorted(maps.Keys(obsolete)) {
		for number := range obsolete[name] {
			keys = append(keys, getValueKey(name, number))
		}
	}
	if err := x.deleteKeys(keys); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for name := range obsolete {
		delete(x.inventory.valueCounts, name)
	}
	return nil
}

// deleteOrphans lists the partition, and deletes what earlier owners, late puts and returning keys have left.
func (x *Index) deleteOrphans() error {
	for after := ""; !x.closed.Load(); {
		candidates, err := x.store.backend.List(x.partition, "", after, orphanPageSize)
		if err != nil {
			return fmt.Errorf("list keys after %q: %w", after, err)
		}
		// R14: references are collected after the candidates are listed.
		x.mutex.Lock()
		referenced := x.collectReferences()
		x.mutex.Unlock()
		var orphans []string
		for _, key := range candidates {
			after = key
			switch name, epoch, ok := parseValueKey(key); {
			case !ok:
			case epoch > x.epoch || referenced[name]:
				after = max(key, name+afterValuesSuffix)
			default:
				orphans = append(orphans, key)
			}
		}
		if err := x.deleteKeys(orphans); err != nil || len(candidates) < orphanPageSize {
			return err
		}
	}
	return nil
}

func (x *Index) deleteKeys(keys []string) error {
	for batch := range slices.Chunk(keys, deleteBatchSize) {
		if x.closed.Load() {
			return nil
		}
		if err := x.store.backend.Delete(x.partition, batch...); err != nil {
			return fmt.Errorf("delete %d keys starting with %q: %w", len(batch), batch[0], err)
		}
		x.store.counters.deletedKeyCount.Add(int64(len(batch)))
	}
	return nil
}
