package storage

import (
	"fmt"
	"slices"

	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// awaitsHandover reports whether v may hold records which a listed replica lacks, and will never ask for. That holds for a replica that has
// moved. The replicas of a lost volume catch up without the disks that may return, so each process also offers those once. It requires t.mutex.
func (t *replicaTable) awaitsHandover(v *volume) bool {
	if v.entry == nil || v.removed || v.loadState == loaded && len(v.stored) == 0 {
		return false
	}
	if v.listed {
		return v.entry.Lost && v.isCaughtUp() && v.handedOverAt == 0
	}
	if v.handedOverAt > v.assignedAt {
		return false
	}
	if t.isFormerServer(v.entry) {
		return v.entry.Lost
	}
	return v.loadState == catalogUnread || t.isMoved(v)
}

// handOverVolume gives the other listed replicas every record that v can read and that
// they do not hold intact. Only then may a replica that has moved be deleted (R23).
func (r *replicator) handOverVolume(v *volume) error {
	r.table.mutex.Lock()
	entry, peers, held := v.entry, r.table.listPeers(v), slices.Clone(v.stored)
	r.table.mutex.Unlock()
	if entry == nil {
		return nil
	}
	// unique holds the records that no listed replica holds intact, and unreadable those that the disk failed to read.
	unique, unreadable := held, record.Set(nil)
	for _, peer := range slices.DeleteFunc(peers, func(peer rpc.Peer) bool { return len(held) == 0 || !entry.HasServer(peer.Name) }) {
		reply, err := r.sealPeer(v, peer)
		if err != nil {
			return err
		}
		if reply.DiskFailed {
			return fmt.Errorf("%w: the disk of %s has failed", storagerpc.ErrNotReady, peer.Name)
		}
		intact := record.Set(reply.Ranges).Subtract(reply.Damaged)
		unique = unique.Subtract(intact)
		for _, chunk := range held.Subtract(intact).Split(chunkRecordCount) {
			skipped, err := r.transfers.sendRecords(v, peer, chunk)
			if err != nil {
				return err
			}
			unreadable.AddAll(skipped)
		}
	}
	if unreadable = unreadable.Intersect(unique); len(unreadable) > 0 {
		return newLocalFault(fmt.Errorf("cannot read the only copy of %v", unreadable[0].GetAddress(v.id)))
	}
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	v.handedOverAt = entry.ChangedAt
	return nil
}

// handleRestore runs as the replica's task, so that no catalog without the records is saved afterwards.
func (r *replicator) handleRestore(request *storagerpc.AppendRequest) (*rpc.Empty, error) {
	defer request.Data.Release()
	records := request.Data.GetBytes()
	if len(records)%record.Size != 0 || !isValidRequest(request.Address, int64(len(records)/record.Size)) {
		return nil, fmt.Errorf("%w: restore of %d bytes at %v has a bad address or length", storagerpc.ErrBadRequest, len(records), request.Address)
	}
	var err error
	finished := r.runtime.NewSignal()
	r.table.mutex.Lock()
	v := r.table.findVolume(request.Address.Volume)
	isIdle := v != nil && v.listed && !v.acceptsAppends() && v.loadState == loaded && !v.taskRunning
	if isIdle {
		r.tasks.startTask(v, task{"restore", repairPool, func(v *volume) error {
			defer finished.Notify()
			err = r.restoreRecords(v, request.Address, records)
			return err
		}})
	}
	r.table.mutex.Unlock()
	if !isIdle {
		return nil, fmt.Errorf("%w: volume=%d", storagerpc.ErrNotReady, request.Address.Volume)
	}
	finished.Wait(sched.Forever)
	return &rpc.Empty{}, err
}

// restoreRecords succeeds only if the replica then holds the valid ones of records intact.
func (r *replicator) restoreRecords(v *volume, address record.Address, records []byte) error {
	valid, err := r.transfers.storeValidRecords(v, address, records)
	if err != nil {
		return err
	}
	r.table.mutex.Lock()
	v.invalidateCatalog()
	r.table.mutex.Unlock()
	if err := r.loader.updateCatalog(v); err != nil {
		return err
	}
	return r.checkRetained(v, valid)
}
