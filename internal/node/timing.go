package node

import (
	"slices"
	"strconv"
	"time"

	"tenure/internal/gateway"
	"tenure/internal/node/telemetry"
	"tenure/internal/platform/latency"
	"tenure/internal/platform/rpc"
)

// timedMethods are the calls for which a client's request can wait.
var timedMethods = []string{
	"storage.append", "storage.append_and_forward", "storage.read",
	"metadata.execute", "metadata.execute_batch", "backend.put", "backend.get", "logwitness.append",
}

var laneNames = [rpc.LaneCount]string{
	rpc.LaneInteractive: "interactive", rpc.LaneData: "data", rpc.LaneBackground: "background",
	rpc.LaneBatched: "batched", rpc.LaneLiveness: "liveness", rpc.LaneCommit: "commit",
}

func (p *process) collectCallTimings(sample *telemetry.Sample) {
	bounds := latency.ListBounds()
	for _, timing := range p.Transport.ListCallTimings() {
		labels := []string{"method", timing.Method, "lane", laneNames[timing.Lane]}
		if slices.Max(timing.Sent.Counts) > 0 {
			sample.AddHistogram("rpc_call_duration_seconds", "Time from a call of the request path to its reply, by method and lane.",
				bounds, timing.Sent.Counts, timing.Sent.Sum, labels...)
		}
		if slices.Max(timing.Handled.Counts) > 0 {
			sample.AddHistogram("rpc_handling_duration_seconds", "Time from the arrival of such a call to its reply.",
				bounds, timing.Handled.Counts, timing.Handled.Sum, labels...)
		}
	}
}

func collectPutTiming(sample *telemetry.Sample, timing gateway.PutTiming) {
	bounds := latency.ListBounds()
	sample.AddHistogram("gateway_put_duration_seconds", "Time that a 16th of the small puts waited for admission, their copies and their owner.",
		bounds, timing.Total.Counts, timing.Total.Sum)
	for stage, sums := range map[string][]time.Duration{"admission": timing.AdmissionSums, "storage": timing.StorageSums, "owner": timing.OwnerSums} {
		for index, sum := range sums {
			bound := "+Inf"
			if index < len(bounds) {
				bound = strconv.FormatFloat(bounds[index].Seconds(), 'g', -1, 64)
			}
			sample.AddCounter("gateway_put_stage_seconds_total", "That time by stage, for the puts in the one bucket that ends at the label bound.",
				sum.Seconds(), "stage", stage, "bound", bound)
		}
	}
}
