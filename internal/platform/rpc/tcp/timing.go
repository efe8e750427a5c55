package tcp

import (
	"slices"

	"tenure/internal/platform/latency"
	"tenure/internal/platform/rpc"
)

// CallTiming describes the answered calls of one method on one lane. The difference between the callers'
// Sent and the receivers' Handled is the time in send queues, in the network, and before the turns of two event loops.
type CallTiming struct {
	Method string
	Lane   rpc.Lane
	// Sent runs from Send to the reply, and Handled from the arrival of a request to Respond.
	Sent, Handled latency.Snapshot
}

type callHistograms struct{ sent, handled latency.Histogram }

// timingTable is constant apart from its counts. It has an element of ids and of histograms for each of Options.TimedMethods.
type timingTable struct {
	ids        []rpc.MethodID
	histograms [][rpc.LaneCount]callHistograms
}

func newTimingTable(methods []string) timingTable {
	table := timingTable{histograms: make([][rpc.LaneCount]callHistograms, len(methods))}
	for _, method := range methods {
		table.ids = append(table.ids, rpc.ComputeMethodID(method))
	}
	return table
}

// findHistograms returns nil unless method is timed.
func (t *timingTable) findHistograms(method rpc.MethodID, lane rpc.Lane) *callHistograms {
	if index := slices.Index(t.ids, method); index >= 0 && lane < rpc.LaneCount {
		return &t.histograms[index][lane]
	}
	return nil
}

// ListCallTimings returns an element for each of Options.TimedMethods and each lane.
func (t *Transport) ListCallTimings() (timings []CallTiming) {
	for index, method := range t.options.TimedMethods {
		for lane := range rpc.LaneCount {
			histograms := &t.timings.histograms[index][lane]
			timings = append(timings, CallTiming{Method: method, Lane: lane, Sent: histograms.sent.GetSnapshot(), Handled: histograms.handled.GetSnapshot()})
		}
	}
	return timings
}
