package verify

import (
	"fmt"
	"time"

	"tenure/internal/tools/history"
)

// The results of a promise with no violation.
const (
	ResultKept = "kept"
	// ResultPartlyTested means that the run omitted some kinds of write.
	ResultPartlyTested = "partly tested"
	// ResultNotTested means that a store which breaks the promise could have passed.
	ResultNotTested = "not tested"
	// ResultNotProved means that the run failed for another reason.
	ResultNotProved = "not proved"
)

// Verdict is the result for one promise.
type Verdict struct {
	Promise     history.Promise `json:"promise"`
	Description string          `json:"description"`
	// Result is one of the constants, or "VIOLATED" with a count.
	Result string `json:"result"`
	// Omissions lists what the run did not test.
	Omissions []string `json:"omissions,omitempty"`
}

func (r *Report) computeVerdicts() []Verdict {
	verdicts := []Verdict{
		{Promise: history.PromiseDurability, Description: "acknowledged writes have two copies, and survive the loss of their owner"},
		{Promise: history.PromiseTotalOrder, Description: "a key's writes have one order, and conditions are atomic", Omissions: r.UntestedWrites},
		{Promise: history.PromiseFreshReads, Description: "reads and listings see every acknowledged write"},
		{Promise: history.PromiseExactlyOnce, Description: "a retry returns the original outcome"},
		{Promise: history.PromiseAvailability, Description: fmt.Sprintf("outages are bounded; the longest was %v", r.History.LongestOutage.Duration.Round(time.Millisecond))},
	}
	violationCounts := map[history.Promise]int{}
	for _, violation := range r.History.Violations {
		violationCounts[violation.Promise]++
	}
	for index := range verdicts {
		verdict := &verdicts[index]
		verdict.Omissions = append(verdict.Omissions, r.listMissingEvidence(verdict.Promise)...)
		switch {
		case violationCounts[verdict.Promise] > 0:
			verdict.Result, verdict.Omissions = fmt.Sprintf("VIOLATED (%d)", violationCounts[verdict.Promise]), nil
		case len(verdict.Omissions) > 0 && verdict.Promise != history.PromiseTotalOrder:
			verdict.Result = ResultNotTested
		case r.GetError() != nil:
			// The check of a key stops at its first violation, so the other promises are open.
			verdict.Result = ResultNotProved
		case len(verdict.Omissions) > 0:
			verdict.Result = ResultPartlyTested
		default:
			verdict.Result = ResultKept
		}
	}
	return verdicts
}

// listMissingEvidence returns what a test of promise needs and the run lacked.
func (r *Report) listMissingEvidence(promise history.Promise) (missing []string) {
	addIf := func(isMissing bool, description string) {
		if isMissing {
			missing = append(missing, description)
		}
	}
	switch promise {
	case history.PromiseDurability:
		addIf(!r.AreCopiesChecked, "the copies on disk, which only --config can read")
		addIf(r.TakeoverCount == 0, "recovery from the log, since no takeover was observed; with --config, kill a metadata server during the run")
	case history.PromiseExactlyOnce:
		addIf(!r.AreRequestIDsTested, "request IDs")
	case history.PromiseAvailability:
		addIf(r.TakeoverCount == 0 && len(r.Events) == 0, "a fault, since --events lists none during the run, and no takeover was observed")
	default:
	}
	return missing
}
