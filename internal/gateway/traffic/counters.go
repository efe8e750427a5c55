// Package traffic counts the requests of all front ends of a gateway, for its metrics and for the cluster's status.
package traffic

import (
	"math/bits"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"tenure/internal/platform/flow"
)

const (
	// Latency bound i is firstLatencyBound << i.
	firstLatencyBound = 250 * time.Microsecond
	latencyBoundCount = 18
	// statusLimit is above every HTTP status.
	statusLimit = 600
)

// RefusalReason is why a working cluster does not execute a request. A failed precondition and a missing key are answers, and have none.
type RefusalReason uint8

// The reasons.
const (
	NotRefused RefusalReason = iota
	RefusalOverload
	RefusalQuota
	RefusalStorageFull
	RefusalWriteRule
	RefusalAccessDenied
	refusalReasonLimit
)

func (r RefusalReason) String() string {
	return [...]string{"", "overload", "quota", "storage_full", "write_rule", "access_denied"}[r]
}

// RefusalKey says whose request was refused, and why. AccessKey is empty for an unauthenticated request. Bucket
// is empty for RefusalAccessDenied, whose requests can name any bucket, so that they cannot grow the table.
type RefusalKey struct {
	Reason            RefusalReason
	AccessKey, Bucket string
}

// Statistics is a snapshot of Counters.
type Statistics struct {
	OpenConnections  int64
	RequestsInFlight int64
	// RejectedRequests counts the refusals that the gateway's own limits caused.
	RejectedRequests uint64
	// ReceivedBytes and SentBytes count object content.
	ReceivedBytes uint64
	SentBytes     uint64
	// LatencyBounds holds the upper bounds of each operation's LatencyCounts.
	LatencyBounds []time.Duration
	// Operations omits those that were never requested.
	Operations []OperationStatistics
	// RefusalCounts has every reason. RecentRefusals covers the last 5 to 10 seconds, and omits RefusalOverload.
	RefusalCounts  map[RefusalReason]uint64
	RecentRefusals []flow.Rate[RefusalKey]
}

// OperationStatistics describes the requests for one operation. Latency ends when the response's headers are ready.
type OperationStatistics struct {
	Name         string
	StatusCounts map[int]uint64
	// RefusalCount counts the responses that have a RefusalReason, and ServerErrorCount the others with a 5xx status except 501.
	RefusalCount, ServerErrorCount uint64
	// LatencyCounts is not cumulative. Its last element counts latencies above every bound.
	LatencyCounts []uint64
	LatencySum    time.Duration
}

// Counters holds the sources of Statistics. Any goroutine may use it, once every operation has been added.
type Counters struct {
	OpenConnections, RequestsInFlight          atomic.Int64
	RejectedRequests, ReceivedBytes, SentBytes atomic.Uint64

	refusals   flow.RateTable[RefusalKey]
	operations []*Operation
	startedAt  time.Time
}

// NewCounters returns Counters without operations.
func NewCounters() *Counters { return &Counters{startedAt: time.Now()} }

// Operation counts the requests for one operation.
type Operation struct {
	counters         *Counters
	name             string
	latencySum       atomic.Int64
	statusCounts     [statusLimit]atomic.Uint64
	latencyCounts    [latencyBoundCount + 1]atomic.Uint64
	refusalCounts    [refusalReasonLimit]atomic.Uint64
	serverErrorCount atomic.Uint64
}

// AddOperation returns the counters of a new operation.
func (c *Counters) AddOperation(name string) *Operation {
	c.operations = append(c.operations, &Operation{counters: c, name: name})
	return c.operations[len(c.operations)-1]
}

// RecordRequest counts an answered request by its HTTP status.
func (o *Operation) RecordRequest(status int, latency time.Duration) {
	o.statusCounts[status].Add(1)
	o.latencyCounts[min(bits.Len64(uint64(latency/firstLatencyBound)), latencyBoundCount)].Add(1)
	o.latencySum.Add(int64(latency))
}

// RecordFailure counts an error response as a refusal, as a server error, or as neither. It does not keep key.Bucket.
func (o *Operation) RecordFailure(status int, key RefusalKey) {
	if key.Reason == NotRefused {
		if status >= http.StatusInternalServerError && status != http.StatusNotImplemented {
			o.serverErrorCount.Add(1)
		}
		return
	}
	if o.refusalCounts[key.Reason].Add(1); key.Reason == RefusalOverload {
		return // The store records these, with their bottleneck.
	}
	if key.Bucket = strings.Clone(key.Bucket); key.Reason == RefusalAccessDenied {
		key.Bucket = ""
	}
	o.counters.refusals.AddEvent(key, time.Since(o.counters.startedAt))
}

// GetStatistics returns a snapshot of the counters.
func (c *Counters) GetStatistics() Statistics {
	statistics := Statistics{
		OpenConnections:  c.OpenConnections.Load(),
		RequestsInFlight: c.RequestsInFlight.Load(),
		RejectedRequests: c.RejectedRequests.Load(),
		ReceivedBytes:    c.ReceivedBytes.Load(),
		SentBytes:        c.SentBytes.Load(),
		RefusalCounts:    map[RefusalReason]uint64{},
		RecentRefusals:   c.refusals.ListRates(time.Since(c.startedAt)),
	}
	for index := range latencyBoundCount {
		statistics.LatencyBounds = append(statistics.LatencyBounds, firstLatencyBound<<index)
	}
	for _, source := range c.operations {
		entry := OperationStatistics{Name: source.name, StatusCounts: map[int]uint64{}, LatencySum: time.Duration(source.latencySum.Load())}
		entry.ServerErrorCount = source.serverErrorCount.Load()
		for reason := RefusalOverload; reason < refusalReasonLimit; reason++ {
			count := source.refusalCounts[reason].Load()
			entry.RefusalCount, statistics.RefusalCounts[reason] = entry.RefusalCount+count, statistics.RefusalCounts[reason]+count
		}
		for status := range statusLimit {
			if count := source.statusCounts[status].Load(); count > 0 {
				entry.StatusCounts[status] = count
			}
		}
		for index := range source.latencyCounts {
			entry.LatencyCounts = append(entry.LatencyCounts, source.latencyCounts[index].Load())
		}
		if len(entry.StatusCounts) > 0 {
			statistics.Operations = append(statistics.Operations, entry)
		}
	}
	return statistics
}
