package clustermap

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/knownissue"
)

// measureShortestRun omits the runs that the machine has delayed.
func measureShortestRun(runCount int, run func()) time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for range runCount {
		startedAt := time.Now()
		run()
		shortest = min(shortest, time.Since(startedAt))
	}
	return shortest
}

// The controller takes this step before it commits a map. Its duration is compared with one pass over the outcomes, and so depends on no processor's speed.
func TestStepOfClusterTimeTakesFewPassesOverTheOutcomes(t *testing.T) {
	const bucketCount, maxPassCount = 4000, 300
	draft := NewDraft(&Map{NextBucketID: 1})
	for index := range bucketCount {
		name := fmt.Sprintf("bucket-%05d", index)
		draft.recordDeletion(&Bucket{ID: BucketID(bucketCount + 1 + index), Name: name, Deletion: Request{ID: name}})
		draft.CreateBucket(name, 0)
	}
	require.Len(t, draft.Buckets[bucketCount-1].Predecessors, 1)
	matchCount := 0
	passDuration := measureShortestRun(100, func() {
		for index := range draft.Outcomes {
			if draft.Outcomes[index].DeletedBucketName == draft.Buckets[0].Name {
				matchCount++
			}
		}
	})
	require.Equal(t, 100, matchCount)
	var violation error
	if duration := measureShortestRun(3, NewDraft(&draft.Map).UpdateBucketHistories); duration > maxPassCount*passDuration {
		violation = fmt.Errorf("a step took %v, or %d passes, expected at most %d", duration, duration/passDuration, maxPassCount)
	}
	knownissue.Check(t, 1379, violation)
}
