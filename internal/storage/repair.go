package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// lostSampleRecordCount limits the lost records that one repair reads from its own disk in vain.
const lostSampleRecordCount = 4 * chunkRecordCount

// repairVolume replaces the damaged records with valid ones. If some remain, it
// seals the replica, so that the volume can be moved or collected, and lists them in the catalog.
func (r *replicator) repairVolume(v *volume) error {
	r.table.mutex.Lock()
	awaitsRepair := v.awaitsRepair()
	r.table.mutex.Unlock()
	if awaitsRepair {
		// A rewrite extends a deleted or truncated file, whose size then no longer shows what else is missing. An error must not stop the repair.
		_ = r.loader.markAbsentRecords(v)
	}
	r.rereadLostRecords(v)
	err := r.fetchDamagedRecords(v)
	r.table.mutex.Lock()
	v.lostRetryAt = r.runtime.Now() + maxTaskRetryDelay
	if len(v.damaged) > 0 {
		v.stopAppends()
	}
	r.table.mutex.Unlock()
	return errors.Join(err, r.loader.updateCatalog(v))
}

// fetchDamagedRecords asks every other server for the damaged records. Those that none can supply become lost.
func (r *replicator) fetchDamagedRecords(v *volume) error {
	r.table.mutex.Lock()
	unfetched, lost := v.damaged.Subtract(v.lost), slices.Clone(v.lost)
	r.table.mutex.Unlock()
	peers, failures := r.listSources(v, ""), peerErrors{}
	var allFetched record.Set
	for _, peer := range peers {
		selected, err := r.findRecoveredRecords(v, peer, lost.Subtract(allFetched))
		if err == nil {
			selected.AddAll(unfetched)
			var fetched record.Set
			fetched, err = r.transfers.fetchRecords(v, peer, selected)
			allFetched.AddAll(fetched)
			unfetched = unfetched.Subtract(fetched)
		}
		if err != nil {
			failures[peer.Name] = err
		}
	}
	var invalid record.Set
	var readErr error
	for _, chunk := range unfetched.Split(chunkRecordCount) {
		chunkInvalid, err := r.rereadRecords(v, chunk)
		invalid.AddAll(chunkInvalid)
		readErr = cmp.Or(readErr, err)
	}
	if len(invalid) > 0 && len(failures) > 0 {
		readErr = r.recordPeerErrors(v, peers, failures)
	} else if readErr == nil {
		r.reportLostRecords(v, invalid)
	}
	return errors.Join(readErr, r.checkRetained(v, allFetched))
}

// findRecoveredRecords returns the records of lost that peer lists, and does not regard as lost too.
func (r *replicator) findRecoveredRecords(v *volume, peer rpc.Peer, lost record.Set) (record.Set, error) {
	if len(lost) == 0 {
		return nil, nil
	}
	reply, err := r.sealPeer(v, peer)
	if err != nil {
		return nil, err
	}
	return lost.Intersect(reply.Ranges).Subtract(reply.Lost), nil
}

// checkRetained fails if some of written, which a task of v has just stored, are still damaged.
func (r *replicator) checkRetained(v *volume, written record.Set) error {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if invalid := written.Intersect(v.damaged); len(invalid) > 0 {
		return newLocalFault(fmt.Errorf("%v is invalid after its rewrite", invalid[0].GetAddress(v.id)))
	}
	return nil
}

// rereadRecords verifies damaged records again, since the fault may have been temporary. It returns those that are still invalid.
func (r *replicator) rereadRecords(v *volume, chunk record.Range) (record.Set, error) {
	records, invalid, err := r.reader.salvageRecords(v, chunk)
	records.Release()
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.table.markIntact(v, record.Set{chunk}.Subtract(invalid))
	return invalid, err
}

// rereadLostRecords verifies the lost records from a random one on, until lostSampleRecordCount of them have proved invalid.
func (r *replicator) rereadLostRecords(v *volume) {
	r.table.mutex.Lock()
	chunks := v.lost.Split(chunkRecordCount)
	r.table.mutex.Unlock()
	if len(chunks) == 0 {
		return
	}
	firstIndex, invalidCount := int(r.runtime.Random()>>33), int64(0)
	for offset := 0; offset < len(chunks) && invalidCount < lostSampleRecordCount; offset++ {
		invalid, _ := r.rereadRecords(v, chunks[(firstIndex+offset)%len(chunks)]) // An unreadable record is invalid.
		invalidCount += invalid.GetCount()
	}
}

// rewriteUnlinkedFiles copies the records of the extents that were deleted while open into new files, and closes the old ones.
func (r *replicator) rewriteUnlinkedFiles(v *volume) error {
	for {
		r.table.mutex.Lock()
		files, pendingCount := v.unlinkedFiles, v.pendingAppendCount
		r.table.mutex.Unlock()
		if len(files) == 0 {
			return nil
		}
		if pendingCount > 0 {
			return fmt.Errorf("%w: volume=%d has %d appends in progress", storagerpc.ErrNotReady, v.id, pendingCount)
		}
		if err := r.rewriteFile(v, files[0]); err != nil {
			return err
		}
		r.table.mutex.Lock()
		v.unlinkedFiles = v.unlinkedFiles[1:]
		r.table.mutex.Unlock()
		r.files.closeDetachedFiles(files[0])
	}
}

// rewriteFile stores the valid records of file again. The others stay damaged.
func (r *replicator) rewriteFile(v *volume, file *cachedFile) error {
	r.table.mutex.Lock()
	stored := file.key.getRecords().Intersect(v.stored)
	r.table.markDamaged(v, stored)
	r.table.mutex.Unlock()
	for _, chunk := range stored.Split(chunkRecordCount) {
		records := buffer.Allocate(int(chunk.GetCount() * record.Size))
		var err error
		if file.Read(chunk.Start*record.Size, records.Bytes) == nil {
			_, err = r.transfers.storeValidRecords(v, chunk.GetAddress(v.id), records.Bytes)
		}
		if records.Release(); err != nil {
			return err
		}
	}
	return nil
}
