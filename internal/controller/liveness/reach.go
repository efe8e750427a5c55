package liveness

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
	"tenure/internal/controller/controllerrpc"
)

// Failed probes do not show which end of a link is cut off. So a process that sees a sign of a partition measures its own links:
// it asks each arbiter to call it back. The controller publishes its result in the map, which every side of a partition can read.
// A candidate campaigns if its own result is strictly better. Results are totally ordered, so the role cannot move in a cycle.

// arbiterProbeTickCount is the number of ticks between two calls to one arbiter.
const arbiterProbeTickCount = 2

// Reach holds the two bounds of a process's clustermap.Deficit over the last lease duration. The gap between them keeps a transient fault from moving the role.
type Reach struct {
	// IsMeasured is false until the arbiters have been called for a lease duration. The other fields are then 0.
	IsMeasured bool
	// ProvenDeficit counts only the links that have not worked once. The controller publishes it.
	ProvenDeficit clustermap.Deficit
	// PossibleDeficit counts every link that has not worked throughout. A candidate compares it with the controller's.
	PossibleDeficit clustermap.Deficit
	// StorageHostCount is the number of storage arbiters whose links have worked throughout.
	StorageHostCount int
}

// Arbiters lists the servers by which all processes measure their reach.
type Arbiters struct{ Storage, Members []clustermap.Node }

// arbiterLink holds instants of reachMeter.observedTime.
type arbiterLink struct {
	isPending bool
	calledAt  time.Duration
	// The arbiter has called back without a failure from workingSince to workedAt. workingSince is 0 after a failure.
	workingSince, workedAt time.Duration
}

type reachMeter struct {
	Reach
	timing Timing
	// observedTime advances by at most two ticks at a time, so a pause of this process counts against no link.
	observedTime time.Duration
	// links is nil unless a measurement runs, which began at startedAt. A storage arbiter's key is its host, and a member's its address.
	links     map[linkKey]*arbiterLink
	startedAt time.Duration
	// gatewayAt is when a gateway last reached this process, or an arbiter that called it back.
	gatewayAt time.Duration
}

type linkKey struct{ storageHost, memberAddress string }

// ArbiterCall is a request that an arbiter call this process back.
type ArbiterCall struct {
	Arbiter clustermap.Node
	link    *arbiterLink
}

// RecordGatewayContact records that a gateway has reached this process age ago.
func (t *Table) RecordGatewayContact(age time.Duration) {
	t.reach.gatewayAt = max(t.reach.gatewayAt, t.reach.observedTime-age)
}

// HasSignOfPartition reports whether this process must measure its reach. A cluster without a fault calls no arbiter.
// reachesStorage is false if the transport finds most storage servers unresponsive.
func (t *Table) HasSignOfPartition(current *clustermap.Map, isStandby, reachesStorage bool) bool {
	hasRole := t.self == current.Controller || t.self == current.Planner
	if current.ControllerDeficit != 0 && (isStandby || t.self == current.Controller) || hasRole && (t.reach.ProvenDeficit != 0 || !reachesStorage) {
		return true
	}
	if hasRole && t.reach.observedTime-t.reach.gatewayAt > t.timing.Lease/2+controllerrpc.HeartbeatInterval {
		return true
	}
	for _, record := range t.records {
		reply := &record.probes.reply
		if !t.getState(record).IsFailed() && record.isRunningUnheard() ||
			t.self == current.Controller && (reply.UnreachableController == t.self || reply.Incarnation == current.Planner && reply.Deficit != 0) {
			return true
		}
	}
	return false
}

// StopMeasuringReach discards the measurement.
func (t *Table) StopMeasuringReach() { t.reach.Reach, t.reach.links = Reach{}, nil }

// MeasureReach updates Snapshot.Reach, and returns the calls that are due. The caller passes each result to RecordCallback. self is this process.
func (t *Table) MeasureReach(self clustermap.Node, arbiters Arbiters) (calls []ArbiterCall) {
	m := &t.reach
	if m.links == nil {
		m.links, m.startedAt = map[linkKey]*arbiterLink{}, m.observedTime
	}
	getLinks := func(nodes []clustermap.Node, getKey func(clustermap.Node) linkKey) (links []*arbiterLink) {
		for _, node := range nodes {
			link := m.links[getKey(node)]
			if link == nil { // A new arbiter counts in neither bound until it has been called for a lease duration.
				link = &arbiterLink{workedAt: m.observedTime, calledAt: m.observedTime - m.timing.Lease}
				m.links[getKey(node)] = link
			}
			if node == self {
				link.workingSince, link.workedAt = max(1, m.startedAt), m.observedTime
			} else if !link.isPending && m.observedTime-link.calledAt >= t.getAgeOfTicks(arbiterProbeTickCount) {
				link.isPending, link.calledAt, calls = true, m.observedTime, append(calls, ArbiterCall{Arbiter: node, link: link})
			}
			links = append(links, link)
		}
		return links
	}
	storage := getLinks(arbiters.Storage, func(node clustermap.Node) linkKey { return linkKey{storageHost: node.Host} })
	members := getLinks(arbiters.Members, func(node clustermap.Node) linkKey { return linkKey{memberAddress: node.Address} })
	if m.observedTime-m.startedAt >= m.timing.Lease {
		m.updateBounds(storage, members)
	}
	return calls
}

// RecordCallback records the result of call.
func (t *Table) RecordCallback(call ArbiterCall, reply *controllerrpc.NodeProbeReply, err error) {
	link, now := call.link, t.reach.observedTime
	if link.isPending = false; err != nil || !reply.IsAnswered {
		link.workingSince = 0
		return
	}
	if link.workedAt = now; link.workingSince == 0 {
		link.workingSince = max(1, now)
	}
	t.RecordGatewayContact(reply.GatewayAge)
}

func (m *reachMeter) updateBounds(storage, members []*arbiterLink) {
	now, lease := m.observedTime, m.timing.Lease
	hasWorkedOnce := func(link *arbiterLink) bool { return now-link.workedAt < lease }
	hasWorkedThroughout := func(link *arbiterLink) bool {
		return link.workingSince != 0 && now-link.workingSince >= lease && now-link.workedAt <= m.timing.GetCallTimeout()
	}
	hasGateway, working := now-m.gatewayAt < lease+controllerrpc.HeartbeatInterval, quorum.CountVotes(storage, hasWorkedThroughout)
	m.Reach = Reach{
		IsMeasured:    true,
		ProvenDeficit: clustermap.NewDeficit(hasGateway, quorum.CountVotes(storage, hasWorkedOnce), quorum.CountVotes(members, hasWorkedOnce)),
		// A contact from before the measurement may predate the partition.
		PossibleDeficit:  clustermap.NewDeficit(hasGateway && m.gatewayAt > m.startedAt, working, quorum.CountVotes(members, hasWorkedThroughout)),
		StorageHostCount: working.Count,
	}
}
