package storage

import (
	"fmt"
	"slices"

	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// handOverVolume gives both listed replicas every record that only v, a replica
// which the map has moved elsewhere, can read. Only then may v be deleted (R23).
func (r *replicator) handOverVolume(v *volume) error {
	r.table.mutex.Lock()
	entry, peers, held := v.entry, r.table.listPeers(v), v.stored.Subtract(v.damaged)
	request := &storagerpc.SealRequest{Volume: v.id, MapVersion: r.table.getMapVersion()}
	r.table.mutex.Unlock()
	if entry == nil {
		return nil
	}
	for _, peer := range slices.DeleteFunc(peers, func(peer rpc.Peer) bool { return len(held) == 0 || !entry.HasServer(peer.Name) }) {
		reply, err := storagerpc.Seal.Call(r.endpoint, peer, r.options.PeerTimeout, request)
		if err != nil {
			return err
		}
		listed, err := record.NewSet(reply.Ranges)
		if err != nil {
			return err
		}
		for _, chunk := range held.Subtract(listed).Split(chunkRecordCount) {
			if err := r.transfers.sendRecords(v, peer, chunk); err != nil {
				return err
			}
		}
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
	isIdle := v != nil && v.listed && v.sealed && v.loadState == loaded && !v.taskRunning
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

func (r *replicator) restoreRecords(v *volume, address record.Address, records []byte) error {
	if _, err := r.transfers.storeValidRecords(v, address, records); err != nil {
		return err
	}
	r.table.mutex.Lock()
	v.catalogSaved = false
	isFinal := v.caughtUp && v.pendingAppendCount == 0
	r.table.mutex.Unlock()
	if !isFinal {
		return nil
	}
	return r.loader.saveCatalog(v)
}
