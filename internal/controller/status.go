package controller

import (
	"slices"
	"strings"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// The history has separate limits, so that a rebalance does not displace a takeover. One takeover has an entry for each new owner.
const (
	maxTakeoverEntryCount = 1024
	maxReleaseEntryCount  = 64
)

func (t *term) buildStatus() *controllerrpc.Status {
	current := t.getMap()
	status := &controllerrpc.Status{
		MapVersion: current.Version, ClusterTime: current.ClusterTime, Controller: t.dependencies.Node.Name,
		LeaseDuration: t.options.LeaseDuration, Members: t.describeMembers(current), Shards: current.Shards,
		Gateways: t.gateways.listGateways(), Copies: t.storage.repairs.listCopies(),
		Refusals: t.refusals.listRefusals(t.runtime.Now()), DrainedNames: current.DrainedNames, BucketCount: len(current.Buckets),
	}
	status.StorageServers, status.Volumes = describeStorage(current, repairPolicy{view: t.storage.getView(current), repairDelay: t.options.RepairDelay})
	for _, running := range status.Copies {
		status.Volumes.RebalanceCopyCount += countIf(running.Reason == moveForRebalance.String())
	}
	return status
}

func (t *term) describeMembers(current *clustermap.Map) []controllerrpc.MemberStatus {
	shardCounts, movingCounts := current.CountShards(), map[clustermap.IncarnationID]int{}
	for _, shard := range current.Shards {
		if shard.Releasing || shard.Source.Kind != clustermap.SourceOpened {
			movingCounts[shard.Owner]++
		}
	}
	var members []controllerrpc.MemberStatus
	latencies := t.gateways.latencies.summarizeWindow(t.runtime.Now())
	for _, member := range current.Members {
		observed := t.detector.getHealth(member.Incarnation)
		members = append(members, controllerrpc.MemberStatus{
			Member: member, ShardCount: shardCounts[member.Incarnation], MovingShardCount: movingCounts[member.Incarnation],
			LeaseAge: observed.leaseAge, Reachable: observed.isReachable(), LatePingRatio: latencies[member.Incarnation].total.getLateRatio(),
		})
	}
	slices.SortStableFunc(members, func(left, right controllerrpc.MemberStatus) int {
		return strings.Compare(left.Member.Name, right.Member.Name)
	})
	for index := range members {
		hasSuccessor := slices.ContainsFunc(members, func(other controllerrpc.MemberStatus) bool {
			return other.Member != members[index].Member && other.Reachable && other.Member.CanOwnShards()
		})
		if !hasSuccessor && members[index].ShardCount > 0 {
			members[index].StopRisk = "no other metadata server can take its shards"
		}
	}
	return members
}

// handoffHistory derives recent handoffs from successive maps. Every metadata
// server keeps one, so the history survives a change of controller.
type handoffHistory struct {
	mutex    sync.Mutex
	previous *clustermap.Map
	handoffs []controllerrpc.Handoff
}

func (h *handoffHistory) recordMap(next *clustermap.Map, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous, firstIndex := h.previous, len(h.handoffs)
	if h.previous = next; previous == nil {
		return
	}
	getName := func(current *clustermap.Map, owner clustermap.IncarnationID) string {
		if member := current.FindMember(owner); member != nil {
			return member.Name
		}
		return ""
	}
	for id, shard := range next.Shards {
		from := previous.Shards[id].Owner
		if from == shard.Owner {
			continue
		}
		handoff := controllerrpc.Handoff{
			MapVersion: next.Version, ObservedAt: now.UnixMilli(), From: getName(previous, from), To: getName(next, shard.Owner),
			ShardCount: 1, Sealed: from != 0 && next.FindMember(from) == nil,
		}
		index := slices.IndexFunc(h.handoffs[firstIndex:], func(other controllerrpc.Handoff) bool { return other.From == handoff.From && other.To == handoff.To })
		if index >= 0 {
			h.handoffs[firstIndex+index].ShardCount++
		} else {
			h.handoffs = append(h.handoffs, handoff)
		}
	}
	if len(h.handoffs) > firstIndex {
		h.dropOldest(true, maxTakeoverEntryCount)
		h.dropOldest(false, maxReleaseEntryCount)
	}
}

// dropOldest keeps the newest limit entries whose Sealed equals sealed.
func (h *handoffHistory) dropOldest(sealed bool, limit int) {
	excessCount := -limit
	for _, handoff := range h.handoffs {
		if handoff.Sealed == sealed {
			excessCount++
		}
	}
	h.handoffs = slices.DeleteFunc(h.handoffs, func(handoff controllerrpc.Handoff) bool {
		if handoff.Sealed == sealed {
			excessCount--
		}
		return handoff.Sealed == sealed && excessCount >= 0
	})
}

func (h *handoffHistory) listHandoffs() []controllerrpc.Handoff {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.handoffs)
}
