package commitlog

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowRoundDelay makes each round outlast the puts and copies of several batches.
const slowRoundDelay = time.Second

// appendObserved appends payload, and requires at its answer that a round has followed its put.
func (f *protectionFixture) appendObserved(payload []byte) {
	_, err := f.log.Append(0, payload, func(err error) {
		require.NoError(f.t, err)
		isObserved := slices.ContainsFunc(f.puts[:f.recordedCount], func(put storedValue) bool { return bytes.Contains(put.value, payload) })
		require.True(f.t, isObserved, "the answer precedes the round of a batch that has no copy")
		f.acknowledged = append(f.acknowledged, string(payload))
	})
	require.NoError(f.t, err)
}

// runWithSlowRounds calls test on a log that copies its batches, and then requires answerCount answers.
func runWithSlowRounds(t *testing.T, answerCount int, test func(*protectionFixture)) {
	t.Parallel()
	for seed := range uint64(10) {
		runProtectionFixture(t, seed, 3, func(f *protectionFixture) {
			f.measureCommits(10)
			f.roundDelay = slowRoundDelay
			test(f)
			f.Sleep(3 * slowRoundDelay)
			require.Len(t, f.acknowledged, answerCount, "seed=%d", seed)
		})
	}
}

// A seal restores no copy after a gap, so a copy protects nothing while an earlier batch can still be lost.
func TestCopyProtectsNoAnswerBeforeTheRoundOfAnEarlierBatch(t *testing.T) {
	runWithSlowRounds(t, 2, func(f *protectionFixture) {
		f.appendObserved(bytes.Repeat([]byte("x"), witnessOptions.GetMaxBatchBytes()+1))
		f.Sleep(slowRoundDelay / 10)
		f.appendDecision(func(payload string) { f.acknowledged = append(f.acknowledged, payload) })
		f.Sleep(slowRoundDelay / 10)
		require.Empty(t, f.acknowledged)
		require.True(t, slices.ContainsFunc(f.log.pending, func(b *pendingBatch) bool { return b.copyState == copySynced }), "the second batch has no copy")
	})
}

func TestBatchesOfAnUnobservedMapEachAwaitARoundThatFollowsTheirPut(t *testing.T) {
	runWithSlowRounds(t, 2, func(f *protectionFixture) {
		f.publishMap()
		f.appendObserved([]byte("before the round"))
		f.Sleep(slowRoundDelay / 10)
		f.appendObserved([]byte("during the round"))
	})
}

func TestBatchOfAnUnobservedIndexAwaitsARound(t *testing.T) {
	runWithSlowRounds(t, 1, func(f *protectionFixture) {
		f.setCheckpoint()
		f.appendObserved([]byte("after the checkpoint"))
	})
}
