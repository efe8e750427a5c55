package controllerrpc

import (
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// noGatewayAge is the GatewayAge of a server that no gateway has called.
const noGatewayAge = 24 * time.Hour

// Arbiter answers the Ping and ProbeNode calls of a storage or metadata server. It is safe for concurrent use.
type Arbiter struct {
	endpoint rpc.Endpoint
	// gatewayAt is when the latest call of a gateway arrived.
	gatewayAt atomic.Int64
}

// ServeArbiter registers the handlers of an Arbiter with endpoint.
func ServeArbiter(endpoint rpc.Endpoint) *Arbiter {
	a := &Arbiter{endpoint: endpoint}
	a.gatewayAt.Store(int64(endpoint.Runtime.Now() - noGatewayAge))
	Ping.HandleInline(endpoint, func(request *rpc.Empty, respond func(*rpc.Empty, error)) {
		a.RecordGatewayCall()
		respond(request, nil)
	})
	ProbeNode.HandleInline(endpoint, func(probe *NodeProbe, respond func(*NodeProbeReply, error)) {
		sendReply := func(isSilent bool) {
			respond(&NodeProbeReply{IsAnswered: !isSilent, GatewayAge: a.GetGatewayAge()}, nil)
		}
		if probe.ProbesHost {
			endpoint.Transport.ProbeHost(probe.Node.GetPeer(), probe.Timeout, sendReply)
			return
		}
		GetNode.Send(endpoint, probe.Node.GetPeer(), probe.Timeout, &rpc.Empty{}, func(_ *clustermap.Node, err error) { sendReply(err != nil) })
	})
	return a
}

// RecordGatewayCall records that a gateway reaches this process.
func (a *Arbiter) RecordGatewayCall() { a.gatewayAt.Store(int64(a.endpoint.Runtime.Now())) }

// GetGatewayAge returns the time since the latest call of a gateway.
func (a *Arbiter) GetGatewayAge() time.Duration {
	return a.endpoint.Runtime.Now() - time.Duration(a.gatewayAt.Load())
}
