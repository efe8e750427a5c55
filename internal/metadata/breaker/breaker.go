// Package breaker is a circuit breaker between a metadata server and the backend.
//
// A server that is cut off from some backend servers may reach its own log, and
// so keep its lease, although it cannot read the map or open a shard. While a
// partition is unavailable to this server and available to another, the Breaker
// refuses every call. The lease then expires, and the server cannot join again
// until it reaches that partition. The same holds while only this server's links
// to the backend drop large packets. No safety rule depends on this.
package breaker

import (
	"container/list"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	checkInterval = 250 * time.Millisecond
	// slowCallAge is the age at which a pending call makes the Breaker probe its partition.
	slowCallAge = 500 * time.Millisecond
	// localProbeTimeout is a multiple of peerProbeTimeout, so that a backend that is slow for everyone opens no Breaker.
	localProbeTimeout = 1500 * time.Millisecond
	peerProbeTimeout  = 250 * time.Millisecond
	peerCount         = 2
	// openWaitTimeout is how long a call waits for an open Breaker to close.
	openWaitTimeout = time.Second
	// probePrefix matches no key, so that a probe is cheap in any partition.
	probePrefix = "probe/"
)

var errOpen = errors.New("backend calls are suspended, because a partition that other metadata servers reach is unavailable to this one")

type pendingCall struct {
	partition backend.Partition
	startedAt time.Duration
}

// Breaker implements backend.Backend.
type Breaker struct {
	endpoint rpc.Endpoint
	store    backend.Backend
	logger   *slog.Logger
	open     atomic.Bool
	// dropsLargePackets also opens the Breaker.
	dropsLargePackets atomic.Bool
	closed            sched.Condition

	mutex sync.Mutex
	// pendingCalls holds values of type pendingCall, in order of start.
	pendingCalls list.List
}

// New returns a Breaker that passes every call to store until Start is called.
func New(endpoint rpc.Endpoint, store backend.Backend, logger *slog.Logger) *Breaker {
	return &Breaker{endpoint: endpoint, store: store, logger: logger}
}

// Start compares this server, named name, with the other members in watcher's map until ctx is canceled.
func (b *Breaker) Start(ctx context.Context, watcher clustermap.Watcher, name string) {
	// An open Breaker fails the probe, so that two servers with different faults do not both stay suspended.
	probePartition.Handle(b.endpoint, func(request *probeRequest) (*rpc.Empty, error) {
		_, err := b.List(backend.Partition{Class: backend.Class(request.Class), Name: request.Name}, probePrefix, "", 1)
		return &rpc.Empty{}, err
	})
	sched.RunPeriodically(ctx, b.endpoint.Runtime, checkInterval, func() {
		partition, found := b.findSlowPartition()
		for found && ctx.Err() == nil && b.isCutOff(partition, watcher, name) {
			if !b.open.Swap(true) {
				b.logger.Warn("giving up the lease: other metadata servers reach a backend partition that this one cannot", "partition", partition.Name)
			}
		}
		if b.open.Swap(false) {
			b.logger.Info("resuming backend calls")
			b.closed.Broadcast()
		}
	})
}

func (b *Breaker) findSlowPartition() (partition backend.Partition, found bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pendingCalls.Len() == 0 {
		return partition, false
	}
	oldest := b.pendingCalls.Front().Value.(pendingCall)
	return oldest.partition, b.endpoint.Runtime.Now()-oldest.startedAt >= slowCallAge
}

// isCutOff reports whether a list of partition has no result within localProbeTimeout here, and then succeeds on another member.
func (b *Breaker) isCutOff(partition backend.Partition, watcher clustermap.Watcher, name string) bool {
	runtime := b.endpoint.Runtime
	succeeded := runtime.NewSignal()
	runtime.Go(func() {
		if _, err := b.store.List(partition, probePrefix, "", 1); err == nil {
			succeeded.Notify()
		}
	})
	return !succeeded.Wait(localProbeTimeout) && b.askPeers(watcher, name, func(peer rpc.Peer, done func(*rpc.Empty, error)) {
		probePartition.Send(b.endpoint, peer, peerProbeTimeout, &probeRequest{Class: uint8(partition.Class), Name: partition.Name}, done)
	}) && !succeeded.Wait(0)
}

// askPeers reports whether sendProbe succeeds for any of peerCount members other than the one named name.
func (b *Breaker) askPeers(watcher clustermap.Watcher, name string, sendProbe func(peer rpc.Peer, done func(*rpc.Empty, error))) bool {
	if watcher.GetMap() == nil {
		return false
	}
	runtime := b.endpoint.Runtime
	peers := slices.DeleteFunc(slices.Clone(watcher.GetMap().Members), func(member clustermap.Member) bool { return member.Name == name })
	probedPeers := clustermap.DrawPeers(peers, peerCount, runtime.Random())
	if len(probedPeers) == 0 {
		return false
	}
	race := rpc.NewRace[rpc.Empty](runtime, len(probedPeers))
	for _, probedPeer := range probedPeers {
		sendProbe(probedPeer, race.ReceiveReply)
	}
	race.Done.Wait(sched.Forever)
	return race.Err == nil
}

func (b *Breaker) runCall(partition backend.Partition, execute func() error) error {
	runtime := b.endpoint.Runtime
	if !b.closed.WaitUntil(runtime, openWaitTimeout, func() bool { return !b.open.Load() && !b.dropsLargePackets.Load() }) {
		return errOpen
	}
	b.mutex.Lock()
	call := b.pendingCalls.PushBack(pendingCall{partition: partition, startedAt: runtime.Now()})
	b.mutex.Unlock()
	err := execute()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pendingCalls.Remove(call)
	return err
}

// Put implements backend.Backend.
func (b *Breaker) Put(partition backend.Partition, key string, value []byte) error {
	return b.runCall(partition, func() error { return b.store.Put(partition, key, value) })
}

// Get implements backend.Backend.
func (b *Breaker) Get(partition backend.Partition, key string, options backend.GetOptions) (value []byte, found bool, err error) {
	err = b.runCall(partition, func() (err error) {
		value, found, err = b.store.Get(partition, key, options)
		return err
	})
	return value, found, err
}

// Delete implements backend.Backend.
func (b *Breaker) Delete(partition backend.Partition, keys ...string) error {
	return b.runCall(partition, func() error { return b.store.Delete(partition, keys...) })
}

// List implements backend.Backend.
func (b *Breaker) List(partition backend.Partition, prefix, after string, limit int) (keys []string, err error) {
	err = b.runCall(partition, func() (err error) {
		keys, err = b.store.List(partition, prefix, after, limit)
		return err
	})
	return keys, err
}
