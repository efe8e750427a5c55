package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/knownissue"
	"tenure/internal/simulation/simulator"
)

const predecessorCount = 200

func (f *fixture) recreateBucketOften() {
	for index := range predecessorCount {
		f.removeBucket(fmt.Sprint("deletion-", index))
		f.addBucket()
	}
}

func TestWriteToARecreatedBucketMakesFewCalls(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.recreateBucketOften()
		callCount := 0
		f.SetRequestObserver(func(message simulator.Message) {
			if message.Source == f.process {
				callCount++
			}
		})
		f.requirePut(newPut("key", "A", "id", unconditional))
		require.Less(t, callCount, 10)
	})
}

func TestWriteToARecreatedBucketMakesFewLookups(t *testing.T) {
	var violation error
	runFixture(t, func(f *fixture) {
		f.recreateBucketOften()
		f.requirePut(newPut("key", "A", "id", unconditional))
		lookupCount := uint64(0)
		for _, server := range f.servers {
			lookupCount += server.GetRequestCount()
		}
		if lookupCount >= predecessorCount {
			violation = fmt.Errorf("one write made %d lookups after %d deletions of its bucket", lookupCount, predecessorCount)
		}
	})
	knownissue.Check(t, 115, violation)
}

// There are enough predecessors for several batches at each owner. Each holds the outcome of one delete of the key.
func TestRetryFindsItsOutcomeInAnyOfManyPredecessors(t *testing.T) {
	const deletionCount = 3 * metadatarpc.MaxQueryBucketCount
	runFixture(t, func(f *fixture) {
		sendDelete := func(index int) error {
			return f.DeleteObject(newWrite("key", fmt.Sprint("delete-", index), unconditional))
		}
		for index := range deletionCount {
			require.NoError(t, sendDelete(index))
			f.removeBucket(fmt.Sprint("deletion-", index))
			f.addBucket()
		}
		f.requirePut(newPut("key", "current", "", unconditional))
		for index := range deletionCount {
			if index == deletionCount/2 { // One owner's batches then reach a server that has replayed its log.
				f.takeOver("key")
			}
			require.NoError(t, sendDelete(index))
			f.requireContent("key", "current")
		}
	})
}

func TestQueriesOfPredecessorsCountTowardTheSendersShare(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.recreateBucketOften()
		f.editDraft(func(draft *clustermap.Draft) { draft.CreateBucket("other", 0) })
		for _, server := range f.servers {
			f.DegradeLinks(simulator.Degradation{Destination: server.process.GetName(), MessageCost: 5 * time.Millisecond, CountRequests: metadatarpc.CountRequests})
		}
		const duration = 5 * time.Second
		endTime, counts := f.Now()+duration, map[string]int{}
		f.sendConcurrently(400, func(index int) error {
			for sequence := 0; f.Now() < endTime; sequence++ {
				put := newPut(fmt.Sprint(index, "-", sequence), "A", "id", unconditional)
				put.Bucket = []string{bucketName, "other"}[index%2]
				if put.AccessKeyID = put.Bucket; getError(f.PutObject(put)) == nil {
					counts[put.Bucket]++
				}
				f.Sleep(time.Millisecond)
			}
			return nil
		})
		require.Greater(t, counts["other"], counts[bucketName]*predecessorCount/8, "%v", counts)
	})
}
