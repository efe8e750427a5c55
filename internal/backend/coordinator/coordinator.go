// Package coordinator changes the backend's layout: it adds servers, drains them, and moves slots (R26).
//
// Every backend server runs a coordinator. Each change is the successor of one layout version, and is committed
// through the backend itself, so any number of coordinators may act at once. Normally only the one that
// committed the last version does, and the others step in if the version stops changing.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
)

const (
	// activeInterval is the period between the checks of a move's progress, and idleInterval that between checks for work.
	activeInterval = 20 * time.Millisecond
	idleInterval   = 250 * time.Millisecond
	// takeoverDelay is how long a layout with pending moves must stay unchanged before another coordinator acts.
	takeoverDelay = 2 * time.Second
	// joinDelay is the wait between a join and the first move, so that servers that start together share one plan.
	joinDelay   = time.Second
	callTimeout = time.Second
	// maxDrainAttempts bounds the versions that a drain request competes for.
	maxDrainAttempts = 20
)

// Dependencies is what a coordinator runs on.
type Dependencies struct {
	Endpoint rpc.Endpoint
	// Relaying reaches a server through another one if the link is cut.
	Relaying rpc.Endpoint
	Client   *client.Client
	Self     backend.Server
	Logger   *slog.Logger
	// AreAllSetsCaughtUp reports whether the server has a layout, and its peers have accepted this process.
	AreAllSetsCaughtUp func() bool
	// ListDownPeers returns the names of the excluded peers whose slots need a third copy elsewhere.
	ListDownPeers func() []string
}

type coordinator struct {
	Dependencies
	directory      *client.Directory
	maxMovingSlots int
	// ownVersion is the last version that this coordinator committed.
	ownVersion atomic.Uint64

	// These fields belong to takeStep.
	isRegistered bool
	// version was first seen at versionTime. isFinal means that it leaves nothing to move.
	version     uint64
	versionTime time.Duration
	isFinal     bool
	// silentSince holds, by server index, the time of the first of the consecutive probes that have failed. The last probe began at probeTime.
	silentSince map[int]time.Duration
	probeTime   time.Duration
}

// Start registers the handler of drains, and runs a coordinator until ctx is canceled.
func Start(ctx context.Context, dependencies Dependencies, maxMovingSlots int) {
	c := &coordinator{Dependencies: dependencies, directory: dependencies.Client.GetDirectory(), maxMovingSlots: maxMovingSlots}
	backendrpc.Drain.Handle(c.Endpoint, c.handleDrain)
	c.Endpoint.Runtime.Go(func() {
		for ctx.Err() == nil {
			c.Endpoint.Runtime.Sleep(c.takeStep())
		}
	})
}

// takeStep commits at most one layout, and returns the delay before the next step.
func (c *coordinator) takeStep() time.Duration {
	latest, _ := c.directory.GetPlacement()
	if !c.directory.IsLayoutConfirmed() {
		return idleInterval
	}
	now := c.Endpoint.Runtime.Now()
	if latest.Version != c.version {
		c.version, c.versionTime, c.isFinal = latest.Version, now, false
		if index := latest.FindServer(c.Self.Name); index >= 0 && latest.Servers[index].Availability != backendrpc.AvailabilityUp {
			c.isRegistered = false
		}
	}
	next := c.planAvailability(latest.Layout)
	delay, isOwnVersion := activeInterval, c.ownVersion.Load() == latest.Version
	switch {
	case next != nil:
		c.silentSince = nil
	case !c.isRegistered && c.AreAllSetsCaughtUp():
		next, delay = c.planRegistration(latest.Layout), joinDelay
		c.isRegistered = next == nil
	case c.isFinal || !isOwnVersion && now-c.versionTime < takeoverDelay:
	default:
		next = c.planMoves(latest.Layout)
	}
	if next == nil {
		if isOwnVersion && !c.isFinal && now-c.versionTime < takeoverDelay {
			return activeInterval
		}
		return idleInterval
	}
	if _, err := c.commit(next); err != nil {
		c.Logger.Debug("backend layout was not committed", "version", next.Version, "error", err)
		return c.drawRetryDelay()
	}
	if c.ownVersion.Load() != next.Version {
		return activeInterval
	}
	return delay
}

func (c *coordinator) drawRetryDelay() time.Duration {
	return time.Duration(c.Endpoint.Runtime.Random() % uint64(idleInterval))
}

// planRegistration returns a layout with this server's current description, or nil if latest has it.
func (c *coordinator) planRegistration(latest *backendrpc.Layout) *backendrpc.Layout {
	next, entry := latest.NewSuccessor(), placement.NewLayoutServer(c.Self)
	index := latest.FindServer(entry.Name)
	if index < 0 {
		entry.JoinID = c.Endpoint.Runtime.Random()
		next.Servers = append(next.Servers, entry)
		return next
	}
	if entry.IsDrained, entry.JoinID = latest.Servers[index].IsDrained, latest.Servers[index].JoinID; entry == latest.Servers[index] {
		return nil
	}
	next.Servers[index] = entry
	return next
}

// commit decides the version of preferred, and offers the result to every server. That may be another proposal, also one of this coordinator's.
func (c *coordinator) commit(preferred *backendrpc.Layout) (*backendrpc.Layout, error) {
	if _, err := placement.Load(preferred); err != nil {
		return nil, err
	}
	committed, err := commitLayout(c.Client, c.Endpoint.Runtime.Random(), preferred)
	if err != nil {
		return nil, err
	}
	if committed.Slots == preferred.Slots && slices.Equal(committed.Servers, preferred.Servers) {
		c.ownVersion.Store(committed.Version)
		c.Logger.Info("committed a backend layout", "version", committed.Version, "server_count", len(committed.Servers))
	}
	c.directory.AdoptLayout(committed)
	for index := range committed.Servers {
		backendrpc.OfferLayout.Send(c.Endpoint, c.directory.GetPeer(index), callTimeout, committed, func(*rpc.Empty, error) {})
	}
	return committed, nil
}

// handleDrain returns a layout that has the requested state. It must have committed that itself, since another's may be stale.
func (c *coordinator) handleDrain(request *backendrpc.DrainRequest) (*backendrpc.Layout, error) {
	err := errors.New("other changes of the layout came first")
	for range maxDrainAttempts {
		latest, _ := c.directory.GetPlacement()
		if !c.directory.IsLayoutConfirmed() {
			return nil, backendrpc.ErrNoLayout
		}
		next, index := latest.NewSuccessor(), latest.FindServer(request.Name)
		if index < 0 {
			return nil, fmt.Errorf("%w: layout %d has no backend server named %q", backendrpc.ErrRefused, latest.Version, request.Name)
		}
		next.Servers[index].IsDrained = request.IsDrained
		if targets, err := placement.PlanTargets(next); err != nil && request.IsDrained {
			return nil, fmt.Errorf("%w: without %s, %w; add a server first", backendrpc.ErrRefused, request.Name, err)
		} else if request.IsDrained && !latest.Servers[index].IsDrained {
			if err := c.checkDrainSpace(next, index, &targets); err != nil {
				return nil, err
			}
		}
		committed, commitErr := c.commit(next)
		if commitErr == nil && c.ownVersion.Load() == next.Version && committed.Servers[index].IsDrained == request.IsDrained {
			return committed, nil
		} else if commitErr != nil && !errors.Is(commitErr, errPreempted) {
			return nil, commitErr
		} else if commitErr != nil {
			c.Endpoint.Runtime.Sleep(c.drawRetryDelay())
		}
	}
	return nil, err
}
