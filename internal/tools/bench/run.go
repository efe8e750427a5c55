// Package bench generates load for any S3 store and checks every answer.
//
// Keys and bodies are functions of a seed, a client index and a key number, so
// a Report is all that Check needs to verify the stored objects later. Reports
// of processes that ran at the same time combine without loss, by Merge.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/platform/descriptors"
	"tenure/internal/tools/s3client"
)

// setupConcurrency is the number of requests in flight during a prefill or a final check.
const setupConcurrency = 512

// run is the state that the workers of one process share.
type run struct {
	ctx     context.Context
	options Options
	client  *s3client.Client
	// manifestClient differs from client in a steady run, whose bucket may evict any object.
	manifestClient *s3client.Client
	recorder       *recorder
	// stopped ends the load. Requests in flight finish.
	stopped   atomic.Bool
	creator   *creator
	reader    *reader
	manifests *manifestTable
	patched   *patchedManifest
	churn     *churnTable
	lister    *lister
	// racers holds the workers that send racing creates.
	racers sync.Pool
}

// Run executes a workload. Cancelling ctx ends the load early, and still yields a report.
// Wrong answers and failed requests are in the report; an error means that the run could not start.
func Run(ctx context.Context, client *s3client.Client, options Options) (*Report, error) {
	loadClient, policyError := client.WithRetryPolicy(options.RetryPolicy)
	if err := cmp.Or(policyError, options.applyPhases(), options.validate()); err != nil {
		return nil, err
	}
	descriptors.GrowTable()
	manifestClient := getManifestClient(client, options.Workload)
	if err := errors.Join(client.EnsureBucket(ctx), manifestClient.EnsureBucket(ctx)); err != nil {
		return nil, err
	}
	r := &run{ctx: context.WithoutCancel(ctx), options: options, client: client, manifestClient: manifestClient, recorder: newRecorder(options)}
	r.racers.New = func() any { return newWorker(r) }
	defer context.AfterFunc(ctx, func() { r.stopped.Store(true) })()
	if err := r.prepareWorkload(); err != nil {
		return nil, err
	}
	startTime := time.Now()
	if !options.StartTime.IsZero() {
		if lateness := startTime.Sub(options.StartTime); lateness > options.Warmup {
			return nil, fmt.Errorf("start time %s passed %v ago, which exceeds the warm-up", options.StartTime.Format(time.RFC3339), lateness)
		}
		// Adding to a reading of the clock keeps the monotonic part, so a clock step does not affect the run.
		startTime = startTime.Add(options.StartTime.Sub(startTime))
		sleepUntil(ctx, startTime)
	}
	r.client, r.manifestClient = loadClient, getManifestClient(loadClient, options.Workload)
	report := r.measureLoad(startTime)
	r.client, r.manifestClient = client, manifestClient
	r.finishWorkload(report)
	r.recorder.copyProblems(report)
	report.computeSummary()
	return report, nil
}

func getManifestClient(client *s3client.Client, workload string) *s3client.Client {
	if workload == WorkloadSteady {
		return client.WithBucket(client.GetBucket() + ManifestBucketSuffix)
	}
	return client
}

func (r *run) prepareWorkload() error {
	options := &r.options
	r.creator = newCreator(options)
	if err := r.creator.prefill(r); err != nil {
		return err
	}
	base := r.creator.getSet()
	if len(options.Existing) > 0 {
		base = options.Existing[options.ClientIndex%len(options.Existing)]
	}
	switch options.Workload {
	case WorkloadCache, WorkloadRead, WorkloadList:
		if base.getAcknowledgedCount() == 0 {
			return errors.New("the earlier run acknowledged no artifact to read")
		}
		r.reader = newReader(base)
		if options.Workload == WorkloadList {
			r.lister = newLister(base)
		}
	case WorkloadChurn:
		r.churn = newChurnTable(options)
	case WorkloadManifests, WorkloadPublish, WorkloadSteady:
		if options.Workload == WorkloadManifests || options.ManifestRatio > 0 {
			r.manifests = newManifestTable(options)
			r.runUnmeasured(uint64(options.KeyCount), r.manifests.createManifest)
		}
	}
	if options.hasPatches() {
		r.patched = newPatchedManifest(options)
		r.runUnmeasured(1, r.patched.createManifest)
	}
	return r.recorder.getFirstProblem()
}

// finishWorkload reads back the mutable keys, and describes the stored objects in report.
func (r *run) finishWorkload(report *Report) {
	r.stopped.Store(false)
	if set := r.creator.getSet(); set.KeyCount > 0 {
		report.Artifacts = []ArtifactSet{set}
	}
	if r.manifests != nil {
		r.runUnmeasured(uint64(r.options.KeyCount), r.manifests.checkFinalVersion)
		report.Manifests = []ManifestSet{r.manifests.getSet()}
	}
	if r.patched != nil {
		r.patched.readManifest(newWorker(r))
	}
	if r.churn != nil {
		r.runUnmeasured(uint64(r.options.KeyCount), r.churn.checkSlot)
	}
}

// runUnmeasured calls operation for each index below count, and stops at the first problem.
func (r *run) runUnmeasured(count uint64, operation func(w *worker, index uint64)) {
	var nextIndex atomic.Uint64
	var group sync.WaitGroup
	initialProblemCount := r.recorder.problemCount.Load()
	for range min(count, setupConcurrency) {
		group.Go(func() {
			w := newWorker(r)
			for !r.stopped.Load() && r.recorder.problemCount.Load() == initialProblemCount {
				index := nextIndex.Add(1) - 1
				if index >= count {
					return
				}
				operation(w, index)
			}
		})
	}
	group.Wait()
}

func (r *run) measureLoad(startTime time.Time) *Report {
	windowStart, windowEnd := startTime.Add(r.options.Warmup), time.Unix(1<<40, 0)
	if r.options.Duration > 0 {
		windowEnd = windowStart.Add(r.options.Duration)
	}
	loadCtx, endLoad := context.WithCancel(r.ctx)
	var usage map[string]ProcessUsage
	var sampler sync.WaitGroup
	sampler.Go(func() {
		usage = measureUsage(loadCtx, append([]Process{getOwnProcess()}, r.options.Servers...), windowStart, windowEnd)
	})
	r.recorder.startWindow(r.client.GetBucket(), windowStart, windowEnd)
	var patchLoop sync.WaitGroup
	if r.options.PatchRate > 0 {
		patchLoop.Go(func() {
			r.runOpenLoop([]Phase{{Rate: r.options.PatchRate, Duration: r.options.Duration}}, r.patched.runOperation, startTime)
		})
	}
	if phases := r.options.getPhases(); len(phases) > 0 && r.options.PipelineDepth == 0 {
		r.runOpenLoop(phases, (*worker).runOperation, startTime)
	} else {
		r.runWorkers(startTime, windowEnd)
	}
	patchLoop.Wait()
	if !r.stopped.Load() {
		sleepUntil(r.ctx, windowEnd)
	}
	endLoad()
	report := r.recorder.finishWindow()
	sampler.Wait()
	report.Usage = usage
	return report
}

// runWorkers runs a closed loop, or the publishers of Options.PipelineDepth.
func (r *run) runWorkers(startTime, endTime time.Time) {
	workerCount := r.options.Concurrency
	if r.options.ExclusiveWriters {
		workerCount = int(r.options.getShare(uint64(r.options.KeyCount)))
	}
	var group sync.WaitGroup
	for workerIndex := range workerCount {
		group.Go(func() {
			w := newWorker(r)
			w.exclusiveIndex = uint64(workerIndex*r.options.ClientCount + r.options.ClientIndex)
			if r.options.PipelineDepth > 0 {
				w.runPublisher(workerCount, startTime, endTime)
				return
			}
			for !r.stopped.Load() && time.Now().Before(endTime) {
				w.runOperation()
			}
		})
	}
	group.Wait()
}

// sleepUntil returns at deadline, or when ctx is cancelled.
func sleepUntil(ctx context.Context, deadline time.Time) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
}
