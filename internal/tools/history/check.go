package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"tenure/internal/platform/sched"
)

// Promise names what a Violation contradicts.
type Promise string

// The promises, and the two ways in which a check can fail to prove them.
const (
	PromiseDurability   Promise = "P1"
	PromiseTotalOrder   Promise = "P2"
	PromiseFreshReads   Promise = "P3"
	PromiseExactlyOnce  Promise = "P4"
	PromiseAvailability Promise = "P5"
	// InsufficientTraffic means that the history is too small to prove anything.
	InsufficientTraffic Promise = "insufficient traffic"
	// Inconclusive means that the search timed out, or that the workload broke a condition of this package.
	Inconclusive Promise = "inconclusive"
)

// Options holds the limits of a check.
type Options struct {
	// MaxOutage is the bound of P5. 0 disables that check.
	MaxOutage time.Duration
	// MaxRetryDelay is the longest delay between a failed attempt and the next
	// attempt on the same key that still counts as one outage.
	MaxRetryDelay time.Duration
	// Minimum holds the least acceptable value of each count.
	Minimum Counts
	// SearchTimeout limits each Porcupine search.
	SearchTimeout time.Duration
	// Concurrency is the number of keys checked in parallel.
	Concurrency int
}

// GetDefaultOptions returns the limits that the promises state.
func GetDefaultOptions() Options {
	return Options{
		MaxOutage: 10 * time.Second, MaxRetryDelay: time.Second, SearchTimeout: time.Minute,
		Minimum:     Counts{AcknowledgedWrites: 100, RefusedWrites: 10, Reads: 100},
		Concurrency: runtime.GOMAXPROCS(0),
	}
}

// Counts measures how much a history tested.
type Counts struct {
	// AcknowledgedWrites and RefusedWrites count requests, not attempts.
	AcknowledgedWrites int `json:"acknowledged_writes"`
	RefusedWrites      int `json:"refused_writes"`
	// UnknownWrites counts the requests with no definite outcome in any attempt.
	UnknownWrites int `json:"unknown_writes"`
	// ReplayedWrites counts the definite outcomes of a request's second and later attempts.
	ReplayedWrites int `json:"replayed_writes"`
	Reads          int `json:"reads"`
	Listings       int `json:"listings"`
}

// Violation is one reason why a history fails.
type Violation struct {
	Promise     Promise `json:"promise"`
	Key         string  `json:"key,omitempty"`
	Description string  `json:"description"`
	// Evidence holds the relevant attempts in order of Start, up to a limit.
	Evidence []*Operation `json:"evidence,omitempty"`
}

// Error returns the description, and one line for each attempt in Evidence.
func (v Violation) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: key=%q: %s", v.Promise, v.Key, v.Description)
	for _, operation := range v.Evidence {
		text.WriteString("\n    " + operation.String())
	}
	return text.String()
}

// Report is the result of Check.
type Report struct {
	OperationCount int    `json:"operation_count"`
	KeyCount       int    `json:"key_count"`
	Counts         Counts `json:"counts"`
	// LongestOutage is the longest of all keys' outages.
	LongestOutage Outage `json:"longest_outage"`
	// Outages holds the longest outage of each key, longest first.
	Outages []Outage `json:"-"`
	// Violations is in order of key. The history passes only if it is empty.
	Violations []Violation `json:"violations"`
}

// GetError returns nil if the history passed, or else the first few violations.
func (r *Report) GetError() error {
	const shownCount = 5
	var errs []error
	for _, violation := range r.Violations[:min(len(r.Violations), shownCount)] {
		errs = append(errs, violation)
	}
	if len(r.Violations) > shownCount {
		errs = append(errs, fmt.Errorf("and %d more violations", len(r.Violations)-shownCount))
	}
	return errors.Join(errs...)
}

// keyHistory holds one key's attempts, and the results of checking them.
type keyHistory struct {
	key        string
	attempts   []*Operation
	counts     Counts
	outage     Outage
	violations []Violation
}

func (k *keyHistory) addViolation(promise Promise, description string, evidence ...*Operation) {
	k.violations = append(k.violations, Violation{Promise: promise, Key: k.key, Description: description, Evidence: evidence})
}

// Check verifies operations, which may be in any order.
func Check(operations []Operation, options Options) *Report {
	report := &Report{OperationCount: len(operations)}
	keys := groupByKey(operations, report)
	report.KeyCount = len(keys)
	_ = sched.RunParallel(sched.NewSystem(), len(keys), options.Concurrency, func(index int) error {
		keys[index].check(options)
		return nil
	})
	for _, key := range keys {
		report.Violations = append(report.Violations, key.violations...)
		report.Counts.AcknowledgedWrites += key.counts.AcknowledgedWrites
		report.Counts.RefusedWrites += key.counts.RefusedWrites
		report.Counts.UnknownWrites += key.counts.UnknownWrites
		report.Counts.ReplayedWrites += key.counts.ReplayedWrites
		report.Counts.Reads += key.counts.Reads
		if key.outage.Duration > 0 {
			report.Outages = append(report.Outages, key.outage)
		}
	}
	slices.SortStableFunc(report.Outages, func(left, right Outage) int { return cmp.Compare(right.Duration, left.Duration) })
	if len(report.Outages) > 0 {
		report.LongestOutage = report.Outages[0]
	}
	if actual, minimum := report.Counts, options.Minimum; actual.AcknowledgedWrites < minimum.AcknowledgedWrites ||
		actual.RefusedWrites < minimum.RefusedWrites || actual.UnknownWrites < minimum.UnknownWrites ||
		actual.ReplayedWrites < minimum.ReplayedWrites || actual.Reads < minimum.Reads || actual.Listings < minimum.Listings {
		report.Violations = append(report.Violations, Violation{
			Promise: InsufficientTraffic, Description: fmt.Sprintf("counts %+v are below the minimum %+v", actual, minimum),
		})
	}
	return report
}

func (k *keyHistory) check(options Options) {
	slices.SortStableFunc(k.attempts, func(left, right *Operation) int { return cmp.Compare(left.Start, right.Start) })
	k.outage = findLongestOutage(k.attempts, options.MaxRetryDelay)
	if options.MaxOutage > 0 && k.outage.Duration > options.MaxOutage {
		k.addViolation(PromiseAvailability, fmt.Sprintf("no definite response for %v from %v; the limit is %v",
			k.outage.Duration, k.outage.Start, options.MaxOutage))
	}
	k.checkSizes()
	if events, isValid := k.buildEvents(k.mergeRetries()); isValid {
		k.checkLinearizability(events, options.SearchTimeout)
	}
}

// checkSizes requires one size for each ETag. Clients that synchronize files rely on the sizes in listings.
func (k *keyHistory) checkSizes() {
	firstByETag := map[string]*Operation{}
	for _, attempt := range k.attempts {
		if attempt.Outcome != OutcomeSuccess || attempt.Size == nil {
			continue
		}
		if first := firstByETag[attempt.ETag]; first == nil {
			firstByETag[attempt.ETag] = attempt
		} else if *first.Size != *attempt.Size {
			k.addViolation(PromiseFreshReads, "one version has two sizes", first, attempt)
			return
		}
	}
}

// groupByKey returns the keys in ascending order. It turns a listing into one
// read of every key under its prefix.
func groupByKey(operations []Operation, report *Report) []*keyHistory {
	byKey := map[string]*keyHistory{}
	getHistory := func(key string) *keyHistory {
		if byKey[key] == nil {
			byKey[key] = &keyHistory{key: key}
		}
		return byKey[key]
	}
	var listings []*Operation
	for index := range operations {
		switch operation := &operations[index]; {
		case operation.Kind != KindList:
			key := getHistory(operation.Key)
			key.attempts = append(key.attempts, operation)
		case operation.Outcome == OutcomeSuccess:
			listings = append(listings, operation)
			for _, entry := range operation.Entries {
				getHistory(entry.Key)
			}
		}
	}
	keys := slices.SortedFunc(maps.Values(byKey), func(left, right *keyHistory) int { return cmp.Compare(left.key, right.key) })
	report.Counts.Listings = len(listings)
	for _, listing := range listings {
		if !expandListing(listing, keys) {
			report.Violations = append(report.Violations, Violation{
				Promise: PromiseFreshReads, Key: listing.Key, Evidence: []*Operation{listing},
				Description: "a listing is out of order, repeats a key or has a key outside its prefix",
			})
		}
	}
	return keys
}

// expandListing reports whether listing's entries are strictly ascending and under its prefix.
func expandListing(listing *Operation, keys []*keyHistory) bool {
	first, _ := slices.BinarySearchFunc(keys, listing.Key, func(key *keyHistory, prefix string) int { return cmp.Compare(key.key, prefix) })
	entries := listing.Entries
	for _, key := range keys[first:] {
		if !strings.HasPrefix(key.key, listing.Key) {
			break
		}
		read := &Operation{Client: listing.Client, Kind: KindList, Key: key.key, Start: listing.Start, End: listing.End, Outcome: OutcomeNotFound}
		if len(entries) > 0 && entries[0].Key == key.key {
			read.Outcome, read.ETag, read.Size, entries = OutcomeSuccess, entries[0].ETag, entries[0].Size, entries[1:]
		}
		key.attempts = append(key.attempts, read)
	}
	return len(entries) == 0
}

// request is all attempts with one request ID.
type request struct {
	start time.Duration
	// attempt has the earliest definite outcome, or is the first if none has one.
	attempt *Operation
}

// mergeRetries checks that each request has one outcome (P4), and drops the reads with none.
func (k *keyHistory) mergeRetries() []request {
	requests := make([]request, 0, len(k.attempts))
	indexByID := map[string]int{}
	for _, attempt := range k.attempts {
		index, isRetry := indexByID[attempt.RequestID]
		if !isRetry {
			if attempt.Kind.IsWrite() && attempt.RequestID != "" {
				indexByID[attempt.RequestID] = len(requests)
			}
			if attempt.Kind.IsWrite() || attempt.Outcome != OutcomeUnknown {
				requests = append(requests, request{start: attempt.Start, attempt: attempt})
			}
			continue
		}
		if attempt.Outcome == OutcomeUnknown {
			continue
		}
		k.counts.ReplayedWrites++
		previous := requests[index].attempt
		if previous.Outcome != OutcomeUnknown && (previous.Outcome != attempt.Outcome || previous.ETag != attempt.ETag) {
			k.addViolation(PromiseExactlyOnce, "two attempts with one request ID had different outcomes", previous, attempt)
		} else if previous.Outcome == OutcomeUnknown || attempt.End < previous.End {
			requests[index].attempt = attempt
		}
	}
	for _, request := range requests {
		k.counts.addRequest(request.attempt)
	}
	return requests
}

func (c *Counts) addRequest(attempt *Operation) {
	switch {
	case attempt.Kind == KindList:
	case !attempt.Kind.IsWrite():
		c.Reads++
	case attempt.Outcome == OutcomeSuccess:
		c.AcknowledgedWrites++
	case attempt.Outcome == OutcomeUnknown:
		c.UnknownWrites++
	default:
		c.RefusedWrites++
	}
}
