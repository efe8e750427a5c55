package storage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// errReplacedDisks means that the replicas which were read are on disks that never had all of the volume.
var errReplacedDisks = errors.New("every reachable disk that held the volume was replaced")

// peerErrors holds, by server name, the errors of the peers that a merge or a repair could not read completely.
type peerErrors map[string]error

// hasAnswered reports whether every record that the named peer can read was fetched.
func (p peerErrors) hasAnswered(name string) bool {
	return p[name] == nil || errors.Is(p[name], errUnreadable)
}

func (p peerErrors) getError() error {
	for _, name := range slices.Sorted(maps.Keys(p)) {
		if errors.Is(p[name], errLocalFault) {
			return p[name]
		}
	}
	return fmt.Errorf("%w: %v", storagerpc.ErrNoSource, map[string]error(p))
}

// replicator makes the replicas of a volume equal: it seals, catches up, repairs, copies and hands over.
type replicator struct {
	runtime   sched.Runtime
	endpoint  rpc.Endpoint
	logger    *slog.Logger
	options   *Options
	health    *diskHealth
	files     *fileCache
	table     *replicaTable
	reader    *recordReader
	loader    *replicaLoader
	transfers *transferClient
	tasks     *taskRunner
}

// handleSeal waits for the appends in progress, so that its reply includes
// every record that this replica has acknowledged or ever will.
func (r *replicator) handleSeal(request *storagerpc.SealRequest) (*storagerpc.SealReply, error) {
	if err := r.table.waitForMap(request.MapVersion); err != nil {
		return nil, err
	}
	var reply *storagerpc.SealReply
	err := fmt.Errorf("%w: volume=%d", storagerpc.ErrNotReady, request.Volume)
	r.table.volumeChanged.WaitUntil(r.runtime, r.options.PeerTimeout/2, func() bool {
		r.table.mutex.Lock()
		defer r.table.mutex.Unlock()
		v, isFormer := r.table.findVolume(request.Volume), r.table.isFormerServer(r.table.clusterMap.FindVolume(request.Volume))
		if v == nil && isFormer { // The disk was replaced.
			reply, err = &storagerpc.SealReply{}, nil
			return true
		}
		if v == nil || !v.listed && !isFormer {
			err = fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, request.Volume)
			return true
		}
		v.stopAppends()
		if v.loadState != loaded || v.pendingAppendCount > 0 {
			return false
		}
		reply, err = &storagerpc.SealReply{
			Assigned: r.table.isAssigned(v), CaughtUp: v.isCaughtUp(), DiskFailed: r.health.getFailure(r.runtime.Now()) != nil,
			Ranges: slices.Clone(v.stored), Damaged: slices.Clone(v.damaged), Lost: slices.Clone(v.lost),
		}, nil
		return true
	})
	return reply, err
}

// sealPeer seals the replica of v on peer, and returns a reply whose ranges each form a record.Set.
func (r *replicator) sealPeer(v *volume, peer rpc.Peer) (*storagerpc.SealReply, error) {
	r.table.mutex.Lock()
	request := &storagerpc.SealRequest{Volume: v.id, MapVersion: r.table.getMapVersion()}
	r.table.mutex.Unlock()
	reply, err := storagerpc.Seal.Call(r.endpoint, peer, r.options.PeerTimeout, request)
	if err != nil {
		return nil, err
	}
	for _, ranges := range []*[]record.Range{&reply.Ranges, &reply.Damaged, &reply.Lost} {
		if *ranges, err = record.NewSet(*ranges); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

// mergeReplicas seals peers in order, and copies the records that v lacks (R18). It returns no errors if v then
// lists every acknowledged record, and holds all that still exist. That holds after a complete copy of one
// caught-up peer, or after all peers were read: each acknowledged record is on at least one of them, or on v,
// provided that one of these replicas is on a disk that was assigned the volume (R23).
func (r *replicator) mergeReplicas(v *volume, peers []rpc.Peer) peerErrors {
	r.table.mutex.Lock()
	hasAssignedDisk := r.table.isAssigned(v)
	r.table.mutex.Unlock()
	if len(peers) == 0 {
		return peerErrors{"": fmt.Errorf("the map lists no other server for volume %d", v.id)}
	}
	failures := peerErrors{}
	var unfetched record.Set
	for _, peer := range peers {
		reply, err := r.sealPeer(v, peer)
		if err == nil {
			hasAssignedDisk = hasAssignedDisk || reply.Assigned || reply.CaughtUp
			lacking := r.transfers.findLackingRecords(v, reply.Ranges)
			var fetched record.Set
			fetched, err = r.transfers.fetchRecords(v, peer, lacking.Subtract(reply.Lost))
			unfetched.AddAll(lacking)
			unfetched = unfetched.Subtract(fetched)
			if err == nil && reply.DiskFailed && len(unfetched.Intersect(lacking)) > 0 {
				err = fmt.Errorf("%w: the disk of %s has failed", errUnreadable, peer.Name)
			}
		}
		if err != nil {
			failures[peer.Name] = err
		} else if reply.CaughtUp && len(unfetched.Intersect(reply.Ranges)) == 0 {
			return nil
		}
	}
	if failures[peers[0].Name] == nil && !hasAssignedDisk {
		failures[peers[0].Name] = fmt.Errorf("%w: volume=%d", errReplacedDisks, v.id)
	} else if len(failures) == 0 {
		r.reportLostRecords(v, unfetched)
	}
	return failures
}

// measureVolume learns from another replica how much space the catch-up of v will need.
func (r *replicator) measureVolume(v *volume) error {
	peers := r.listSources(v, "")
	if len(peers) == 0 {
		return nil
	}
	reply, err := r.sealPeer(v, peers[0])
	if err == nil {
		r.transfers.findLackingRecords(v, reply.Ranges)
	}
	return err
}

// catchUpVolume gives a listed replica the records that only the other replicas or the former servers have.
func (r *replicator) catchUpVolume(v *volume) error {
	peers := r.listSources(v, "")
	if failures := r.mergeReplicas(v, peers); len(failures) > 0 {
		return r.recordPeerErrors(v, peers, failures)
	}
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	v.state = stateSealed
	return nil
}

// listSources returns the other servers that may hold records of v: the one named first, then
// the reachable replicas, the other replicas, and the former servers. One caught-up source spares the calls to those after it.
func (r *replicator) listSources(v *volume, first string) []rpc.Peer {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	getRank := func(peer rpc.Peer) int {
		switch {
		case peer.Name == first:
			return 0
		case v.entry.HasFormerServer(peer.Name):
			return 3
		case r.endpoint.GetHealth(peer).IsReachable():
			return 1
		}
		return 2
	}
	peers := r.table.listPeers(v)
	slices.SortStableFunc(peers, func(left, right rpc.Peer) int { return cmp.Compare(getRank(left), getRank(right)) })
	return peers
}

// recordPeerErrors notes whether v lacks only what the volume's former servers may have, and returns the errors.
func (r *replicator) recordPeerErrors(v *volume, peers []rpc.Peer, failures peerErrors) error {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	isUnread := func(replica clustermap.Replica) bool {
		wasAsked := slices.ContainsFunc(peers, func(peer rpc.Peer) bool { return peer.Name == replica.Server })
		return replica.Server != r.table.name && (!wasAsked || !failures.hasAnswered(replica.Server))
	}
	if v.listed && v.entry.IsUnmerged() && !slices.ContainsFunc(v.entry.Replicas, isUnread) {
		v.matchesReplicas = true
	}
	return failures.getError()
}

// reportLostRecords records that no server could supply lost. The replica keeps listing them, and
// trying them again, since the cause may be temporary (R33). A lost record may belong to no object.
func (r *replicator) reportLostRecords(v *volume, lost record.Set) {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if lost = lost.Subtract(v.lost); len(lost) == 0 {
		return
	}
	r.table.markMissing(v, lost)
	v.lost.AddAll(lost)
	r.table.statistics.LostRecordCount += uint64(lost.GetCount())
	r.logger.Error("records are invalid on every replica", "volume", v.id, "record_count", lost.GetCount(), "first", lost[0].GetAddress(v.id))
}
