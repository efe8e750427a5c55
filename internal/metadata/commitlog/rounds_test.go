package commitlog

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
)

// publishObservedMap adopts a map as a metadata server does.
func (f *protectionFixture) publishObservedMap() {
	next := *f.current
	next.Version++
	f.storeDependency(fmt.Sprint("map-", next.Version))
	f.log.ObserveMap(&next)
	f.current = &next
}

func (f *protectionFixture) setObservedCheckpoint() uint64 {
	manifest := f.storeDependency("manifest-" + strconv.Itoa(len(f.puts)))
	return f.log.SetObservedCheckpoint(Checkpoint{Checkpoint: clustermap.Checkpoint{Epoch: 1, Manifest: manifest}, ReplayStart: 1})
}

// repeatInOwner calls task until the owner's crash, with pauses of up to maxInterval.
func (f *protectionFixture) repeatInOwner(maxInterval time.Duration, task func()) {
	f.owner.Go(func() {
		for {
			f.owner.Sleep(f.DrawDuration(maxInterval/2, maxInterval))
			task()
		}
	})
}

func TestNoAnswerOfABusyLogWaitsForARoutineRound(t *testing.T) {
	t.Parallel()
	for _, hasDependencies := range []bool{false, true} {
		runProtectionFixture(t, 1, 5, func(f *protectionFixture) {
			f.measureCommits(20)
			f.roundDelay = 200 * time.Millisecond
			if hasDependencies {
				f.repeatInOwner(2*time.Second, f.publishObservedMap)
				f.repeatInOwner(time.Second, func() { f.setObservedCheckpoint() })
			}
			roundCount := f.log.GetStatistics().RoundCount
			for endTime := f.Now() + 4*maxUnobservedAge; f.Now() < endTime; {
				startTime := f.Now()
				sequence, err := f.log.Append(0, []byte("decision"), func(error) {})
				require.NoError(t, err)
				require.NoError(t, f.log.WaitForCommit(sequence))
				require.Less(t, f.Now()-startTime, f.roundDelay/4)
			}
			require.GreaterOrEqual(t, f.log.GetStatistics().RoundCount, roundCount+4)
			require.Zero(t, f.log.GetStatistics().UnprotectedCount)
		})
	}
}

func TestCheckpointWhoseEarlyRoundFailsAwaitsAnother(t *testing.T) {
	runWithSlowRounds(t, 1, func(f *protectionFixture) {
		f.isRoundFailing = true
		f.setObservedCheckpoint()
		f.isRoundFailing = false
		f.appendObserved([]byte("after the checkpoint"))
	})
}

func TestRollbackBesideEarlyRoundsIsRefusedOrLosesNoDecision(t *testing.T) {
	t.Parallel()
	restoredCount := 0
	for seed := range uint64(200) {
		runProtectionFixture(t, seed, 3+int(seed%3), func(f *protectionFixture) {
			f.roundDelay = f.DrawSkewedDuration(60 * time.Millisecond)
			f.repeatInOwner(80*time.Millisecond, f.publishObservedMap)
			f.repeatInOwner(50*time.Millisecond, func() { f.setObservedCheckpoint() })
			for range 10 + f.GetRandom().IntN(60) {
				f.appendDecision(func(payload string) { f.acknowledged = append(f.acknowledged, payload) })
				f.Sleep(f.DrawSkewedDuration(10 * time.Millisecond))
			}
			f.owner.Crash()
			f.rollBack()
			count, err := f.sealAndCheck()
			if restoredCount += max(0, count); errors.Is(err, backend.ErrMissing) {
				f.requireNoAcknowledgedGap()
			} else if err != nil {
				require.ErrorIs(t, err, errRefused, "seed=%d", seed)
			}
		})
	}
	require.Greater(t, restoredCount, 50)
}

func TestAnswersWaitThroughFailedRoundsWhileTheLeaseIsRenewed(t *testing.T) {
	t.Parallel()
	runProtectionFixture(t, 1, 3, func(f *protectionFixture) {
		f.isRoundFailing, f.roundErr = true, errRefused
		f.publishMap()
		f.appendObserved([]byte("decision"))
		sequence := f.log.GetOpenSequence()
		f.Sleep(time.Minute)
		require.Empty(t, f.acknowledged)
		require.Greater(t, f.log.GetStatistics().CommittedSequence, sequence+uint64(time.Minute/(2*f.log.options.RenewalInterval)))
		f.isRoundFailing = false
		f.Sleep(2 * roundRetryDelay)
		require.Len(t, f.acknowledged, 1)
		require.Zero(t, f.log.GetStatistics().UnprotectedCount)
	})
}
