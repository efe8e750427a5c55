package collector

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/usage"
	"tenure/internal/platform/sched"
)

// minRetryPause follows a report that got no complete totals, since each write that waits for them requests another.
const minRetryPause = 100 * time.Millisecond

const (
	// maxTotalsAge is the time within which freed space is available. Older totals do not justify a refusal.
	maxTotalsAge = 2 * time.Second
	// version12Deferral is the bucketReply.RemainingDeferral. Later servers defer refusals until they have recent totals.
	version12Deferral = 8 * time.Second
)

// sizeReporter sends the bucket sizes of one metadata server's shards to the bucket planner, and gives the owner the totals for its quotas.
// Between two full reports it sends partial ones, whose cost depends on the writes since the last report and not on the number of buckets.
type sizeReporter struct {
	*environment
	// synchronizedWith is the planner that has answered a full report and all later ones with complete totals, or 0.
	synchronizedWith clustermap.IncarnationID
	// clockOffset is a lower bound on the Runtime.Now of synchronizedWith minus the local one.
	clockOffset time.Duration
	// nextFullReportAt is a value of Runtime.Now.
	nextFullReportAt time.Duration
}

// startSizeReporter returns the signal that requests an early report.
func startSizeReporter(shared *environment) sched.Signal {
	r, runtime := &sizeReporter{environment: shared}, shared.Endpoint.Runtime
	wake := runtime.NewSignal()
	r.Owner.SetQuotaListener(wake.Notify)
	r.Owner.DeferQuotaRefusals(runtime.Now()) // The first sizes may be another server's estimate.
	notifyOnChange(r.Watcher, getPlannerID, wake)
	runtime.Go(func() {
		for r.ctx.Err() == nil {
			timeout := r.options.getBucketInterval()
			if current := r.Watcher.GetMap(); current != nil {
				r.reportSizes(current.GetPlanner())
				timeout = min(timeout, max(0, r.nextFullReportAt-runtime.Now()))
			}
			wake.Wait(timeout)
		}
	})
	return wake
}

func (r *sizeReporter) reportSizes(planner clustermap.IncarnationID) {
	runtime, isReported := r.Endpoint.Runtime, map[clustermap.ShardID]bool{}
	start := runtime.Now()
	report := &sizeReport{Server: r.Name}
	if planner != 0 && planner == r.synchronizedWith {
		report.IsPartial, report.ReadAt = start < r.nextFullReportAt, start+r.clockOffset
	}
	r.Owner.ReadBucketSizes(report.IsPartial, func(shard metadata.ShardStatus, sizes []usage.BucketSize) {
		isReported[shard.ID] = true
		report.Shards, report.ShardSizes = append(report.Shards, reportedShard{ID: shard.ID, Epoch: shard.Epoch}), append(report.ShardSizes, sizes)
	})
	sentAt := runtime.Now()
	pause := r.options.getReportPause(sentAt - start)
	if !report.IsPartial {
		r.nextFullReportAt = start + max(pause, r.options.getBucketInterval())
	}
	r.synchronizedWith = 0
	var totalsAge time.Duration
	r.Owner.ExchangeBucketSizes(isReported, func() ([]usage.BucketSize, bool) {
		reply, err := callPlanner(reportSizes, r.Endpoint, r.Watcher, report, r.options.CallTimeout)
		if err != nil {
			r.Logger.Debug("reporting the sizes of buckets failed", "error", err)
			return nil, false
		}
		if reply.IsComplete {
			r.synchronizedWith, r.clockOffset, totalsAge = planner, reply.RepliedAt-runtime.Now(), reply.Age
		}
		return reply.Sizes, reply.IsComplete
	})
	if r.synchronizedWith == 0 {
		runtime.Sleep(max(pause, minRetryPause))
		return
	}
	r.Owner.DeferQuotaRefusals(sentAt - totalsAge + maxTotalsAge)
	if !report.IsPartial {
		pause = minReportPause // nextFullReportAt limits the rate of full reports.
	}
	runtime.Sleep(pause)
}
