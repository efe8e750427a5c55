package s3

import (
	"math/bits"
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

// Statistics is a snapshot of a Server's counters.
type Statistics struct {
	OpenConnections  int64
	RequestsInFlight int64
	// RejectedRequests counts the 503 responses that the server's own limits caused.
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

// OperationStatistics describes the requests for one S3 operation. Latency ends when the response's headers are ready.
type OperationStatistics struct {
	Name         string
	StatusCounts map[int]uint64
	// RefusalCount counts the responses that have a RefusalReason, and ServerErrorCount the others with a 5xx status except 501.
	RefusalCount, ServerErrorCount uint64
	// LatencyCounts is not cumulative. Its last element counts latencies above every bound.
	LatencyCounts []uint64
	LatencySum    time.Duration
}

type counters struct {
	rejectedRequests, receivedBytes, sentBytes atomic.Uint64
	refusals                                   flow.RateTable[RefusalKey]
}

type operationCounters struct {
	latencySum       atomic.Int64
	statusCounts     [statusLimit]atomic.Uint64
	latencyCounts    [latencyBoundCount + 1]atomic.Uint64
	refusalCounts    [refusalReasonLimit]atomic.Uint64
	serverErrorCount atomic.Uint64
}

func (c *operationCounters) recordRequest(status int, latency time.Duration) {
	c.statusCounts[status].Add(1)
	c.latencyCounts[min(bits.Len64(uint64(latency/firstLatencyBound)), latencyBoundCount)].Add(1)
	c.latencySum.Add(int64(latency))
}

// GetStatistics returns a snapshot of the counters.
func (s *Server) GetStatistics() Statistics {
	statistics := Statistics{
		OpenConnections:  s.CountConnections(),
		RequestsInFlight: s.requestCount.Load(),
		RejectedRequests: s.counters.rejectedRequests.Load(),
		ReceivedBytes:    s.counters.receivedBytes.Load(),
		SentBytes:        s.counters.sentBytes.Load(),
		RefusalCounts:    map[RefusalReason]uint64{},
		RecentRefusals:   s.counters.refusals.ListRates(time.Since(s.startedAt)),
	}
	for index := range latencyBoundCount {
		statistics.LatencyBounds = append(statistics.LatencyBounds, firstLatencyBound<<index)
	}
	for index := range s.operations {
		name, source := s.operations[index].name, s.operations[index].counters
		entry := OperationStatistics{Name: name, StatusCounts: map[int]uint64{}, LatencySum: time.Duration(source.latencySum.Load())}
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
