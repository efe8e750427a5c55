package cores

import (
	"context"
	"slices"
	"time"

	"tenure/internal/platform/rpc"
)

const sampleInterval = 100 * time.Millisecond

// Loops is a gateway's event loops.
type Loops interface {
	// SetClientLoopCount spreads the clients over the first loopCount loops.
	SetClientLoopCount(loopCount int)
	// GetBusyTime returns the sum of all turns.
	GetBusyTime() time.Duration
}

// follower keeps one node on its part of a Partition.
type follower struct {
	Plan
	claims *claimTable
	// confine is Confine, except in tests.
	confine func(cores []int) error
	// hasClaim has an element after each recorded claim.
	hasClaim chan struct{}
}

// FollowLoad moves the node between the cores of plan.Partition, which must be set, until ctx ends.
func FollowLoad(ctx context.Context, plan Plan, endpoint rpc.Endpoint, loops Loops) error {
	f := newFollower(plan, endpoint, Confine)
	if ordinal := slices.Index(plan.Partition.gatewayNames, plan.nodeName); ordinal >= 0 {
		return f.runGateway(ctx, ordinal, endpoint, loops)
	}
	return f.runServer(ctx)
}

func newFollower(plan Plan, endpoint rpc.Endpoint, confine func(cores []int) error) *follower {
	f := &follower{Plan: plan, claims: newClaimTable(plan.Partition), confine: confine, hasClaim: make(chan struct{}, 1)}
	claimCores.HandleInline(endpoint, func(claim *Claim, respond func(*rpc.Empty, error)) {
		respond(&rpc.Empty{}, f.claims.recordClaim(claim, time.Now()))
		select {
		case f.hasClaim <- struct{}{}:
		default:
		}
	})
	return f
}

func (f *follower) setCores(cores []int) error {
	if slices.Equal(cores, f.Cores) {
		return nil
	}
	f.Cores = cores
	return f.confine(cores)
}

// runServer has no timer while every gateway has its default.
func (f *follower) runServer(ctx context.Context) error {
	for {
		cores, mayExpire := f.claims.listServerCores(time.Now())
		if err := f.setCores(cores); err != nil {
			return err
		}
		var timeout <-chan time.Time
		if mayExpire {
			timeout = time.After(claimDuration)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-f.hasClaim:
		case <-timeout:
		}
	}
}

// runGateway serves the clients on one loop for each of the gateway's own cores, and on all loops while it shares the servers'.
func (f *follower) runGateway(ctx context.Context, ordinal int, endpoint rpc.Endpoint, loops Loops) error {
	partition := f.Partition
	state := balance{defaultCount: partition.defaultCount, maxCount: partition.maxCount, ownCount: partition.defaultCount}
	loops.SetClientLoopCount(state.ownCount)
	meter := newUsageMeter(loops)
	serverCores, _ := f.claims.listServerCores(time.Now())
	defaultClaim := Claim{GatewayName: f.nodeName, CoreCount: partition.defaultCount}
	for sent, claimTime := defaultClaim, time.Now(); ctx.Err() == nil; {
		time.Sleep(sampleInterval)
		sample := meter.measureUsage(serverCores, state.ownCount)
		serverCores, _ = f.claims.listServerCores(time.Now()) // Another gateway may have taken a core during the sample.
		sample.serverCount = float64(len(serverCores))
		state.applyUsage(sample)
		claim := Claim{GatewayName: f.nodeName, CoreCount: state.ownCount}
		if claim != sent || claim != defaultClaim && time.Since(claimTime) >= claimInterval {
			sent, claimTime = claim, time.Now()
			f.sendClaim(endpoint, new(claim))
		}
		serverCores, _ = f.claims.listServerCores(time.Now())
		cores, loopCount := partition.listGatewayCores(ordinal, state.ownCount), state.ownCount
		if state.isSharing {
			cores, loopCount = append(cores, serverCores...), f.ProcessorCount-1
		}
		loops.SetClientLoopCount(loopCount)
		if err := f.setCores(cores); err != nil {
			return err
		}
	}
	return nil
}

// sendClaim ignores errors. A node that misses a claim runs on the wrong cores until the next, which costs only speed.
func (f *follower) sendClaim(endpoint rpc.Endpoint, claim *Claim) {
	_ = f.claims.recordClaim(claim, time.Now())
	for _, peer := range f.otherNodes {
		claimCores.Send(endpoint, peer, claimInterval, claim, func(*rpc.Empty, error) {})
	}
}
