package gateway_test

import (
	"crypto/md5"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// batchSize is below the window of an idle gate, so that no request waits for admission.
const batchSize = 16

// recordedResult is a sched.Receiver that counts its calls.
type recordedResult[Result any] struct {
	result    Result
	err       error
	callCount int
}

func (r *recordedResult[Result]) HandleResult(result Result, err error) {
	r.result, r.err = result, err
	r.callCount++
}

// startCreates starts a create of each key in one turn. The content of each is its key.
func (f *fixture) startCreates(keys []string) []recordedResult[object.WriteResult] {
	results := make([]recordedResult[object.WriteResult], len(keys))
	for index, key := range keys {
		f.StartPut(newPut(key, key, fmt.Sprint("id-", index), ifAbsent), &results[index])
	}
	return results
}

func listKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint("key-", index))
	}
	return keys
}

func (f *fixture) countCalls() (callCount *int) {
	callCount = new(int)
	f.SetRequestObserver(func(message simulator.Message) {
		if message.Source == f.process {
			*callCount++
		}
	})
	return callCount
}

func TestRequestsOfOneTurnShareOneCallToEachOwner(t *testing.T) {
	runFixture(t, func(f *fixture) {
		keys, callCount := listKeys(batchSize), f.countCalls()
		puts := f.startCreates(keys[:batchSize-4])
		f.Sleep(20 * time.Millisecond)
		require.Equal(t, len(f.servers), *callCount)

		lookups := make([]recordedResult[*object.Object], len(keys))
		for index, key := range keys {
			f.StartLookup(object.LookupInput{Name: getName(key)}, &lookups[index])
		}
		f.Sleep(20 * time.Millisecond)
		require.Equal(t, 2*len(f.servers), *callCount)
		for index, key := range keys {
			if require.Equal(t, 1, lookups[index].callCount); index >= len(puts) {
				require.ErrorIs(t, lookups[index].err, object.ErrNoSuchKey)
				continue
			}
			require.Equal(t, 1, puts[index].callCount)
			require.Equal(t, md5.Sum([]byte(key)), f.requireResult(puts[index].result, puts[index].err).ETag.Digest)
			f.requireVersionContent(key, lookups[index].result, key)
		}
	})
}

func TestCreatesOfOneKeyInOneBatchHaveOneWinner(t *testing.T) {
	runFixture(t, func(f *fixture) {
		results := f.startCreates([]string{"key", "key", "key"})
		f.Sleep(20 * time.Millisecond)
		require.Equal(t, 1, results[0].callCount)
		require.NoError(t, results[0].err)
		require.ErrorIs(t, results[1].err, object.ErrPreconditionFailed)
		require.ErrorIs(t, results[2].err, object.ErrPreconditionFailed)
	})
}

func TestRequestsOfABatchOutlastTheirOwner(t *testing.T) {
	for name, test := range map[string]struct {
		recoverOwner   func(f *fixture, owner *testServer)
		expectsResends bool
	}{
		"late reply": {recoverOwner: func(_ *fixture, owner *testServer) { owner.process.Resume() }},
		"takeover":   {recoverOwner: func(f *fixture, _ *testServer) { f.takeOver("key-0") }, expectsResends: true},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				paused, _ := f.findOwner("key-0")
				paused.process.Pause()
				keys := listKeys(batchSize)
				results := f.startCreates(keys)
				f.Sleep(2 * time.Second)
				heldCount := 0
				for index, key := range keys {
					owner, _ := f.findOwner(key)
					require.Equal(t, owner == paused, results[index].callCount == 0, "only the requests of the paused owner wait")
					heldCount += 1 - results[index].callCount
				}
				require.EqualValues(t, heldCount, f.GetStatistics().HeldRequests)

				test.recoverOwner(f, paused)
				f.Sleep(time.Second)
				for index, key := range keys {
					require.Equal(t, 1, results[index].callCount)
					require.Equal(t, md5.Sum([]byte(key)), f.requireResult(results[index].result, results[index].err).ETag.Digest)
					f.requireContent(key, key)
				}
				require.Equal(t, test.expectsResends, f.GetStatistics().RetryCount > 0)
				require.Zero(t, f.GetStatistics().HeldRequests)
			})
		})
	}
}

func TestRequestsOfAnUnansweredBatchFailAtTheirDeadline(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for _, server := range f.servers {
			server.process.Pause()
		}
		results := f.startCreates(listKeys(batchSize))
		f.Sleep(11 * time.Second)
		require.Zero(t, results[0].callCount)
		for _, duration := range []time.Duration{2 * time.Second, time.Minute} { // The call's own timeout must give no second result.
			f.Sleep(duration)
			for _, result := range results {
				require.Equal(t, 1, result.callCount)
				require.ErrorIs(t, result.err, object.ErrUnavailable)
			}
		}
	})
}
