package controller

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/controller/liveness"
	"tenure/internal/platform/rpc"
)

func (d *detector) isResponsive(peer rpc.Peer) bool { return d.endpoint.GetHealth(peer).IsResponsive() }

func (d *detector) selectArbiters(current *clustermap.Map) liveness.Arbiters {
	return liveness.Arbiters{Storage: controllerrpc.SelectArbiters(current, d.isResponsive), Members: controllerrpc.SelectMemberArbiters(current)}
}

// measureReach has the arbiters call this process back, while there is a sign of a partition. It needs d.mutex.
func (d *detector) measureReach(current *clustermap.Map, isStandby bool) {
	d.table.RecordGatewayContact(d.arbiter.GetGatewayAge())
	// Only the planner calls storage servers anyway.
	reachesStorage := d.getSelf() != current.GetPlanner() || !quorum.CountVotes(current.StorageServers, func(server clustermap.StorageServer) bool {
		return !d.isResponsive(server.GetPeer())
	}).IsMajority()
	if !d.table.HasSignOfPartition(current, isStandby, reachesStorage) {
		d.table.StopMeasuringReach()
		return
	}
	request := &controllerrpc.NodeProbe{Node: d.node, Timeout: d.timing.GetCallTimeout() * 3 / 4}
	for _, call := range d.table.MeasureReach(d.node, d.selectArbiters(current)) {
		controllerrpc.ProbeNode.Send(d.endpoint, call.Arbiter.GetPeer(), d.timing.GetCallTimeout(), request, func(reply *controllerrpc.NodeProbeReply, err error) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.table.RecordCallback(call, reply, err)
		})
	}
}
