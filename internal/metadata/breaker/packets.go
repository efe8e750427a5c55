package breaker

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// A server whose links all drop large packets answers every probe and renews its lease, but no relay can deliver a large request to it.

const (
	// The pause after a successful check is packetPauseFactor times its duration, within these limits. So the checks take a small share of a slow link.
	minPacketCheckInterval = time.Second
	maxPacketCheckInterval = 4 * time.Second
	packetPauseFactor      = 20
	// failedPacketCheckCount checks that fail in sequence start the comparison with other members.
	failedPacketCheckCount = 2
	// A lost packet stalls its connection, so padded probes use a lane that carries no other call to a backend server.
	paddedLane = rpc.LaneBatched
	// If a large packet stalls smallLane, the lease expires without the Breaker.
	smallLane = rpc.LaneLiveness
)

var (
	// probePackets succeeds if the receiver exchanges large packets with the backend.
	probePackets = rpc.NewMethod[rpc.Empty, rpc.Empty]("metadata.probe_packets", rpc.LaneLiveness)

	errLargePacketsLost = errors.New("most backend servers have not answered a padded probe")
)

// StartPacketChecks opens the Breaker while the backend answers only small probes of this server, named
// name, and padded ones of another member. It runs until ctx is canceled. listServers returns the same backend servers to every member.
func (b *Breaker) StartPacketChecks(ctx context.Context, watcher clustermap.Watcher, name string, listServers func() []rpc.Peer) {
	probePackets.Handle(b.endpoint, func(request *rpc.Empty) (*rpc.Empty, error) {
		if !b.probeServers(listServers(), paddedLane, peerProbeTimeout) {
			return nil, errLargePacketsLost
		}
		return request, nil
	})
	failedCount := 0
	checkPackets := func() (isDropping bool) {
		servers := listServers()
		if b.probeServers(servers, paddedLane, localProbeTimeout) {
			failedCount = 0
			return false
		}
		if !b.probeServers(servers, smallLane, peerProbeTimeout) {
			return false // A stall or a cut shows nothing about the size of packets.
		}
		failedCount++
		return failedCount >= failedPacketCheckCount && b.askPeers(watcher, name, func(peer rpc.Peer, done func(*rpc.Empty, error)) {
			probePackets.Send(b.endpoint, peer, peerProbeTimeout, &rpc.Empty{}, done)
		})
	}
	sched.RunPeriodically(ctx, b.endpoint.Runtime, checkInterval, func() {
		startedAt := b.endpoint.Runtime.Now()
		switch isDropping := checkPackets(); {
		case isDropping == b.dropsLargePackets.Swap(isDropping):
		case isDropping:
			b.logger.Warn("giving up the lease: large packets to or from the backend are lost, but not those of other metadata servers; check the MTU")
		default:
			b.logger.Info("resuming backend calls")
			b.closed.Broadcast()
		}
		if failedCount == 0 {
			pause := packetPauseFactor * (b.endpoint.Runtime.Now() - startedAt)
			b.endpoint.Runtime.Sleep(min(max(pause, minPacketCheckInterval), maxPacketCheckInterval) - checkInterval)
		}
	})
}

// probeServers reports whether most of servers answer a probe on lane within timeout.
func (b *Breaker) probeServers(servers []rpc.Peer, lane rpc.Lane, timeout time.Duration) bool {
	var answeredCount atomic.Int32
	answered := b.endpoint.Runtime.NewSignal()
	for _, server := range servers {
		rpc.SendPathProbe(b.endpoint, server, lane, lane == paddedLane, timeout, func(err error) {
			if err == nil && int(answeredCount.Add(1)) > len(servers)/2 {
				answered.Notify()
			}
		})
	}
	return answered.Wait(timeout)
}
