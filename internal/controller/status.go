package controller

import (
	"slices"
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// buildStatus adds the gateways and the storage to the controller's part of the status.
func (c *Controller) buildStatus(role *plannerRole) (*controllerrpc.Reply, error) {
	reply, err := c.callController(controllerrpc.Request{OwnershipStatus: true}, c.options.LeaseDuration)
	if err != nil {
		return nil, err
	}
	current, status := c.dependencies.Watcher.WaitForVersion(reply.MapVersion, c.options.getCallTimeout()), reply.Status
	status.Planner, status.Gateways = c.dependencies.Node.Name, role.heartbeats.listGateways()
	status.Refusals = append(status.Refusals, role.refusals.listRefusals(c.runtime.Now())...)
	status.Limits = controllerrpc.MeasureLimits(current, len(status.Gateways), c.runtime.GetWallTime().UnixMilli())
	role.DescribeStorage(current, status)
	return reply, nil
}

func (t *term) buildStatus() *controllerrpc.Status {
	current := t.getMap()
	return &controllerrpc.Status{
		MapVersion: current.Version, ClusterTime: current.ClusterTime, Controller: t.dependencies.Node.Name,
		LeaseDuration: t.options.LeaseDuration, Members: t.describeMembers(current), Shards: current.Shards,
		Refusals: t.refusals.listRefusals(t.runtime.Now()), DrainedNames: current.DrainedNames, BucketCount: len(current.Buckets),
	}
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
	snapshot := t.detector.takeSnapshot()
	for _, member := range current.Members {
		observed := snapshot.Rows[member.Incarnation]
		members = append(members, controllerrpc.MemberStatus{
			Member: member, ShardCount: shardCounts[member.Incarnation], MovingShardCount: movingCounts[member.Incarnation],
			Utilization: observed.Utilization, LeaseAge: observed.LeaseAge, Reachable: observed.State.IsReachable(),
			LatePingRatio: latencies[member.Incarnation].total.getLateRatio(), SealError: t.ownership.getSealError(member.Incarnation),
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

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
