package metadata

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/metadata/metadatarpc"
)

// prepareIndexReads returns lookups that each need a backend read.
func (f *fixture) prepareIndexReads(keyCount int) (lookups []*metadatarpc.Request) {
	var creates []*metadatarpc.Request
	for index := range keyCount {
		creates, lookups = append(creates, f.newCreate(strconv.Itoa(index))), append(lookups, newLookup(strconv.Itoa(index)))
	}
	f.requireBatchStatuses(creates, slices.Repeat([]metadatarpc.Status{metadatarpc.StatusOK}, keyCount)...)
	f.Sleep(3 * time.Second)
	return lookups
}

func TestQueuedIndexReadsAreLimitedAndNotDeferred(t *testing.T) {
	const keyCount, readDelay = 4 * maxReaderCount, maxBlockedTime * 2 / 3
	runFixture(t, func(*Options) {}, func(f *fixture) {
		lookups := f.prepareIndexReads(keyCount)
		readCount, runningCount, maxRunningCount := 0, 0, 0
		f.store.Intercept = func(call backendtest.Call, execute func() error) error {
			if call.Method == "get" && call.Partition.Class == backend.ClassIndex {
				readCount, runningCount, maxRunningCount = readCount+1, runningCount+1, max(maxRunningCount, runningCount+1)
				f.Sleep(readDelay)
				runningCount--
			}
			return execute()
		}
		startTime := f.client.Now()
		f.requireBatchStatuses(lookups, slices.Repeat([]metadatarpc.Status{metadatarpc.StatusOK}, keyCount)...)
		require.Greater(t, f.client.Now()-startTime, maxBlockedTime)
		require.GreaterOrEqual(t, readCount, keyCount)
		require.LessOrEqual(t, maxRunningCount, 2*maxReaderCount)
	})
}

func TestStalledIndexReadsDoNotHoldTheQueue(t *testing.T) {
	const stalledCount = 4*maxReaderCount - 1
	runFixture(t, func(*Options) {}, func(f *fixture) {
		lookups, readCount := f.prepareIndexReads(stalledCount+1), 0
		held := f.holdCalls(func(call backendtest.Call) bool {
			if call.Method != "get" || call.Partition.Class != backend.ClassIndex {
				return false
			}
			readCount++
			return readCount <= stalledCount
		})
		startTime := f.client.Now()
		statuses, err := f.callBatch(&metadatarpc.Batch{Requests: lookups})
		require.NoError(t, err)
		require.ElementsMatch(t, append(slices.Repeat([]metadatarpc.Status{metadatarpc.StatusDeferred}, stalledCount), metadatarpc.StatusOK), statuses)
		require.Less(t, f.client.Now()-startTime, 4*maxBlockedTime)
		held.isReleased = true
		f.Sleep(time.Second)
		f.requireFreeQueueBudget()
	})
}
