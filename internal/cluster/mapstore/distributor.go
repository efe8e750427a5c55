package mapstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// The maps of a failover are pushed at once. A rebalance makes dozens a second, and after maxPushBurst those of pushInterval share a push.
const (
	pushInterval = 200 * time.Millisecond
	maxPushBurst = 8
)

// MaxPushDelay is the time after its publication within which a map has normally reached every follower.
const MaxPushDelay = pushInterval + 50*time.Millisecond

// distributor passes the maps of a metadata server on to its followers.
type distributor struct {
	watcher  *Watcher
	endpoint rpc.Endpoint

	mutex         sync.Mutex
	subscriptions []subscription
}

type subscription struct {
	follower rpc.Peer
	// sentVersion is the highest version that the follower has, unless a message was lost.
	sentVersion clustermap.Version
	expiresAt   time.Duration
}

// ServeFollowers gives following watchers the maps of watcher, and executes their relayed reads on store, until ctx is canceled.
func ServeFollowers(ctx context.Context, endpoint rpc.Endpoint, watcher *Watcher, store backend.Backend) {
	d := &distributor{watcher: watcher, endpoint: endpoint}
	relayRead.Handle(endpoint, func(request *readRequest) (*readReply, error) { return executeRead(store, request) })
	followMaps.Handle(endpoint, d.handleFollow)
	changed := endpoint.Runtime.NewSignal()
	watcher.Subscribe(changed.Notify)
	endpoint.Runtime.Go(func() {
		for nextPushAt := -maxPushBurst * pushInterval; ctx.Err() == nil; {
			if changed.Wait(refreshTimeout) && d.pushMap() {
				now := endpoint.Runtime.Now()
				if nextPushAt = max(nextPushAt, now-maxPushBurst*pushInterval) + pushInterval; nextPushAt > now {
					endpoint.Runtime.Sleep(nextPushAt - now)
				}
			}
		}
	})
}

func (d *distributor) handleFollow(request *followRequest) (*followReply, error) {
	w := d.watcher
	arrivedAt := w.runtime.Now()
	if w.WaitForVersion(max(request.KnownVersion, request.AwaitedVersion), w.options.SuspicionInterval) == nil {
		return nil, ErrNoMap
	}
	readAt := time.Duration(w.readAt.Load()) // It is stored after its map.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update, peer := w.history.Load().buildUpdate(request.KnownVersion), request.Follower.GetPeer()
	d.subscriptions = slices.DeleteFunc(d.subscriptions, func(listed subscription) bool { return listed.follower == peer })
	expiresAt := w.runtime.Now() + w.options.PollInterval
	d.subscriptions = append(d.subscriptions, subscription{follower: peer, sentVersion: update.Position.Version, expiresAt: expiresAt})
	reply := &followReply{Update: update, ReadAge: max(0, arrivedAt-readAt)}
	if w.options.Layouts != nil {
		reply.LayoutVersion = w.options.Layouts.GetLayoutVersion()
	}
	return reply, nil
}

// pushMap returns false if every follower has the newest map.
func (d *distributor) pushMap() (hasPushed bool) {
	now := d.endpoint.Runtime.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	history := d.watcher.history.Load()
	d.subscriptions = slices.DeleteFunc(d.subscriptions, func(listed subscription) bool { return listed.expiresAt < now })
	for index := range d.subscriptions {
		if listed := &d.subscriptions[index]; listed.sentVersion < history.position.Version {
			pushMaps.Send(d.endpoint, listed.follower, followTimeout, new(history.buildUpdate(listed.sentVersion)), func(*rpc.Empty, error) {})
			listed.sentVersion, hasPushed = history.position.Version, true
		}
	}
	return hasPushed
}

// maxHistoryLength limits deltaHistory.deltas. A follower that is further behind reads the backend.
const maxHistoryLength = 64

// deltaHistory holds the latest deltas that lead to the published map at position. It is immutable.
type deltaHistory struct {
	position clustermap.Position
	deltas   clustermap.Deltas
}

// extendHistory returns the history of next, which results from deltas. h may be nil.
func (h *deltaHistory) extendHistory(next *clustermap.Map, deltas clustermap.Deltas) *deltaHistory {
	if h != nil && len(deltas) > 0 && deltas[0].GetBaseVersion() <= h.position.Version {
		deltas = slices.Concat(h.deltas, selectDeltas(deltas, h.position.Version))
	}
	return &deltaHistory{position: next.GetPosition(), deltas: slices.Clone(deltas[max(0, len(deltas)-maxHistoryLength):])}
}

// buildUpdate returns an update without deltas if h does not reach back to known.
func (h *deltaHistory) buildUpdate(known clustermap.Version) mapUpdate {
	deltas := selectDeltas(h.deltas, known)
	if len(deltas) > 0 && deltas[0].GetBaseVersion() > known {
		deltas = nil
	}
	return mapUpdate{Position: h.position, Deltas: deltas}
}

// selectDeltas returns those of deltas whose versions are above known.
func selectDeltas(deltas clustermap.Deltas, known clustermap.Version) clustermap.Deltas {
	for len(deltas) > 0 && deltas[0].Version <= known {
		deltas = deltas[1:]
	}
	return deltas
}
