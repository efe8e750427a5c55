package replication

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// peer is another member of a replica set.
type peer struct {
	set      *replicaSet
	position int
	name     string
	// wake ends the wait before the next heartbeat.
	wake sched.Signal
	// contactTime is the Runtime.Now at which the peer was last heard.
	contactTime atomic.Int64
	// mergeTimes holds, by GroupID, the Runtime.Now at which the last complete merge started.
	mergeTimes [placement.GroupCount]atomic.Int64
	// waivedBootID is the exclusion that an operator has declared safe to catch up without (R25).
	waivedBootID atomic.Uint64
	// silentBootID is the run that this process has heard, and then excluded as silent.
	silentBootID atomic.Uint64
	// mergedProgress is the peer's at the start of the last anti-entropy merge. Only runMerges uses it.
	mergedProgress backendrpc.BootProgress

	mutex sync.Mutex
	state peerState
}

// peerState is what the heartbeats have shown.
type peerState struct {
	// heartbeat is the last one from the peer, or nil.
	heartbeat *backendrpc.Heartbeat
	// isFailing means that the last call to the peer failed.
	isFailing bool
	// isAbsent means that the peer's recorded boot has not been heard since a call failed at absentSince.
	// discardSharedSilence may advance absentSince.
	isAbsent    bool
	absentSince time.Duration
	// refusedBootID is a boot at whose address no process listened.
	refusedBootID uint64
	// hasDiverged means that the last call found the peer on a disk of another history (R32).
	hasDiverged bool
	// compared is the last heartbeat with a lineage that agreed with this disk's. lineage is that one, or nil if a call has failed since.
	compared *backendrpc.Heartbeat
	lineage  *backendrpc.Lineage
}

func (p *peer) getState() peerState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state
}

func (p *peer) updateState(change func(state *peerState)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change(&p.state)
}

func (p *peer) isSilent(membership *backendrpc.Membership) bool {
	server, state := p.set.server, p.getState()
	isRefused := state.refusedBootID != 0 && state.refusedBootID == membership.Boots[p.position].GetRunID()
	return state.isAbsent && (isRefused || server.endpoint.Runtime.Now()-state.absentSince >= server.options.ExclusionDelay)
}

// getConfirmation returns the peer's last heartbeat if it shows that the peer's recorded boot has durably
// recorded the same boots as membership, and that this server has that boot's layout. Otherwise it returns nil.
func (p *peer) getConfirmation(membership *backendrpc.Membership) *backendrpc.Heartbeat {
	heartbeat := p.getState().heartbeat
	if heartbeat == nil || !isFromRecordedBoot(heartbeat, membership) || heartbeat.Membership.Boots != membership.Boots {
		return nil
	}
	if heartbeat.LayoutVersion > p.set.server.view.Load().Version {
		return nil
	}
	return heartbeat
}

func isFromRecordedBoot(heartbeat *backendrpc.Heartbeat, membership *backendrpc.Membership) bool {
	return heartbeat.BootID != 0 && heartbeat.BootID == membership.Boots[heartbeat.Position].ID
}

// buildHeartbeat takes the receiver's last heartbeat, which may be nil.
func (r *replicaSet) buildHeartbeat(received *backendrpc.Heartbeat) *backendrpc.Heartbeat {
	s, bootID, membership := r.server, r.bootID.Load(), r.membership.Load()
	current, lineage := s.view.Load(), r.lineage.Load()
	heartbeat := &backendrpc.Heartbeat{
		Fingerprint: current.Fingerprint, Set: r.members, Position: r.position, BootID: bootID, Membership: *membership, LayoutVersion: current.Version,
		IsCaughtUp: r.isCaughtUp(membership), SpaceLevel: uint8(s.store.GetUsage().Level), IsDiskStalled: s.store.isStalled(),
		Progress: r.listProgress(bootID), WrittenBootIDs: lineage.WrittenBootIDs, JoinIDs: current.ListJoinIDs(r.members),
	}
	heartbeat.Membership.ImportedEpoch = r.membership.Load().ImportedEpoch // hasMissedImport needs it to be read after LayoutVersion.
	if received == nil || r.needsLineages(received, membership) {
		heartbeat.Lineage = r.getOwnHistory().lineage
	}
	for _, remote := range r.peers {
		heartbeat.IsSilent[remote.position] = remote.isSilent(membership)
	}
	return heartbeat
}

// receiveHeartbeat takes a request or a reply from either peer. It returns after the sender's boots are on the disk.
func (r *replicaSet) receiveHeartbeat(heartbeat *backendrpc.Heartbeat, isReply bool) error {
	s, sender := r.server, r.peers[(heartbeat.Position+backendrpc.ReplicaCount-r.position-1)%backendrpc.ReplicaCount]
	r.approveRecoveredMerge(&heartbeat.Membership, heartbeat.Position)
	if isRecordable, err := r.checkHistory(sender, heartbeat); !isRecordable || err != nil {
		return err
	}
	if heartbeat.LayoutVersion > s.view.Load().Version {
		r.requestLayout(sender, heartbeat, isReply)
	}
	err := r.updateMembership(func(next *backendrpc.Membership) {
		for position, boot := range heartbeat.Membership.Boots {
			raiseBoot(next, position, boot)
		}
	})
	if err != nil {
		return err
	}
	r.recordProgress(heartbeat)
	membership := r.membership.Load()
	isRecorded := isFromRecordedBoot(heartbeat, membership)
	isPresent := isRecorded && !heartbeat.IsDiskStalled
	if isPresent {
		r.discardSharedSilence(sender)
	}
	sender.contactTime.Store(int64(s.endpoint.Runtime.Now()))
	sender.updateState(func(state *peerState) {
		// A request may be from a process that has ended, and must not hide the disk of its successor from chooseBoot.
		if isReply || r.bootID.Load() != 0 {
			state.heartbeat = heartbeat
		}
		state.isAbsent = state.isAbsent && !isPresent
	})
	if r.hasPendingMerge(membership) {
		r.wake.Notify()
	}
	return nil
}

func (p *peer) runHeartbeats() {
	r, s := p.set, p.set.server
	// A peer that has moved while this server was down is not at its recorded address, so failed calls alternate.
	usesRecordedAddress := false
	// startingAddress is where the previous call found the peer without its recorded boot, or is empty.
	startingAddress := ""
	for s.ctx.Err() == nil {
		if !r.isActive() {
			p.updateState(func(state *peerState) { *state = peerState{} })
			p.wake.Wait(heartbeatInterval)
			continue
		}
		boot, destination := r.membership.Load().Boots[p.position], s.directory.GetPeer(r.members[p.position])
		if usesRecordedAddress && boot.Address != "" {
			destination.Address = boot.Address
		}
		r.recordWrites()
		err := p.exchangeHeartbeats(destination)
		isStartingElsewhere := startingAddress != "" && startingAddress != destination.Address
		if startingAddress = ""; errors.Is(err, errPeerNotCurrent) {
			startingAddress = destination.Address
		} else if err != nil && isStartingElsewhere {
			err = errors.Join(errPeerNotCurrent, err)
		}
		p.recordResult(boot, destination, err)
		if err != nil {
			usesRecordedAddress = !usesRecordedAddress
			s.directory.ReportFailure(r.members[p.position], err)
		}
		r.excludeSilentPeers()
		r.updateSpaceLevel()
		if r.isCaughtUp(r.membership.Load()) {
			p.wake.Wait(heartbeatInterval)
		} else {
			p.wake.Wait(s.options.RetryInterval)
		}
	}
}

var errPeerNotCurrent = errors.New("the peer is starting, or is not its recorded boot")

func (p *peer) exchangeHeartbeats(destination rpc.Peer) error {
	r := p.set
	reply, err := backendrpc.ExchangeHeartbeats.Call(r.server.relaying, destination, r.server.options.PeerTimeout, r.buildHeartbeat(p.getState().heartbeat))
	if err != nil {
		return err
	}
	if reply.Position != p.position {
		return fmt.Errorf("%w: %s answered for position %d, expected %d", backendrpc.ErrTopologyMismatch, destination, reply.Position, p.position)
	}
	switch err := r.receiveHeartbeat(reply, true); {
	case err != nil:
		return err
	case reply.IsDiskStalled:
		return errDiskStalled
	case !isFromRecordedBoot(reply, r.membership.Load()):
		return errPeerNotCurrent
	default:
		return nil
	}
}

// recordResult takes the result of a heartbeat that was sent while boot was the peer's record.
func (p *peer) recordResult(boot backendrpc.Boot, destination rpc.Peer, err error) {
	s := p.set.server
	isFailing, wasFailing := err != nil && !errors.Is(err, errPeerNotCurrent), false
	p.updateState(func(state *peerState) {
		wasFailing, state.isFailing, state.hasDiverged = state.isFailing, isFailing, errors.Is(err, backendrpc.ErrDiverged)
		if isFailing {
			state.lineage = nil
		}
		if err != nil && !state.isAbsent {
			state.isAbsent, state.absentSince = true, s.endpoint.Runtime.Now()
		}
		if errors.Is(err, rpc.ErrRefused) && destination.Address == boot.Address {
			state.refusedBootID = boot.GetRunID()
		} else if err == nil {
			state.refusedBootID = 0
		}
	})
	if isFailing && !wasFailing && s.ctx.Err() == nil {
		s.logger.Info("backend peer does not answer; retrying", "peer", p.name, "error", err)
	} else if !isFailing && wasFailing {
		s.logger.Info("backend peer answers", "peer", p.name)
	}
}

// updateSpaceLevel lets one member run out of space as long as the other two can form a quorum without it.
func (r *replicaSet) updateSpaceLevel() {
	membership, levels := r.membership.Load(), []uint8{uint8(r.server.store.GetUsage().Level)}
	for _, remote := range r.peers {
		if heartbeat := remote.getState().heartbeat; heartbeat != nil && !membership.Boots[remote.position].IsExcluded() {
			levels = append(levels, heartbeat.SpaceLevel)
		}
	}
	slices.Sort(levels)
	r.spaceLevel.Store(uint32(levels[min(1, len(levels)-1)]))
}

func (r *replicaSet) getSpaceLevel() backend.SpaceLevel {
	return backend.SpaceLevel(r.spaceLevel.Load())
}
