package mapstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// followTimeout limits a call to the source, and a push.
const followTimeout = 500 * time.Millisecond

// failedSourcePollCount is the number of poll intervals for which a follower avoids a source that has failed.
const failedSourcePollCount = 5

// follower takes the maps of a gateway or storage server from one member, its source, in place of polls of the backend.
// The source pushes each map. The follower calls it twice in each poll interval, which renews that subscription,
// repairs a lost push, and tells it when the source has last read the backend.
type follower struct {
	watcher  *Watcher
	endpoint rpc.Endpoint
	self     rpc.Peer
	// Only runFollowing uses these. source is 0 if there is none. avoidedUntil has the sources that have failed recently.
	source         clustermap.IncarnationID
	avoidedUntil   map[clustermap.IncarnationID]time.Duration
	nextFallbackAt time.Duration
}

// NewFollowingWatcher returns the Watcher of the gateway or storage server self. It reads the backend only for its first
// map, for Refresh, and while no member supplies maps. While its own backend calls fail, a metadata server executes them.
// That starts each after the request has arrived, so Refresh keeps its guarantee (R13).
func NewFollowingWatcher(ctx context.Context, endpoint rpc.Endpoint, self rpc.Peer, store backend.Backend, options Options, logger *slog.Logger) *Watcher {
	watcher := newWatcher(endpoint.Runtime, options, logger)
	watcher.callerDemand = newRefreshDemand(endpoint.Runtime)
	f := &follower{watcher: watcher, endpoint: endpoint, self: self, avoidedUntil: map[clustermap.IncarnationID]time.Duration{}}
	pushMaps.Handle(endpoint, func(update *mapUpdate) (*rpc.Empty, error) {
		if watcher.GetMap() != nil && watcher.applyUpdate(update) != nil {
			watcher.RequestRefresh()
		}
		return &rpc.Empty{}, nil
	})
	watcher.Subscribe(watcher.callerDemand.wake.Notify)
	watcher.startReads(ctx, &relayingStore{Backend: store, endpoint: endpoint.WithRelays(clustermap.ListRelays(watcher)), watcher: watcher, logger: logger})
	endpoint.Runtime.Go(func() { f.runFollowing(ctx) })
	return watcher
}

func (f *follower) runFollowing(ctx context.Context) {
	w, demand := f.watcher, f.watcher.callerDemand
	for calledAt := -w.options.PollInterval; ctx.Err() == nil; {
		current, interval := w.GetMap(), w.options.PollInterval/2
		switch {
		case current == nil:
			demand.wake.Wait(w.options.PollInterval)
			continue
		case demand.getAwaitedVersion() > current.Version:
			interval = w.options.MinimumInterval
		case demand.isRequested.Load() || f.source == 0:
			interval = w.options.SuspicionInterval
		}
		if remaining := calledAt + interval - w.runtime.Now(); remaining > 0 {
			demand.wake.Wait(remaining)
			continue
		}
		awaited := demand.takeDemand()
		if f.callSource(current, awaited) != nil {
			f.avoidedUntil[f.source] = w.runtime.Now() + failedSourcePollCount*w.options.PollInterval
			f.source = 0
			f.requestBackendRead(awaited)
		}
		calledAt = w.runtime.Now()
	}
}

// requestBackendRead follows a failure of the source. Only a version that is known to exist is worth more than two reads in a poll interval.
func (f *follower) requestBackendRead(awaited clustermap.Version) {
	w := f.watcher
	if awaited > w.GetMap().Version {
		w.readDemand.awaitVersion(awaited)
	} else if now := w.runtime.Now(); now >= f.nextFallbackAt {
		f.nextFallbackAt = now + w.options.PollInterval/2
		w.readDemand.requestRefresh()
	}
}

// callSource returns an error unless the source has supplied a recent map with a version of at least awaited.
func (f *follower) callSource(current *clustermap.Map, awaited clustermap.Version) error {
	w, source := f.watcher, f.selectSource(current)
	if source == nil {
		return errors.New("no member is responsive")
	}
	sentAt := w.runtime.Now()
	request := &followRequest{Follower: clustermap.Node{Name: f.self.Name, Address: f.self.Address}, KnownVersion: current.Version, AwaitedVersion: awaited}
	reply, err := followMaps.CallWhile(f.endpoint, source.GetPeer(), followTimeout, request, w.options.SuspicionInterval, func() bool {
		awaited = max(awaited, w.callerDemand.getAwaitedVersion())
		return awaited <= w.GetMap().Version
	})
	// R59 does not cover a map whose round has failed. A source that was paused across a rollback may have such a one until its next read.
	isSourceStale := err == nil && reply.ReadAge > w.options.PollInterval*3/2
	if err == nil && !isSourceStale {
		err = w.applyUpdate(&reply.Update)
	}
	if err != nil {
		return err
	}
	if layouts := w.options.Layouts; layouts != nil && layouts.GetLayoutVersion() < reply.LayoutVersion {
		layouts.RequestLayoutFromNextServer()
	}
	// The source had a map at least as new as every one that was published ReadAge before the request arrived, and so before sentAt.
	if !isSourceStale || reply.Update.Position.Version <= current.Version {
		w.recordFreshness(sentAt - reply.ReadAge)
	}
	if isSourceStale || reply.Update.Position.Version < max(awaited, current.Version) {
		return fmt.Errorf("the source has read map version %d %s ago", reply.Update.Position.Version, reply.ReadAge)
	}
	return nil
}

// selectSource keeps the source while it works. It spares the controller and the other dedicated members,
// unless every owner is unresponsive or has failed recently.
func (f *follower) selectSource(current *clustermap.Map) *clustermap.Member {
	isOwner := func(member *clustermap.Member) bool {
		return member.Incarnation != current.Controller && !member.Dedicated
	}
	isResponsive := func(member *clustermap.Member) bool { return f.endpoint.GetHealth(member.GetPeer()).IsResponsive() }
	if source := current.FindMember(f.source); source != nil && isOwner(source) && isResponsive(source) {
		return source
	}
	if f.source = 0; len(current.Members) == 0 {
		return nil
	}
	now := f.watcher.runtime.Now()
	maps.DeleteFunc(f.avoidedUntil, func(_ clustermap.IncarnationID, until time.Duration) bool { return until <= now })
	hasNotFailed := func(member *clustermap.Member) bool { return f.avoidedUntil[member.Incarnation] == 0 }
	first := int(f.watcher.runtime.Random() % uint64(len(current.Members)))
	members := slices.Concat(current.Members[first:], current.Members[:first])
	for _, isAccepted := range []func(*clustermap.Member) bool{
		func(member *clustermap.Member) bool { return isOwner(member) && hasNotFailed(member) },
		hasNotFailed,
		isOwner,
		func(*clustermap.Member) bool { return true },
	} {
		for index := range members {
			if member := &members[index]; isAccepted(member) && isResponsive(member) {
				f.source = member.Incarnation
				return member
			}
		}
	}
	return nil
}

// applyUpdate returns an error unless the Watcher's map then includes the sender's. Only a read of the backend decides that two histories differ (R32).
func (w *Watcher) applyUpdate(update *mapUpdate) error {
	w.adoptionMutex.Lock()
	defer w.adoptionMutex.Unlock()
	current := w.GetMap()
	if update.Position.Version <= current.Version {
		return current.CheckIncludes(update.Position)
	}
	next, err := current.ApplyDeltas(update.Deltas)
	if err != nil {
		return err
	}
	if next.GetPosition() != update.Position {
		return fmt.Errorf("the deltas end at map version %d, expected %d", next.Version, update.Position.Version)
	}
	w.storeMap(next, nil, 0)
	return nil
}
