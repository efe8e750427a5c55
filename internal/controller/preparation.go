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
	preparedAt map[clustermap.IncarnationID]time.Duration
}

// prepareTakeover does nothing unless snapshot suspects member, or has it as failed.
func (p *takeoverPreparer) prepareTakeover(current *clustermap.Map, snapshot *liveness.Snapshot, member clustermap.IncarnationID) {
	if row := snapshot.Rows[member]; !row.IsSuspected && !row.State.IsFailed() {
		return
	}
	now := p.endpoint.Runtime.Now()
	maps.DeleteFunc(p.preparedAt, func(_ clustermap.IncarnationID, preparedAt time.Duration) bool {
		return now-preparedAt > takeoverPreparationInterval
	})
	if _, isPrepared := p.preparedAt[member]; isPrepared {
		return
	}
	p.preparedAt[member] = now
	shards := liveness.PredictSuccessors(current, snapshot, member)
	successors := slices.Sorted(maps.Keys(shards))
	for _, successor := range successors {
		suspicion := &controllerrpc.Suspicion{Member: member, Successors: successors}
		if !snapshot.GetState(member).IsFailed() { // Otherwise the reads of filters would only delay the seal.
			suspicion.Shards = shards[successor]
		}
		peer := current.FindMember(successor).GetPeer()
		controllerrpc.PrepareTakeover.Send(p.endpoint, peer, snapshot.Timing.GetCallTimeout(), suspicion, func(*rpc.Empty, error) {})
	}
}
