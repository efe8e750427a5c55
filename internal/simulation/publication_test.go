package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/backendmodel"
)

const createdBucket = "created"

// startBucketCreation returns where the result is stored, which is errNoResponse until then.
func (f *rollbackFixture) startBucketCreation() *error {
	gateway, result := f.writer.gateway, errNoResponse
	f.writer.process.Go(func() { result = gateway.ControllerClient.CreateBucket(object.Caller{}, createdBucket) })
	return &result
}

// pauseWithoutTimeouts pauses each of nodes. Their clocks almost stop, as if the pause were short.
func pauseWithoutTimeouts(nodes ...*node) {
	for _, n := range nodes {
		n.process.Pause()
		n.process.SetClockRate(0.01)
	}
}

// The controller waits for its witnesses when it pauses. No clock shows the gateway that its source has missed a rollback (bug 851).
func TestGatewayAdoptsNoMapThatARollbackHasLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		runRollbackFixture(t, seed, 3, func(f *rollbackFixture) {
			lagging := f.reader
			f.reader = f.writer // restartOnSnapshot restarts that one.
			pauseWithoutTimeouts(lagging)
			f.cutLinks([]string{f.owner.name}, f.listAddresses(roleStorage), false)
			snapshot := f.takeBackendSnapshot()
			f.startBucketCreation()
			f.Sleep(50 * time.Millisecond)
			pauseWithoutTimeouts(f.owner)
			f.cutLinks([]string{lagging.name, f.owner.name}, []string{f.successor.name}, false)
			f.restartOnSnapshot(snapshot)
			require.True(t, f.waitForAllShards(f.successor))
			lagging.mayExit = true
			watcher := lagging.gateway.Watcher
			lagging.process.Resume()
			f.Sleep(time.Second)
			require.NoError(t, f.successor.metadata.Watcher.GetMap().CheckIncludes(watcher.GetMap().GetPosition()), "seed=%d", seed)
		})
	}
}

// A backend that keeps the proposal is not refused. Until an election publishes that again, a fresh map lacks the bucket.
func TestChangeIsNotAcknowledgedAfterARollbackOfItsProposalOrPublication(t *testing.T) {
	t.Parallel()
	for _, lostKeyPrefix := range []string{"proposal/", "map/"} {
		runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
			f.cutLinks([]string{f.reader.name}, []string{f.owner.name}, false)
			f.reader.process.Pause()
			var snapshot *backendSnapshot
			f.ledger.SetCallObserver(func(call backendmodel.Call) {
				if snapshot == nil && call.Operation == backendmodel.OperationPut && strings.HasPrefix(call.Key, lostKeyPrefix) {
					snapshot = f.takeBackendSnapshot()
					f.cutLinks([]string{f.owner.name}, f.listAddresses(roleStorage), false)
				}
			})
			result := f.startBucketCreation()
			f.Sleep(50 * time.Millisecond)
			require.ErrorIs(t, *result, errNoResponse)
			pauseWithoutTimeouts(f.owner, f.writer)
			f.restoreBackendSnapshot(snapshot)
			f.Sleep(3 * time.Second)
			for _, n := range []*node{f.owner, f.writer, f.reader} {
				n.process.SetClockRate(1)
				n.process.Resume()
			}
			f.Sleep(5 * time.Second)
			require.ErrorIs(t, f.callGateway(f.reader, recoveryTimeout, func(gateway *role.Gateway) error {
				_, err := gateway.Store.ListEntries(&object.ListInput{Bucket: createdBucket, Limit: 1})
				return err
			}), object.ErrNoSuchBucket, lostKeyPrefix)
			require.Error(t, *result, "the creation was acknowledged without its %s key", lostKeyPrefix)
		})
	}
}
