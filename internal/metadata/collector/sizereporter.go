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
	// After a full count that took longer than maxInlineCountDuration, the next has its own goroutine, so that it delays no partial report.
	maxInlineCountDuration = 10 * time.Millisecond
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
	// count is set from the start of a full count until its report.
	count *sizeCount
	// countDuration is that of the last full count.
	countDuration time.Duration
	sent          sentSizes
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
				if r.runRound(current.GetPlanner(), wake); r.count == nil {
					timeout = min(timeout, max(0, r.nextFullReportAt-runtime.Now()))
				}
			}
			wake.Wait(timeout)
		}
	})
	return wake
}

func (r *sizeReporter) isSynchronized(planner clustermap.IncarnationID) bool {
	return planner != 0 && planner == r.synchronizedWith
}

// runRound starts a full count if one is due. It then sends that count if it has finished, and otherwise a partial report.
func (r *sizeReporter) runRound(planner clustermap.IncarnationID, wake sched.Signal) {
	runtime, isSynchronized := r.Endpoint.Runtime, r.isSynchronized(planner)
	if r.count == nil && (!isSynchronized || runtime.Now() >= r.nextFullReportAt) {
		count := &sizeCount{startedAt: runtime.Now()}
		if r.count = count; r.countDuration <= maxInlineCountDuration {
			count.readSizes(r.environment)
		} else {
			runtime.Go(func() {
				count.readSizes(r.environment)
				wake.Notify()
			})
		}
	}
	if isSynchronized || r.count.hasFinished() {
		r.reportSizes(planner)
	}
}

// readReport returns the changes since the last report, which it adds to the full count if that has finished, and the pause that the reading asks for.
func (r *sizeReporter) readReport() (report *sizeReport, pause time.Duration) {
	start, count, isFull := r.Endpoint.Runtime.Now(), r.count, r.count.hasFinished()
	report = &sizeReport{IsPartial: true}
	r.Owner.ReadBucketSizes(true, func(shard metadata.ShardStatus, sizes []usage.BucketSize) {
		if report.addShard(shard, sizes); count != nil {
			count.applyChanges(shard, sizes)
		}
	})
	if !isFull {
		// That duration includes waits for other counts of the same shards, so a multiple of it would let quotas overshoot.
		return report, max(minReportPause, r.Endpoint.Runtime.Now()-start)
	}
	pause = r.options.getReportPause(count.duration)
	r.count, r.countDuration, r.nextFullReportAt = nil, count.duration, count.startedAt+max(pause, r.options.getBucketInterval())
	return &count.report, pause
}

func (r *sizeReporter) reportSizes(planner clustermap.IncarnationID) {
	runtime, isReported := r.Endpoint.Runtime, map[clustermap.ShardID]bool{}
	start := runtime.Now()
	report, pause := r.readReport()
	isFull := !report.IsPartial
	if r.isSynchronized(planner) {
		// Sending the sizes of a slow count would delay the next report too.
		if isFull && r.countDuration > maxInlineCountDuration && r.Endpoint.GetClusterVersion().IsActive(sizeChangesVersion) {
			report = r.sent.omitUnchanged(report)
		}
		report.ReadAt = start + r.clockOffset
	}
	report.Server = r.Name
	for _, shard := range report.Shards {
		isReported[shard.ID] = true
	}
	sentAt := runtime.Now()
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
	r.sent.recordReport(report)
	r.Owner.DeferQuotaRefusals(sentAt - totalsAge + maxTotalsAge)
	if isFull {
		pause = minReportPause // nextFullReportAt limits the rate of full reports.
	}
	runtime.Sleep(pause)
}
