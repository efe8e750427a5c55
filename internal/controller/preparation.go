package controller

import (
	"maps"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/controller/liveness"
	"tenure/internal/platform/rpc"
)

// takeoverPreparationInterval limits how often successors read the log of one suspected member.
const takeoverPreparationInterval = 5 * time.Second

// takeoverPreparer has successors read a member's log and filters while its lease runs out, or while it is being sealed. Only the election goroutine uses it.
type takeoverPreparer struct {
	endpoint rpc.Endpoint
	// preparedAt has the time of each recent preparation.
	preparedAt map[preparation]time.Duration
}

// preparation has one value for the suspicion of member, and one for its failure.
// The suspicion may have been a false one, with an older log and other successors.
type preparation struct {
	member   clustermap.IncarnationID
	isFailed bool
}

// prepareTakeover does nothing unless snapshot suspects member, or has it as failed. A log that precedes an accepted loss is read by other means (R32).
func (p *takeoverPreparer) prepareTakeover(current *clustermap.Map, snapshot *liveness.Snapshot, member clustermap.IncarnationID) {
	due := preparation{member: member, isFailed: snapshot.GetState(member).IsFailed()}
	if !due.isFailed && !snapshot.Rows[member].IsSuspected || current.FindMember(member).PrecedesLoss {
		return
	}
	now := p.endpoint.Runtime.Now()
	maps.DeleteFunc(p.preparedAt, func(_ preparation, preparedAt time.Duration) bool {
		return now-preparedAt > takeoverPreparationInterval
	})
	if _, isPrepared := p.preparedAt[due]; isPrepared {
		return
	}
	p.preparedAt[due] = now
	shards := liveness.PredictSuccessors(current, snapshot, member)
	successors := slices.Sorted(maps.Keys(shards))
	for _, successor := range successors {
		suspicion := &controllerrpc.Suspicion{Member: member, Successors: successors, Shards: shards[successor]}
		peer := current.FindMember(successor).GetPeer()
		controllerrpc.PrepareTakeover.Send(p.endpoint, peer, snapshot.Timing.GetCallTimeout(), suspicion, func(*rpc.Empty, error) {})
	}
}
