package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"tenure/internal/tools/s3client"
)

// The workloads.
const (
	WorkloadPublish   = "publish"
	WorkloadSteady    = "steady"
	WorkloadCache     = "cache"
	WorkloadManifests = "manifests"
	WorkloadPatches   = "patches"
	WorkloadRead      = "read"
	WorkloadList      = "list"
	WorkloadChurn     = "churn"
)

const maximumBodySize = 1 << 30

// Options configures a run. The fields with JSON names are copied into its Report.
type Options struct {
	Workload string `json:"workload"`
	// Seed selects the keys and bodies. It must differ from that of every earlier run in the bucket.
	Seed uint64 `json:"seed"`
	// ClientIndex identifies this process among the ClientCount that share Seed.
	// Rate, Count and Prefill are totals, of which each process takes its share.
	ClientIndex int `json:"client_index"`
	ClientCount int `json:"client_count"`

	// Rate is the mean number of operations per second of an open loop. Zero selects a closed loop.
	Rate float64 `json:"rate"`
	// Phases, if set, replaces Rate and Duration. The warm-up has the rate of the first phase.
	Phases []Phase `json:"phases,omitempty"`
	// RetryPolicy applies to the load. Requests that prepare or check a run are always retried.
	RetryPolicy s3client.RetryPolicy `json:"retry_policy"`
	// Concurrency is the number of closed-loop workers in this process.
	Concurrency int `json:"concurrency"`
	// MaximumInFlight bounds an open loop's unfinished operations. An operation that
	// cannot start within MaximumSendDelay of its scheduled time is counted as unsent.
	MaximumInFlight  int           `json:"maximum_in_flight"`
	MaximumSendDelay time.Duration `json:"maximum_send_delay_ns"`

	// StartTime is when the warm-up starts. Zero means as soon as possible.
	StartTime time.Time     `json:"-"`
	Warmup    time.Duration `json:"warmup_ns"`
	// The run ends Duration after the warm-up, or when it has tried to create
	// Count artifacts beyond Prefill. Zero disables either limit.
	Duration time.Duration `json:"duration_ns"`
	Count    uint64        `json:"count"`

	Sizes Sizes `json:"sizes"`
	// Prefill is the number of artifacts to create, unmeasured, before the warm-up.
	Prefill uint64 `json:"prefill"`
	// Existing holds the artifacts of an earlier run, to be read or listed instead of a prefill.
	Existing []ArtifactSet `json:"-"`
	// DuplicateRatio is the share of new keys for which two creates race.
	DuplicateRatio float64 `json:"duplicate_ratio"`
	// ManifestRatio is the share of the publish workload's operations that update a manifest.
	ManifestRatio float64 `json:"manifest_ratio"`
	// ReadRatio is the share of the steady workload's operations that look up an artifact.
	ReadRatio float64 `json:"read_ratio"`
	// MinimumAge is how long the store must keep each artifact of the steady workload.
	MinimumAge time.Duration `json:"minimum_age_ns"`
	// KeyCount is the number of manifests, or the bound on live objects in the churn workload.
	KeyCount int `json:"key_count"`
	// ExclusiveWriters gives each manifest one writer, which remembers the ETag instead of reading it.
	ExclusiveWriters bool    `json:"exclusive_writers"`
	ZipfExponent     float64 `json:"zipf_exponent"`
	// PipelineDepth, if positive, makes each writer of the manifests workload a publisher with that many replaces in flight.
	// There is one for each manifest under ExclusiveWriters, and otherwise Concurrency of them. They share Rate, if it is set.
	PipelineDepth int `json:"pipeline_depth,omitempty"`
	// PatchRate is the mean number of patches per second, over all clients, that an open loop sends beside the workload.
	PatchRate float64 `json:"patch_rate"`
	// PatchedBytes is the size of the patched manifest.
	PatchedBytes int `json:"patched_bytes"`
	// LostReplyRatio is the share of patches whose reply is discarded, and that are sent again through another endpoint.
	LostReplyRatio float64 `json:"lost_reply_ratio"`
	// MissRatio and HeadRatio are the shares of lookups that name an absent key, and that use HEAD.
	MissRatio float64 `json:"miss_ratio"`
	HeadRatio float64 `json:"head_ratio"`
	// IgnoresRequestIDs is for stores without exactly-once retries: a retried write
	// that is refused has an unknown outcome, since its first attempt may have succeeded.
	IgnoresRequestIDs bool `json:"ignores_request_ids"`

	// Interval is the resolution of the timeline.
	Interval time.Duration `json:"interval_ns"`
	// WaitThreshold is the latency above which a request counts as having waited.
	WaitThreshold time.Duration `json:"wait_threshold_ns"`
	// IsAffectedKey, if set, selects the keys that a planned fault affects. The timeline keeps their latencies apart.
	IsAffectedKey func(bucket, key string) bool `json:"-"`
	// Servers are local processes whose CPU time and memory are reported.
	Servers []Process `json:"-"`
	// Progress, if set, receives one line each second.
	Progress io.Writer `json:"-"`
	// SnapshotPath, if set, names a file that is replaced by a partial Report every few seconds.
	SnapshotPath string `json:"-"`
}

// GetDefaultOptions returns a closed-loop publish run. The caller sets Seed.
func GetDefaultOptions() Options {
	return Options{
		Workload: WorkloadPublish, ClientCount: 1, RetryPolicy: s3client.RetryAlways,
		Concurrency: 256, MaximumInFlight: 8192, MaximumSendDelay: 5 * time.Second,
		Warmup: 2 * time.Second, Duration: 10 * time.Second,
		Sizes: Sizes{MeanBytes: 8192}, DuplicateRatio: 0.01, ManifestRatio: 0.025, ReadRatio: 0.2,
		KeyCount: 1000, PatchedBytes: 64 << 10, ZipfExponent: 1.01, MissRatio: 0.3, HeadRatio: 0.2,
		Interval: time.Second, WaitThreshold: 250 * time.Millisecond,
	}
}

// getShare returns this process's part of total.
func (o *Options) getShare(total uint64) uint64 {
	return (total + uint64(o.ClientCount-1-o.ClientIndex)) / uint64(o.ClientCount)
}

// getPhases returns nil for a closed loop.
func (o *Options) getPhases() []Phase {
	if len(o.Phases) == 0 && o.Rate > 0 {
		return []Phase{{Rate: o.Rate, Duration: o.Duration}}
	}
	return o.Phases
}

func (o *Options) hasPublishMix() bool {
	return o.Workload == WorkloadPublish || o.Workload == WorkloadSteady
}

func (o *Options) validate() error {
	workloads := []string{WorkloadPublish, WorkloadSteady, WorkloadCache, WorkloadManifests, WorkloadPatches, WorkloadRead, WorkloadList, WorkloadChurn}
	createsArtifacts := o.hasPublishMix() && o.ManifestRatio < 1 || o.Workload == WorkloadCache
	readsArtifacts := o.Workload == WorkloadCache || o.Workload == WorkloadRead || o.Workload == WorkloadList
	switch {
	case !slices.Contains(workloads, o.Workload):
		return fmt.Errorf("workload %q must be one of %v", o.Workload, workloads)
	case o.Duration <= 0 && o.Count == 0:
		return errors.New("duration or count must be positive")
	case o.Count > 0 && !createsArtifacts:
		return fmt.Errorf("count %d requires a workload that creates artifacts: publish, steady or cache", o.Count)
	case readsArtifacts && len(o.Existing) == 0 && o.Prefill < uint64(o.ClientCount):
		return fmt.Errorf("workload %s requires a prefill or the objects of an earlier run", o.Workload)
	case o.Workload == WorkloadSteady && o.MinimumAge <= 0:
		return errors.New("workload steady requires a minimum age: the time for which the bucket keeps every object")
	case o.ExclusiveWriters && (o.Workload != WorkloadManifests || len(o.getPhases()) > 0 && o.PipelineDepth == 0 || o.KeyCount < o.ClientCount):
		return errors.New("exclusive writers require the manifests workload, a closed loop or pipelining, and at least one key for each client")
	case o.Interval < 10*time.Millisecond || o.Warmup < 0 || o.MaximumSendDelay <= 0:
		return fmt.Errorf("interval %v must be at least 10ms, warm-up %v non-negative and maximum send delay %v positive", o.Interval, o.Warmup, o.MaximumSendDelay)
	case !(o.ZipfExponent > 1):
		return fmt.Errorf("zipf exponent %v must exceed 1", o.ZipfExponent)
	}
	return cmp.Or(
		o.validatePipelining(),
		checkRange("client count", o.ClientCount, 1, maximumClientCount),
		checkRange("client index", o.ClientIndex, 0, o.ClientCount-1),
		checkRange("rate", o.Rate, 0, math.MaxInt32),
		checkRange("concurrency", o.Concurrency, 1, 1<<20),
		checkRange("maximum in flight", o.MaximumInFlight, 1, 1<<20),
		checkRange("key count", o.KeyCount, 1, 1<<26),
		checkRange("largest body size", slices.Max(newSizeTable(o.Sizes)), 0, maximumBodySize),
		checkRange("mean body size", o.Sizes.MeanBytes, 0, maximumBodySize),
		checkRange("duplicate ratio", o.DuplicateRatio, 0, 1),
		checkRange("manifest ratio", o.ManifestRatio, 0, 1),
		checkRange("read ratio", o.ReadRatio, 0, 1),
		checkRange("patch rate", o.PatchRate, 0, math.MaxInt32),
		checkRange("patched size", o.PatchedBytes, o.getMinimumPatchedBytes(), maximumPatchedBytes),
		checkRange("lost reply ratio", o.LostReplyRatio, 0, 1),
		checkRange("miss ratio", o.MissRatio, 0, 1),
		checkRange("head ratio", o.HeadRatio, 0, 1),
	)
}

func checkRange[T int | float64](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s %v must be between %v and %v", name, value, minimum, maximum)
}
