package replication

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// peer synchronizes the groups that this server shares with one other server.
type peer struct {
	server  *Server
	index   int
	name    string
	address string
	route   backendrpc.Route
	// groups ascends by ID, so control and log groups catch up first.
	groups []*group
	// bootIDLock serializes fetches, so only the reply to the latest one is recorded (R3).
	bootIDLock *sched.Semaphore
	// retry ends the wait after a failed synchronization.
	retry     sched.Signal
	isFailing atomic.Bool
	// contactTime is the Runtime.Now at which the peer last answered.
	contactTime atomic.Int64
	// mergeTimes holds, by GroupID, the Runtime.Now at which the last complete merge started.
	mergeTimes [placement.GroupCount]atomic.Int64

	// These fields belong to runSynchronization.
	isAnnounced    bool
	unmergedGroups []*group
}

func newPeer(server *Server, index int) *peer {
	runtime, description := server.endpoint.Runtime, server.placement.Servers[index]
	p := &peer{
		server: server, index: index, name: description.Name, address: description.Address, route: server.placement.GetRoute(index),
		bootIDLock: sched.NewSemaphore(runtime, 1), retry: runtime.NewSignal(),
	}
	p.contactTime.Store(int64(runtime.Now()))
	return p
}

func (p *peer) addGroup(replica *group) {
	p.groups = append(p.groups, replica)
	p.unmergedGroups = append(p.unmergedGroups, replica)
}

func callPeer[Request, Reply any](p *peer, method rpc.Method[Request, Reply], timeout time.Duration, request *Request) (*Reply, error) {
	if p.server.ctx.Err() != nil {
		return nil, backendrpc.ErrStopped
	}
	reply, err := method.Call(p.server.endpoint, rpc.Peer{Name: p.name, Address: p.address}, timeout, request)
	if err == nil {
		p.contactTime.Store(int64(p.server.endpoint.Runtime.Now()))
	}
	return reply, err
}

func (p *peer) fetchBootID() error {
	timeout := p.server.options.PeerTimeout
	if !p.bootIDLock.Acquire(1, timeout) {
		return fmt.Errorf("wait for an earlier fetch of the boot ID of %s: %w", p.name, rpc.ErrTimeout)
	}
	defer p.bootIDLock.Release(1)
	reply, err := callPeer(p, backendrpc.GetBootID, timeout, &backendrpc.PeerRequest{Route: p.route})
	if err == nil {
		p.server.bootIDs[p.index].Store(reply.BootID)
	}
	return err
}

func (p *peer) runSynchronization() {
	s := p.server
	for s.ctx.Err() == nil {
		err := p.synchronizeGroups()
		if wasFailing := p.isFailing.Swap(err != nil); err != nil && !wasFailing && s.ctx.Err() == nil {
			s.logger.Info("cannot synchronize with backend peer; retrying", "peer", p.name, "error", err)
		} else if err == nil && wasFailing {
			s.logger.Info("synchronized with backend peer", "peer", p.name)
		}
		if len(p.unmergedGroups) > 0 {
			p.retry.Wait(s.options.RetryInterval)
		} else {
			p.retry.Wait(s.options.AntiEntropyInterval)
		}
	}
}

// synchronizeGroups catches up the groups that have not merged this peer, or else repeats the merge of all.
func (p *peer) synchronizeGroups() error {
	s := p.server
	if err := p.fetchBootID(); err != nil {
		return err
	}
	if !p.isAnnounced {
		request := &backendrpc.AnnounceRequest{Route: p.route, SenderIndex: s.selfIndex, BootID: s.bootIDs[s.selfIndex].Load()}
		if _, err := callPeer(p, backendrpc.Announce, s.options.PeerTimeout, request); err != nil {
			return err
		}
		p.isAnnounced = true
	}
	if len(p.unmergedGroups) == 0 {
		return p.mergeGroups(p.groups, func(*group) {})
	}
	return p.mergeGroups(slices.Clone(p.unmergedGroups), func(merged *group) {
		index := slices.Index(p.unmergedGroups, merged)
		p.unmergedGroups = slices.Delete(p.unmergedGroups, index, index+1)
		merged.unmergedPeerCount.Add(-1)
	})
}

// mergeGroups calls onMerged for each group that now holds every value that the
// peer held when the call started, or a greater state. It continues after a
// failure that concerns only one group.
func (p *peer) mergeGroups(groups []*group, onMerged func(*group)) error {
	startTime := p.server.endpoint.Runtime.Now()
	request := &backendrpc.DigestsRequest{Route: p.route, Groups: make([]uint16, len(groups))}
	for index, replica := range groups {
		request.Groups[index] = uint16(replica.id)
	}
	reply, err := callPeer(p, backendrpc.GetDigests, p.server.options.PeerTimeout, request)
	if err != nil {
		return err
	}
	if len(reply.Digests) != len(groups) {
		return fmt.Errorf("%s returned %d digests, expected %d", p.name, len(reply.Digests), len(groups))
	}
	var differentGroups []*group
	completeMerge := func(replica *group) {
		p.mergeTimes[replica.id].Store(int64(startTime))
		onMerged(replica)
	}
	for index, replica := range groups {
		if replica.computeDigest() == reply.Digests[index] && replica.getCounts().corruptValues == 0 {
			completeMerge(replica)
		} else {
			differentGroups = append(differentGroups, replica)
		}
	}
	var groupErr error
	for _, replica := range differentGroups {
		switch err := p.mergeGroup(replica); {
		case err == nil:
			completeMerge(replica)
		case errors.Is(err, backendrpc.ErrCorrupt) || errors.Is(err, backendrpc.ErrDiskFull):
			groupErr = fmt.Errorf("merge group %d: %w", replica.id, err)
		default:
			return fmt.Errorf("merge group %d: %w", replica.id, err)
		}
	}
	return groupErr
}
