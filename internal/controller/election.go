package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/platform/sched"
)

const (
	// maxCandidateRank limits the delay of a campaign in a large cluster.
	maxCandidateRank = 4
	// cutOffPenaltyLeaseCount is for how many lease durations a controller that was cut off lets others campaign first.
	cutOffPenaltyLeaseCount = 15
)

// rankCandidate returns the position of the server named name in the order of
// succession: eligible members first, and then those on another host than the controller.
func rankCandidate(current *clustermap.Map, name string) int {
	controller := current.FindMember(current.Controller)
	getPenalty := func(member clustermap.Member) int {
		switch {
		case !member.IsEligible():
			return 2
		case controller != nil && member.Host == controller.Host:
			return 1
		}
		return 0
	}
	self := current.FindMemberByName(name)
	if self == nil {
		return maxCandidateRank
	}
	rank := 0
	for _, member := range current.Members {
		if member.Incarnation != current.Controller && cmp.Or(cmp.Compare(getPenalty(member), getPenalty(*self)), cmp.Compare(member.Name, name)) < 0 {
			rank++
		}
	}
	return min(rank, maxCandidateRank)
}

// candidacy decides when this process campaigns. Only the election goroutine uses it.
type candidacy struct {
	runtime  sched.Runtime
	watcher  clustermap.Watcher
	node     clustermap.Node
	options  *Options
	detector *detector
	wake     sched.Signal
	// runCampaign returns when the election is lost or its term has ended.
	runCampaign func(ctx context.Context, known *clustermap.Map, penaltyUntil time.Duration) campaignResult

	// version is that of the newest map, which was first seen at versionSeenAt.
	version       clustermap.Version
	versionSeenAt time.Duration
	// lastController is the latest that a map has named. awaitedCounter is that of the last ballot whose election was waited for.
	lastController clustermap.IncarnationID
	awaitedCounter uint64
	// campaignAt is when to campaign if the map of version is still the newest, or 0 if its controller works.
	campaignAt time.Duration
	// notBefore delays a campaign after a failed one, or after a repeated handover.
	notBefore    time.Duration
	penaltyUntil time.Duration
	// handoverMembers is from the map of every handover by this process since firstHandoverAt.
	handoverMembers []clustermap.Member
	firstHandoverAt time.Duration
}

// campaignResult describes how an election or its term ended. It is the zero value if no ballot was placed.
type campaignResult struct {
	endReason        error
	electionDuration time.Duration
	// members is from the term's last map.
	members []clustermap.Member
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
			c.recordCampaign(c.runCampaign(ctx, current, c.penaltyUntil))
		}
		c.notBefore = max(c.notBefore, c.runtime.Now()+c.drawDelay(c.options.getTickInterval()/2))
	}
}

// isElectionInProgress reports, once for each ballot, that another candidate has begun. An election can outlast the stagger of the
// candidates, and each further ballot would restart it. Standbys do not wait, since they know every lease.
func (c *candidacy) isElectionInProgress(current *clustermap.Map) bool {
	if rankCandidate(current, c.node.Name) < standbyCount || current.FindMember(c.detector.getSelf()) == nil {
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
		// A partitioned controller still commits maps, and they must not postpone the campaign.
		if current.Controller != c.lastController || !c.detector.getHealth(current.Controller).isPartitioned() {
			c.campaignAt = 0
		}
		c.version, c.versionSeenAt = current.Version, now
		c.lastController = cmp.Or(current.Controller, c.lastController)
	}
	if !c.isControllerFailed(current) {
		c.campaignAt = 0
		return sched.AlignInterval(c.runtime, tick)
	}
	if c.campaignAt == 0 {
		c.campaignAt = now + c.getCampaignDelay(current)
	}
	c.watcher.RequestRefresh()
	return min(max(c.campaignAt, c.notBefore)-now, tick/4)
}

func (c *candidacy) isControllerFailed(current *clustermap.Map) bool {
	controller := current.FindMember(current.Controller)
	if controller == nil || controller.Incarnation == c.detector.getSelf() || controller.Node == c.node {
		return true
	}
	observed := c.detector.getHealth(controller.Incarnation)
	if observed.failedProbeCount > 0 {
		c.watcher.RequestRefresh() // A controller that is cut off resigns through the map.
	}
	// A controller can renew its lease and yet be unable to commit maps.
	idleTime := c.runtime.Now() - max(c.versionSeenAt, observed.leadingAt)
	return observed.isFailed() || observed.isPartitioned() || idleTime > 2*c.options.ClusterTimeStep+c.options.LeaseDuration
}

// getCampaignDelay staggers candidates, so that they rarely depose each other.
func (c *candidacy) getCampaignDelay(current *clustermap.Map) time.Duration {
	rank, step := rankCandidate(current, c.node.Name), c.options.getTickInterval()/3
	delay := time.Duration(rank) * step
	if rank == maxCandidateRank {
		delay = c.drawDelay(delay)
	}
	if rank >= standbyCount {
		delay += c.options.getTickInterval() // A standby knows every lease, but may observe the failure one tick later.
	}
	// The penalty decays from one lease, so that the server that was cut off most recently campaigns last.
	delay += max(0, c.penaltyUntil-c.runtime.Now()) / cutOffPenaltyLeaseCount
	return max(delay, 1)
}

// recordCampaign delays the next campaign according to the way in which the last one ended.
func (c *candidacy) recordCampaign(result campaignResult) {
	switch now := c.runtime.Now(); {
	case errors.Is(result.endReason, mapstore.ErrDeposed):
		// The higher ballot's election takes about as long as this one, and an earlier retry would depose it.
		c.notBefore = now + c.drawDelay(min(2*result.electionDuration, c.options.LeaseDuration))
	case errors.Is(result.endReason, errHandedOver):
		c.recordHandover(result.members)
	case errors.Is(result.endReason, errCutOff):
		c.penaltyUntil = now + cutOffPenaltyLeaseCount*c.options.LeaseDuration
	}
}

// recordHandover breaks a livelock. A successor that was recently cut off delays its campaign, and every new map
// restarts that delay, so this process could win and resign forever. If its handovers to the same members have
// repeated for two ticks, which is longer than a probe takes to detect an exit, it stops campaigning for two leases.
func (c *candidacy) recordHandover(members []clustermap.Member) {
	now := c.runtime.Now()
	if !slices.Equal(members, c.handoverMembers) {
		c.handoverMembers, c.firstHandoverAt = members, now
	} else if now-c.firstHandoverAt > 2*c.options.getTickInterval() {
		c.notBefore, c.handoverMembers = now+2*c.options.LeaseDuration, nil
	}
}
