package controller

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/controller/liveness"
)

// maxSilenceArbiterCount exceeds liveness.SilenceVoteCount, since arbiters may have failed with the member.
const maxSilenceArbiterCount = 5

// confirmSilence starts to collect the evidence against a member whose probe is overdue. It needs d.mutex.
func (d *detector) confirmSilence(current *clustermap.Map, record *liveness.Record) {
	now := d.runtime.Now()
	d.runConfirmationStep(current, record, now, d.table.StartConfirmation(now, record))
}

// runConfirmationStep needs d.mutex.
func (d *detector) runConfirmationStep(current *clustermap.Map, record *liveness.Record, startedAt time.Duration, step liveness.ConfirmationStep) {
	switch step {
	case liveness.StepNone:
	case liveness.StepProbeHost:
		d.endpoint.Transport.ProbeHost(record.Member.GetPeer(), d.timing.GetHostProbeTimeout(), func(isSilent bool) {
			d.updateRecord(record, func(now time.Duration) {
				d.runConfirmationStep(current, record, now, d.table.RecordHostProbe(now, record, startedAt, isSilent))
			})
		})
	default:
		d.askArbiters(current, record, startedAt, step == liveness.StepAskArbitersAboutHost)
	}
}

// askArbiters needs d.mutex.
func (d *detector) askArbiters(current *clustermap.Map, record *liveness.Record, startedAt time.Duration, probesHost bool) {
	suspect := record.Member.Node
	d.notifyChange()
	d.startList(record)
	selected := d.selectArbiters(current)
	arbiters := slices.DeleteFunc(slices.Concat(selected.Storage, selected.Members), func(node clustermap.Node) bool {
		return node == suspect || node == d.node || !d.isResponsive(node.GetPeer())
	})
	request := &controllerrpc.NodeProbe{Node: suspect, Timeout: d.timing.GetSilenceTimeout(), ProbesHost: probesHost}
	for _, arbiter := range arbiters[:min(len(arbiters), maxSilenceArbiterCount)] {
		controllerrpc.ProbeNode.Send(d.endpoint, arbiter.GetPeer(), d.timing.GetCallTimeout(), request, func(reply *controllerrpc.NodeProbeReply, err error) {
			d.updateRecord(record, func(now time.Duration) {
				if d.table.RecordSilenceVote(now, record, startedAt, reply, err) {
					d.startList(record)
				}
			})
		})
	}
}

// requestMeter finds out whether an owner has clients. It is not safe for concurrent use.
type requestMeter struct {
	requestCount uint64
	// servingUntil is timeout after the latest sample that exceeded the one before it.
	servingUntil time.Duration
}

func (m *requestMeter) recordSample(now, timeout time.Duration, requestCount uint64) {
	if requestCount > m.requestCount {
		m.servingUntil = now + timeout
	}
	m.requestCount = requestCount
}
