package commitlog

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/simulation/simulator"
)

const testIncarnation clustermap.IncarnationID = 7

type fixture struct {
	*simulator.Simulator
	t       *testing.T
	process *simulator.Process
	memory  *backendtest.Memory
	// ownerStore is the owner's view of memory.
	ownerStore *backendtest.Interceptor
	log        *Log
}

// runFixture starts a log that has a committed checkpoint of shard 0.
func runFixture(t *testing.T, seed uint64, test func(*fixture)) {
	t.Helper()
	require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		f := &fixture{Simulator: s, t: t, process: s.StartProcess("owner"), memory: backendtest.NewMemory()}
		f.ownerStore = &backendtest.Interceptor{Backend: f.memory}
		f.log = Start(t.Context(), f.process, f.ownerStore, testIncarnation, GetDefaultOptions(), slog.New(slog.DiscardHandler))
		require.NoError(t, f.commitCheckpoint("first"))
		test(f)
	}))
}

func (f *fixture) commitCheckpoint(manifest string) error {
	return f.log.WaitForCommit(f.log.SetCheckpoint(Checkpoint{clustermap.Checkpoint{Epoch: 1, Manifest: manifest}, f.log.GetOpenSequence(), nil}))
}

// appendPayload returns a list that receives the answer to the decision.
func (f *fixture) appendPayload(payload string) *[]error {
	results := new([]error)
	_, err := f.log.Append(0, []byte(payload), func(err error) { *results = append(*results, err) })
	require.NoError(f.t, err)
	return results
}

func (f *fixture) sealAndReplay(store backend.Backend) (manifest string, payloads []string) {
	sealed, err := Seal(f.process, store, nil, testIncarnation)
	require.NoError(f.t, err)
	states, err := ReadSealedLog(f.process, store, testIncarnation, sealed.End, []clustermap.ShardID{0})
	require.NoError(f.t, err)
	for _, segment := range states[0].Segments {
		for _, payload := range segment.Payloads {
			payloads = append(payloads, string(payload))
		}
	}
	return states[0].Manifest, payloads
}

func TestPutThatLandsAfterSealIsNotAcknowledged(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		acknowledged := f.appendPayload("early")
		f.Sleep(10 * time.Millisecond)
		f.ownerStore.Intercept = func(call backendtest.Call, execute func() error) error {
			if call.Method == "put" {
				f.process.Sleep(time.Second)
			}
			return execute()
		}
		late := f.appendPayload("late")
		f.Sleep(10 * time.Millisecond)
		_, payloads := f.sealAndReplay(f.memory)
		f.Sleep(2 * time.Second)
		require.Equal(t, []string{"early"}, payloads)
		require.Equal(t, []error{nil}, *acknowledged)
		require.Equal(t, []error{ErrFenced}, *late)
		require.Error(t, f.log.GetContext().Err())
	})
}

func TestReadNeedsFenceGetThatStartedAfterIt(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.ownerStore.Intercept = func(_ backendtest.Call, execute func() error) error {
			defer f.process.Sleep(time.Second)
			return execute()
		}
		var earlyResults []error
		f.log.Confirm(0, func(err error) { earlyResults = append(earlyResults, err) })
		f.Sleep(10 * time.Millisecond)
		f.sealAndReplay(f.memory)
		require.ErrorIs(t, f.log.WaitForCommit(0), ErrFenced)
		require.Equal(t, []error{nil}, earlyResults)
	})
}

func TestBatchWaitsForEarlierBatches(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		slowKey := getBatchKey(f.log.GetOpenSequence())
		f.ownerStore.Intercept = func(call backendtest.Call, execute func() error) error {
			if call.Key == slowKey {
				f.process.Sleep(time.Second)
			}
			return execute()
		}
		f.appendPayload("slow")
		f.Sleep(10 * time.Millisecond)
		second := f.appendPayload("fast")
		f.Sleep(500 * time.Millisecond)
		require.Empty(t, *second)
		f.Sleep(time.Second)
		require.Equal(t, []error{nil}, *second)
	})
}

func TestSealPutsWalkedBatchesAgain(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		tailKey := getBatchKey(f.log.GetOpenSequence())
		f.appendPayload("tail")
		f.Sleep(10 * time.Millisecond)
		var putKeys []string
		f.sealAndReplay(&backendtest.Interceptor{Backend: f.memory, Intercept: func(call backendtest.Call, execute func() error) error {
			if call.Method == "put" {
				putKeys = append(putKeys, call.Key)
			}
			return execute()
		}})
		require.Equal(t, []string{fenceKey, tailKey}, putKeys)
	})
}

func TestTruncationKeepsWhatReplayNeeds(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.appendPayload("covered")
		f.Sleep(5 * time.Second)
		replayStart := f.log.GetOpenSequence()
		require.NoError(t, f.commitCheckpoint("second"))
		f.appendPayload("uncovered")
		f.Sleep(5 * time.Second)
		keys, err := backend.ListAll(f.memory, getPartition(testIncarnation), batchPrefix, "")
		require.NoError(t, err)
		require.Equal(t, getBatchKey(replayStart), keys[len(keys)-1])

		manifest, payloads := f.sealAndReplay(f.memory)
		require.Equal(t, "second", manifest)
		require.Equal(t, []string{"uncovered"}, payloads)

		f.Sleep(time.Second)
		require.NoError(t, RetireLog(f.memory, testIncarnation))
		require.Equal(t, 3, f.memory.GetKeyCount(), "only the fence and the records of the log's start and retirement remain")
	})
}

func TestSweepDeletesOnlyTruncatedBatches(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		partition := getPartition(testIncarnation)
		firstBatch, err := backend.GetReferenced(f.memory, partition, getBatchKey(1), false)
		require.NoError(t, err)
		f.Sleep(time.Second)
		replayStart := f.log.GetOpenSequence()
		f.appendPayload("uncovered")
		require.NoError(t, f.commitCheckpoint("second"))
		f.Sleep(5 * time.Second)
		require.NoError(t, f.memory.Put(partition, getBatchKey(1), firstBatch))
		f.Sleep(2 * sweepInterval)
		keys, err := backend.ListAll(f.memory, partition, batchPrefix, "")
		require.NoError(t, err)
		require.Equal(t, getBatchKey(replayStart), keys[len(keys)-1])
		_, payloads := f.sealAndReplay(f.memory)
		require.Equal(t, []string{"uncovered"}, payloads)
	})
}

func TestRetiredLogCollectorEmptiesEveryRetiredLogAndNoOther(t *testing.T) {
	const pageCount = 3
	runFixture(t, 1, func(f *fixture) {
		f.appendPayload("sealed but not retired")
		f.Sleep(time.Second)
		f.sealAndReplay(f.memory)
		retired := make([]clustermap.IncarnationID, pageCount*retiredLogPageSize)
		for index := range retired {
			retired[index] = clustermap.IncarnationID(f.process.Random())
			_, err := Seal(f.process, f.memory, nil, retired[index])
			require.NoError(t, err)
			require.NoError(t, RetireLog(f.memory, retired[index]))
		}
		keyCount, logCollector := f.memory.GetKeyCount(), NewRetiredLogCollector(f.process, f.memory)
		for range 2 {
			for _, incarnation := range retired {
				require.NoError(t, f.memory.Put(getPartition(incarnation), getBatchKey(1), nil))
			}
			for range pageCount + 1 {
				require.NoError(t, logCollector.CollectNextPage())
			}
			require.Equal(t, keyCount, f.memory.GetKeyCount())
		}
	})
}

func TestMissingBatchIsAnError(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		lostKey := getBatchKey(f.log.GetOpenSequence())
		f.appendPayload("lost")
		f.Sleep(time.Second)
		sealed, err := Seal(f.process, f.memory, nil, testIncarnation)
		require.NoError(t, err)
		require.NoError(t, f.memory.Delete(getPartition(testIncarnation), lostKey))
		_, err = ReadSealedLog(f.process, f.memory, testIncarnation, sealed.End, []clustermap.ShardID{0})
		require.ErrorIs(t, err, backend.ErrMissing)
	})
}

func TestSealAtAnyMomentKeepsAcknowledgedDecisions(t *testing.T) {
	for seed := range uint64(200) {
		runFixture(t, seed, func(f *fixture) {
			delayCall := func(_ backendtest.Call, execute func() error) error {
				f.process.Sleep(f.DrawSkewedDuration(20 * time.Millisecond))
				defer f.process.Sleep(f.DrawSkewedDuration(20 * time.Millisecond))
				return execute()
			}
			f.ownerStore.Intercept = delayCall
			var acknowledged []string
			f.Go(func() {
				for number := 0; f.log.GetContext().Err() == nil; number++ {
					payload := fmt.Sprint(number)
					_, _ = f.log.Append(0, []byte(payload), func(err error) {
						if err == nil {
							acknowledged = append(acknowledged, payload)
						}
					})
					f.Sleep(time.Millisecond)
				}
			})
			f.Sleep(f.DrawDuration(100*time.Millisecond, 200*time.Millisecond))
			_, payloads := f.sealAndReplay(&backendtest.Interceptor{Backend: f.memory, Intercept: delayCall})
			f.Sleep(time.Second)
			require.NotEmpty(t, acknowledged, "seed %d", seed)
			require.GreaterOrEqual(t, len(payloads), len(acknowledged), "seed %d", seed)
			require.Equal(t, acknowledged, payloads[:len(acknowledged)], "seed %d", seed)
		})
	}
}

func FuzzDecodeBatch(f *testing.F) {
	valid := encodeBatch(&header{Sequence: 1, TableSequence: 1, Table: []Checkpoint{{ReplayStart: 1}}}, appendRecord(nil, 3, []byte("payload")))
	payload, err := envelope.Unwrap(formatVersion, valid)
	require.NoError(f, err)
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decodeBatch(1, envelope.Wrap(formatVersion, payload)); err == nil {
			require.EqualValues(t, 1, decoded.Sequence)
		}
	})
}
