package history

import (
	"slices"
	"time"
)

// Outage is an interval in which clients kept trying to write a key, or kept
// trying to read it, and none of those attempts got a definite response.
type Outage struct {
	Key      string        `json:"key"`
	Start    time.Duration `json:"start"`
	Duration time.Duration `json:"duration"`
}

// findLongestOutage examines reads and writes separately, so that successful
// reads do not hide failing writes. attempts is in order of Start.
func findLongestOutage(attempts []*Operation, maxRetryDelay time.Duration) Outage {
	var longest Outage
	for _, isWrite := range []bool{false, true} {
		var responseTimes []time.Duration
		var spanStart, spanEnd, spanLimit time.Duration
		isSpanOpen := false
		closeSpan := func() {
			slices.Sort(responseTimes)
			for _, end := range append(responseTimes, spanEnd) {
				if end-spanStart > longest.Duration {
					longest = Outage{Key: attempts[0].Key, Start: spanStart, Duration: end - spanStart}
				}
				spanStart = end
			}
			responseTimes, isSpanOpen = responseTimes[:0], false
		}
		// A span is a maximal interval in which an attempt is in flight or about to be retried.
		for _, attempt := range attempts {
			if attempt.Kind == KindList || attempt.Kind.IsWrite() != isWrite {
				continue
			}
			if isSpanOpen && attempt.Start > spanLimit {
				closeSpan()
			}
			if !isSpanOpen {
				spanStart, spanEnd, spanLimit, isSpanOpen = attempt.Start, attempt.End, attempt.End, true
			}
			spanEnd, spanLimit = max(spanEnd, attempt.End), max(spanLimit, attempt.End)
			if attempt.Outcome == OutcomeUnknown {
				spanLimit = max(spanLimit, attempt.End+maxRetryDelay)
			} else {
				responseTimes = append(responseTimes, attempt.End)
			}
		}
		if isSpanOpen {
			closeSpan()
		}
	}
	return longest
}
