package commitlog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
)

// appendSlowBatches appends a large decision to each of three batches, whose puts take putDuration. It returns their payloads and answers.
func (f *fixture) appendSlowBatches(putDuration time.Duration) (payloads []string, results []*[]error) {
	isSlow := map[string]bool{}
	f.ownerStore.Intercept = func(call backendtest.Call, execute func() error) error {
		if isSlow[call.Key] {
			f.process.Sleep(putDuration)
		}
		return execute()
	}
	for _, letter := range []string{"a", "b", "c"} {
		payload := strings.Repeat(letter, 2*minSlowBytes)
		isSlow[getBatchKey(f.log.GetOpenSequence())] = true
		payloads, results = append(payloads, payload), append(results, f.appendPayload(payload))
		f.Sleep(10 * time.Millisecond)
	}
	return payloads, results
}

// measureLeaseAge returns the longest time within duration for which the highest listed batch has not changed.
func (f *fixture) measureLeaseAge(duration time.Duration) (longestAge time.Duration) {
	const listInterval = 50 * time.Millisecond
	var age time.Duration
	var previous uint64
	for range duration / listInterval {
		f.Sleep(listInterval)
		highest, err := GetHighestSequence(f.memory, testIncarnation)
		require.NoError(f.t, err)
		if age += listInterval; highest > previous {
			age, previous = 0, highest
		}
		longestAge = max(longestAge, age)
	}
	return longestAge
}

func TestLeaseIsRenewedDuringSlowPutsOfLargeBatches(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		expected, results := f.appendSlowBatches(3 * time.Second)
		require.Less(t, f.measureLeaseAge(2900*time.Millisecond), time.Second)
		require.Empty(t, *results[0])
		require.Less(t, f.measureLeaseAge(4*time.Second), time.Second)
		for _, result := range results {
			require.Equal(t, []error{nil}, *result)
		}
		_, payloads := f.sealAndReplay(f.memory)
		require.Equal(t, expected, payloads)
	})
}

func TestLeaseExpiresIfLargePutsNeverFinish(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.appendSlowBatches(time.Hour)
		require.GreaterOrEqual(t, f.measureLeaseAge(6*time.Second), 2*time.Second)
		_, payloads := f.sealAndReplay(f.memory)
		require.Empty(t, payloads)
	})
}
