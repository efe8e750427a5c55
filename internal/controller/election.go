package controller

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/controller/liveness"
	"tenure/internal/platform/sched"
)

// candidacy decides when this process campaigns. Only the election goroutine uses it.
type candidacy struct {
	runtime  sched.Runtime
	watcher  clustermap.Watcher
	node     clustermap.Node
	options  *Options
	detector *detector
	preparer *takeoverPreparer
	wake     sched.Signal
	// runCampaign returns when the election is lost or its term has ended.
	runCampaign func(ctx context.Context, known *clustermap.Map, reason string) campaignResult

	// version is that of the newest map, which was first seen at versionSeenAt.
	version       clustermap.Version
	versionSeenAt time.Duration
	// lastController is the latest that a map has named. awaitedCounter is that of the last ballot whose election was waited for.
	lastController clustermap.IncarnationID
	awaitedCounter uint64
	// campaignAt is when to campaign if the map of version is still the newest, or 0 if its controller works.
	campaignAt time.Duration
	// reason is why that campaign is due.
	reason string
	// notBefore delays a campaign after a failed one.
	notBefore time.Duration
	// handoverDeadline delays a campaign after this process has resigned, until a map names its successor.
	handoverDeadline time.Duration
}

// campaignResult describes how an election or its term ended. It is the zero value if no ballot was placed.
type campaignResult struct {
	endReason        error
	electionDuration time.Duration
}

func (c *candidacy) runElections(ctx context.Context) {
	for ctx.Err() == nil {
		if remaining := c.getTimeUntilCampaign(); remaining > 0 {
			c.wake.Wait(remaining)
			continue
		}
		// The local map may be stale, and a newer one may name a working controller.
		current, err := c.watcher.Refresh()
		if err == nil && current.Version != c.version {
			continue
		}
		if err == nil && c.isElectionInProgress(current) {
			c.notBefore = c.runtime.Now() + c.drawDelay(c.options.getCallTimeout())
			continue
		}
		if err == nil || errors.Is(err, mapstore.ErrNoMap) {
			c.recordCampaign(c.runCampaign(ctx, current, c.reason))
		}
		c.notBefore = max(c.notBefore, c.runtime.Now()+c.drawDelay(c.options.getTickInterval()/2))
	}
}

// isElectionInProgress reports, once for each ballot, that another candidate has begun. An election can outlast the stagger of the
// candidates, and each further ballot would restart it. Standbys do not wait, since they know every lease.
func (c *candidacy) isElectionInProgress(current *clustermap.Map) bool {
	if liveness.RankCandidate(current, c.node.Name) < liveness.StandbyCount || current.FindMember(c.detector.getSelf()) == nil {
		return false
	}
	counter, candidate, err := mapstore.ReadHighestBallot(c.detector.backend)
	if err != nil || counter <= c.awaitedCounter || candidate == c.lastController || candidate == c.detector.getSelf() {
		return false
	}
	c.awaitedCounter = counter
	return true
}

// drawDelay returns a random duration from minimum to twice minimum.
func (c *candidacy) drawDelay(minimum time.Duration) time.Duration {
	return minimum + time.Duration(c.runtime.Random()%uint64(minimum+1))
}

// getTimeUntilCampaign returns how long to wait before asking again, or at most 0 to campaign now.
func (c *candidacy) getTimeUntilCampaign() time.Duration {
	current, now, tick := c.watcher.GetMap(), c.runtime.Now(), c.options.getTickInterval()
	if current == nil {
		return c.notBefore - now
	}
	if current.Version != c.version {
		// A controller that is cut off still commits maps, and they must not postpone the campaign.
		if current.Controller != c.lastController || current.ControllerDeficit == 0 {
			c.campaignAt = 0
		}
		if current.Controller != 0 && current.Controller != c.detector.getSelf() {
			c.handoverDeadline = 0
		}
		c.version, c.versionSeenAt = current.Version, now
		c.lastController = cmp.Or(current.Controller, c.lastController)
	}
	snapshot := c.detector.takeSnapshot()
	if current.FindMember(current.Controller) != nil && liveness.RankCandidate(current, c.node.Name) == 0 {
		c.preparer.prepareTakeover(current, snapshot, current.Controller)
	}
	if c.reason = c.findReasonToCampaign(current, snapshot); c.reason == "" {
		c.campaignAt = 0
		return tick
	}
	if c.campaignAt == 0 {
		c.campaignAt = now + c.getCampaignDelay(current, snapshot.Reach)
	}
	c.watcher.RequestRefresh()
	return min(max(c.campaignAt, c.notBefore, c.handoverDeadline)-now, tick/4)
}

func (c *candidacy) findReasonToCampaign(current *clustermap.Map, snapshot *liveness.Snapshot) string {
	controller := snapshot.Rows[current.Controller]
	if controller.State > liveness.StateResponsive {
		c.watcher.RequestRefresh() // A controller that is cut off says so in the map.
	}
	// A controller can renew its lease and yet be unable to commit maps.
	if c.runtime.Now()-max(c.versionSeenAt, controller.LeadingAt) > 2*c.options.ClusterTimeStep+c.options.LeaseDuration {
		return "the controller commits no maps"
	}
	return liveness.FindReasonToCampaign(current, snapshot, c.node)
}

// getCampaignDelay staggers candidates, so that they rarely depose each other.
func (c *candidacy) getCampaignDelay(current *clustermap.Map, reach liveness.Reach) time.Duration {
	rank, tick := liveness.RankCandidate(current, c.node.Name), c.options.getTickInterval()
	delay := time.Duration(rank) * tick / 3
	if rank == liveness.MaxCandidateRank {
		delay = c.drawDelay(delay)
	}
	if rank >= liveness.StandbyCount {
		delay += tick // A standby knows every lease, but may observe the failure one tick later.
	}
	if reach.ProvenDeficit != 0 && reach.ProvenDeficit != current.ControllerDeficit {
		delay += c.options.getCallTimeout() // A candidate that is cut off itself would be replaced again.
	}
	return max(delay, 1)
}

// recordCampaign delays the next campaign according to the way in which the last one ended.
func (c *candidacy) recordCampaign(result campaignResult) {
	switch now := c.runtime.Now(); {
	case errors.Is(result.endReason, mapstore.ErrDeposed):
		// The higher ballot's election takes about as long as this one, and an earlier retry would depose it.
		c.notBefore = now + c.drawDelay(min(2*result.electionDuration, c.options.LeaseDuration))
	case errors.Is(result.endReason, errResigned):
		// The successor may get no announcement, and learn of the resignation only from its next read of the map.
		c.handoverDeadline = now + c.options.LeaseDuration
	}
}
