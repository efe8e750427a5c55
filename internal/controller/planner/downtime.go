package planner

import (
	"time"

	"tenure/internal/cluster/clustermap"
)

// minPublishedDowntime keeps the start of each server from costing two maps.
const minPublishedDowntime = time.Second

// downtimeCounter adds up the time for which a storage server has failed. A start of
// the server does not reset it, so the volumes of a server in a crash loop are repaired too.
type downtimeCounter struct {
	isFailed bool
	// changedAt is when isFailed last changed, and earlierDowntime the sum until then.
	changedAt, earlierDowntime time.Duration
}

// loadDowntime returns the counter that earlier controllers have published for server, in a map with clusterTime.
func loadDowntime(server *clustermap.StorageServer, clusterTime clustermap.ClusterTime, now time.Duration) downtimeCounter {
	age := time.Duration(clusterTime-server.FailedChangedAt) * time.Millisecond
	return downtimeCounter{isFailed: server.Failed, changedAt: now - age, earlierDowntime: server.Downtime}
}

// planDowntimeUpdates publishes each start and end of a failure, so that a change of controller does not postpone repair.
// It also publishes a downtime that reaches repairDelay, since the list of witnesses depends on that (R32).
func planDowntimeUpdates(view storageView, repairDelay time.Duration) (transitions []transition) {
	for _, server := range view.servers {
		counter := server.downtime
		hasReachedDelay := server.Failed && counter.isFailed && server.Downtime < repairDelay && counter.getDowntime(view.now) >= repairDelay
		if hasReachedDelay || server.Failed && server.isHealthy() || !server.Failed && server.hasFailed() && counter.getDowntime(view.now) >= minPublishedDowntime {
			transitions = append(transitions, func(draft *clustermap.Draft) {
				draft.SetStorageFailed(server.Name, counter.isFailed, counter.getDowntime(view.now))
			})
		}
	}
	return transitions
}

// recordPoll notes the state that a poll has shown. The sum is reset once the server has worked for resetDelay without a failure.
func (c *downtimeCounter) recordPoll(state *serverState, now, resetDelay time.Duration) {
	switch {
	case !c.isFailed && state.hasFailed():
		if now-c.changedAt >= resetDelay {
			c.earlierDowntime = 0
		}
		if c.isFailed, c.changedAt = true, now; state.isDown() {
			c.changedAt = state.failingSince
		}
	case c.isFailed && state.isHealthy():
		c.isFailed, c.changedAt, c.earlierDowntime = false, now, c.getDowntime(now)
	}
}

// getDowntime returns the sum, including the failure in progress.
func (c *downtimeCounter) getDowntime(now time.Duration) time.Duration {
	if !c.isFailed {
		return c.earlierDowntime
	}
	return c.earlierDowntime + now - c.changedAt
}
