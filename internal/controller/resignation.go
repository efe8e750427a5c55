package controller

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// findReasonToResign returns nil unless another member would be a better controller.
func (o *ownershipManager) findReasonToResign(draft *clustermap.Draft, isCutOffFromStorage func(isCutInherited func(rpc.Peer) bool) bool) error {
	sets := o.classifyMembers(&draft.Map)
	unreachableCount, answeringCount, oneWayCount, isLastResort := 0, 0, 0, o.isLastResort()
	for _, member := range sets.live {
		observed, peer := o.detector.getHealth(member), draft.FindMember(member).GetPeer()
		unreachableCount += countIf(!observed.isReachable() && !o.isCutInherited(peer) && !(isLastResort && o.hasFailedSinceTermStart(peer)))
		if member != o.self && (observed.isReachable() || observed.isRelayed) {
			answeringCount++
			oneWayCount += countIf(observed.cannotCallBack)
		}
	}
	switch self := draft.FindMember(o.self); {
	case (!self.CanOwnShards() || self.Slow && !isRoleSuspect(&draft.Map, self)) && len(o.sealing) == 0 && slices.ContainsFunc(sets.preferred, o.hasAnswered):
		// A member that was never probed may be dead. Then this process would be elected again, and never seal it.
		return errHandedOver
	case self.Draining && len(o.sealing) == 0 && len(sets.preferred) == 0 && slices.ContainsFunc(sets.eligible, o.isRelayed):
		// A controller requests releases only for members that it reaches directly, so the one behind the cut link must lead.
		return errHandedOver
	case unreachableCount > sets.reachableCount, unreachableCount == sets.reachableCount && unreachableCount > 0 && o.isCutOffFromGateways():
		// A member that is paused or cut off from the backend also stops answering. Its lease decides that case.
		if !slices.ContainsFunc(sets.live, func(member clustermap.IncarnationID) bool {
			return o.detector.getHealth(member).leaseAge > o.options.LeaseDuration/2
		}) {
			return errCutOff
		}
	case 2*oneWayCount > answeringCount:
		// Most other members answer this process, directly or through a relay, and cannot call it. The gateways' reports cannot arrive then either.
		return errCutOff
	case len(sets.preferred) > 1 && isCutOffFromStorage(o.isCutInherited):
		return errCutOff
	}
	return nil
}

// isCutInherited reports whether peer has needed a relay since about the start of a term whose predecessor resigned.
// The next controller may then be no better placed either, and each election would only cause another.
func (o *ownershipManager) isCutInherited(peer rpc.Peer) bool {
	return o.followsResignation && o.endpoint.GetHealth(peer).GetState() == rpc.PeerRelayed && o.hasFailedSinceTermStart(peer)
}

// hasFailedSinceTermStart reports whether direct calls to the failing peer have failed since the term's first lease duration, or earlier.
func (o *ownershipManager) hasFailedSinceTermStart(peer rpc.Peer) bool {
	return o.runtime.Now()-o.endpoint.GetHealth(peer).GetFailureDuration() < o.startedAt+o.options.LeaseDuration
}

// isLastResort reports whether this process was elected after a resignation despite its penalty, and gateways reach it.
// The other candidates are then cut off too, and without this exception each would resign in its first round.
// It ends after three steps of cluster time, since this process cannot observe that the others' cuts have healed, and a takeover must then meet P5.
func (o *ownershipManager) isLastResort() bool {
	deadline := min(o.penaltyUntil, o.startedAt+3*o.options.ClusterTimeStep)
	return o.followsResignation && o.runtime.Now() < deadline && !o.isCutOffFromGateways()
}

// isRoleSuspect reports whether another member was slow shortly before the slow controller self, or since. The
// controller's own work may then be what makes a member late, so each handover would only cause the next.
func isRoleSuspect(current *clustermap.Map, self *clustermap.Member) bool {
	return slices.ContainsFunc(current.Members, func(other clustermap.Member) bool {
		return other.Incarnation != self.Incarnation && other.SlowCount > 0 && (other.Slow || other.SlowChangedAt.Add(time.Minute) > self.SlowChangedAt)
	})
}

func (o *ownershipManager) hasAnswered(member clustermap.IncarnationID) bool {
	return o.detector.getHealth(member).answered
}

func (o *ownershipManager) isRelayed(member clustermap.IncarnationID) bool {
	return o.detector.getHealth(member).isRelayed
}

// isCutOffFromGateways breaks a tie between the two halves of a partition. A
// new term has no heartbeats yet, which is no evidence. A report that this
// process is unreachable shows a partition that lets requests in and no replies out.
func (o *ownershipManager) isCutOffFromGateways() bool {
	gateways := o.gateways.getSummary()
	if gateways.GatewayCount == 0 {
		return gateways.Age >= o.options.getHeartbeatLifetime()
	}
	return gateways.CountUnreachable(o.self) > 0
}
