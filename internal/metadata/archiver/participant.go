package archiver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	pollDuration = time.Second
	// contactTimeout is the time without a call between a coordinator and an owner after which each gives up the other.
	contactTimeout = 20 * time.Second
	// lowSpaceRoundDuration limits a round while the backend has only its reserve left.
	lowSpaceRoundDuration = 30 * time.Second
	// callTimeout limits a call that does not wait for the archive.
	callTimeout = 3 * time.Second
)

// participant is an owner's side of the rounds. It has one cut at a time.
type participant struct {
	*environment
	// changed is broadcast when a shipment ends, or its pace changes.
	changed sched.Condition
	survey  packSurvey
	// hasFailedPut is set if the last shipment could not store a file, perhaps for lack of space.
	hasFailedPut atomic.Bool

	mutex   sync.Mutex
	current *ownerRound
	// expectedShardCost is the estimate of each shardPacer.
	expectedShardCost int64
}

// ownerRound is an owner's part of one round. participant.mutex guards the fields from cut on.
type ownerRound struct {
	cutID            uint64
	round            clustermap.Version
	keep, preparedAt time.Duration
	target           store.Store
	// base has the state of each shard in the head that the round continues.
	base []archive.Shard
	// ctx ends when the owner gives up the round.
	ctx    context.Context
	cancel context.CancelFunc

	// cut is set by the mark, and isConfirmed by the release.
	cut         *metadata.Cut
	isConfirmed bool
	// request is the latest call for the shipment, and reply is set once that has ended.
	request     *shipRequest
	reply       *shipReply
	contactedAt time.Duration
	// pinnedVolumes lasts until pinnedUntil.
	pinnedVolumes map[clustermap.VolumeID]bool
	pinnedUntil   time.Duration
}

func startParticipant(shared *environment) *participant {
	p, endpoint := &participant{environment: shared}, shared.Endpoint
	p.survey.lock = sched.NewSemaphore(endpoint.Runtime, 1)
	prepareCut.Handle(endpoint, p.handlePrepare)
	markCut.Handle(endpoint, p.handleMark)
	releaseCut.Handle(endpoint, p.handleRelease)
	shipCut.Handle(endpoint, p.handleShip)
	return p
}

func (p *participant) handlePrepare(request *prepareRequest) (*rpc.Empty, error) {
	current := p.Watcher.WaitForVersion(request.Round, callTimeout)
	if current == nil || current.Version < request.Round || !p.IsBackupRunning(current) || findPlannerName(current) != request.Planner {
		return nil, fmt.Errorf("the server has no map from version %d on with a backup that %s coordinates", request.Round, request.Planner)
	}
	target, err := p.openArchive(&current.Backup.Settings)
	if err != nil {
		return nil, err
	}
	next := &ownerRound{cutID: request.CutID, round: request.Round, keep: current.Backup.Settings.Keep, target: target}
	if next.base = make([]archive.Shard, len(current.Shards)); request.Base.Round != 0 {
		head, _, err := archive.ReadHead(target, request.Base)
		if err != nil {
			return nil, err
		}
		copy(next.base, head.Shards)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous := p.current; previous != nil && (previous.cutID == next.cutID || previous.round > next.round) {
		return &rpc.Empty{}, nil
	} else if previous != nil {
		p.endRound(previous)
	}
	next.ctx, next.cancel = context.WithCancel(p.ctx)
	next.preparedAt = p.Endpoint.Runtime.Now()
	next.contactedAt, p.current = next.preparedAt, next
	sched.RunPeriodically(next.ctx, p.Endpoint.Runtime, pollDuration, func() { p.checkRound(next) })
	return &rpc.Empty{}, nil
}

// checkRound gives up a round whose coordinator is gone, whose backup has stopped, or whose snapshots keep space that the backend needs.
func (p *participant) checkRound(round *ownerRound) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.Endpoint.Runtime.Now()
	needsSpace := now-round.preparedAt > lowSpaceRoundDuration && p.Owner.IsBackendSpaceLow()
	if needsSpace || now-round.contactedAt > contactTimeout+archiveCallTimeout || !p.IsBackupRunning(p.Watcher.GetMap()) {
		p.endRound(round)
	}
}

// endRound frees the snapshots and the pins at once, although a shipment may still wait for the archive. It requires p.mutex.
func (p *participant) endRound(round *ownerRound) {
	round.cancel()
	if round.cut != nil {
		round.cut.Close()
	}
	round.cut, round.pinnedVolumes = nil, nil
	p.changed.Broadcast()
}

// findRound returns the round with cutID, unless that has been given up. It requires p.mutex.
func (p *participant) findRound(cutID uint64) (*ownerRound, error) {
	round := p.current
	if round == nil || round.cutID != cutID || round.ctx.Err() != nil && round.reply == nil {
		return nil, errUnknownCut
	}
	round.contactedAt = p.Endpoint.Runtime.Now()
	return round, nil
}

func (p *participant) handleMark(request *markRequest) (*markReply, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	round, err := p.findRound(request.CutID)
	if err != nil || round.reply != nil {
		return nil, errUnknownCut
	}
	if round.cut == nil {
		if round.cut, err = p.Owner.StartCut(min(request.HoldTimeout, p.options.MaxHoldTimeout)); err != nil {
			return nil, err
		}
	}
	reply := &markReply{MapVersion: round.cut.MapVersion}
	for _, held := range round.cut.Shards {
		reply.Shards = append(reply.Shards, held.ID)
	}
	return reply, nil
}

func (p *participant) handleRelease(request *releaseRequest) (*rpc.Empty, error) {
	var cut *metadata.Cut
	p.mutex.Lock()
	round, err := p.findRound(request.CutID)
	if err == nil && request.IsAborted {
		p.endRound(round)
	} else if err == nil {
		cut = round.cut
	}
	p.mutex.Unlock()
	if cut == nil {
		return nil, errUnknownCut
	}
	if err := cut.Release(); err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	round.isConfirmed = true
	return &rpc.Empty{}, nil
}

func (p *participant) handleShip(request *shipRequest) (*shipReply, error) {
	p.mutex.Lock()
	round, err := p.findRound(request.CutID)
	if err != nil || !round.isConfirmed {
		p.mutex.Unlock()
		return nil, errUnknownCut
	}
	if cut := round.cut; round.request == nil {
		p.Endpoint.Runtime.Go(func() { p.runShipment(round, cut, request) })
	}
	round.request = request
	p.mutex.Unlock()
	p.changed.Broadcast()
	var reply *shipReply
	p.changed.WaitUntil(p.Endpoint.Runtime, pollDuration, func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		reply = round.reply
		return reply != nil
	})
	return cmp.Or(reply, &shipReply{}), nil
}

func (p *participant) runShipment(round *ownerRound, cut *metadata.Cut, request *shipRequest) {
	pinnedVolumes := cut.ListVolumes(func(id clustermap.BucketID) bool { return slices.Contains(request.Buckets, id) })
	p.mutex.Lock()
	if round.ctx.Err() == nil {
		round.pinnedVolumes, round.pinnedUntil = pinnedVolumes, p.Endpoint.Runtime.Now()+p.options.MaxPinDuration
	}
	p.mutex.Unlock()
	reply := newShipment(p, round, request).shipShards(cut.Shards)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	round.reply = reply
	p.endRound(round)
}

func (p *participant) isPinned(id clustermap.VolumeID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current != nil && p.current.pinnedVolumes[id] && p.Endpoint.Runtime.Now() < p.current.pinnedUntil
}

// findPlannerName returns "" if current has no planner.
func findPlannerName(current *clustermap.Map) string {
	if planner := current.FindMember(current.GetPlanner()); planner != nil {
		return planner.Name
	}
	return ""
}
