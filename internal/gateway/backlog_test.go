package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/sched"
)

// sendBacklog sends requestCount concurrent lookups of "key", each with timeout, and returns the number of resends.
func (f *fixture) sendBacklog(requestCount int, timeout time.Duration) (resendCount uint64, err error) {
	router := metadataclient.NewRouter(f.process.GetEndpoint(), f.watcher)
	shard, deadline := f.watcher.GetMap().GetShardID(1, "key"), f.process.Now()+timeout
	err = sched.RunParallel(f.process, requestCount, requestCount, func(int) error {
		_, err := router.Call(shard, &metadatarpc.Request{Bucket: 1, Key: "key", Lookup: &metadatarpc.Lookup{}}, deadline)
		return err
	})
	_, resendCount = router.GetCounts()
	return resendCount, err
}

func TestBacklogResendsAtABoundedRate(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const requestCount = 1000
		owner, _ := f.findOwner("key")
		owner.process.Crash()
		f.Go(func() {
			f.Sleep(900 * time.Millisecond)
			f.takeOver("key")
		})
		resendCount, err := f.sendBacklog(requestCount, 3*time.Second)
		require.NoError(t, err)
		require.Less(t, resendCount, uint64(6*requestCount))
	})
}

func TestPausedOwnerGetsNoCopyOfARequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		owner, other := f.findOwner("key")
		owner.process.Pause()
		f.Schedule(1500*time.Millisecond, owner.process.Resume)
		resendCount, err := f.sendBacklog(1000, 10*time.Second)
		require.NoError(t, err)
		require.Zero(t, resendCount)
		require.Zero(t, other.process.GetRelayedCount())
	})
}

func TestSlowOwnerGetsOneResendAndItsLateReplyIsTheAnswer(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]uint64{4 * time.Second: 0, 5800 * time.Millisecond: 1} {
		runFixture(t, func(f *fixture) {
			owner, _ := f.findOwner("key")
			start := f.Simulator.Now()
			owner.store.Intercept = func(_ backendtest.Call, execute func() error) error {
				owner.process.Sleep(max(0, start+delay-f.Simulator.Now()))
				return execute()
			}
			resendCount, err := f.sendBacklog(1, 10*time.Second)
			require.NoError(t, err)
			require.Equal(t, expectedCount, resendCount)
			require.InDelta(t, delay, f.Simulator.Now()-start, float64(100*time.Millisecond))
		})
	}
}

func TestShardThatIsNotServedGetsFewResends(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const requestCount = 1000
		move := f.releaseShard("key")
		f.Schedule(5*time.Second, func() { f.Go(func() { f.publishMap(move) }) })
		resendCount, err := f.sendBacklog(requestCount, 6*time.Second)
		require.NoError(t, err)
		require.Less(t, resendCount, uint64(4*requestCount))
	})
}
