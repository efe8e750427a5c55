package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestBacklogRelaysFewRequestsAtOnce(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const requestCount = 1000
		owner, other := f.findOwner("key")
		owner.process.Pause()
		f.Go(func() {
			f.Sleep(1500 * time.Millisecond)
			owner.process.Resume()
		})
		_, err := f.sendBacklog(requestCount, 10*time.Second)
		require.NoError(t, err)
		require.Positive(t, other.GetStatistics().RelayedCount)
		require.Less(t, int(other.GetStatistics().RelayedCount), requestCount/4)
	})
}
