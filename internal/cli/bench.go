package cli

import (
	"errors"
	"math/rand/v2"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"tenure/internal/tools/bench"
)

const (
	benchBucket = "tenure-bench"
	// A collection stalls the load generator for tens of milliseconds, which would appear as the store's latency.
	// These two allow 1 GiB of allocation, or about a million requests, between collections.
	benchGCPercent    = 400
	benchBallastBytes = 256 << 20
	// benchBytesPerRequest is about what the load generator allocates.
	benchBytesPerRequest = 1 << 10
)

// benchFlags holds the flags that need conversion before they become bench.Options.
type benchFlags struct {
	options       bench.Options
	existingPaths []string
	affectedNode  string
	isQuiet       bool
}

// populateHeap takes the page faults of the heap's growth before requestCount requests are timed. On a virtual machine each costs about 10 µs.
func populateHeap(requestCount float64) {
	region := make([]byte, int(min(requestCount*benchBytesPerRequest, benchBallastBytes/100*benchGCPercent)))
	// A kernel that refuses either call only takes the faults later.
	_, _ = unix.Madvise(region, unix.MADV_HUGEPAGE), unix.Madvise(region, unix.MADV_POPULATE_WRITE)
	runtime.GC() // Later allocations reuse the region.
}

// newBenchCommand returns the command "tenure bench" with its subcommands.
func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure any S3 store under load, and check every answer",
		Long: `Measure any S3 store under load, and check every answer.

Workloads:
  publish    create-if-absent, with racing duplicates and manifest updates
  steady     publish and lookups, in a bucket that evicts or expires its objects
  cache      ten lookups for each create, misses included
  manifests  replace-if-match on --keys manifests
  patches    JSON Patches of one manifest, which only Tenure implements
  read       GET, HEAD and misses over existing objects, with Zipf popularity
  list       pages of 1,000 keys from random positions
  churn      creates, overwrites and deletes, with at most --keys live objects

The objects stay in the bucket. The last line of output holds every figure.
The exit status is 1 if an answer was wrong or a request failed.`,
		Example: `  tenure bench --cluster tenure-data/cluster.json
  tenure bench --endpoints 10.0.0.1:9000,10.0.0.2:9000 --rate 50000 --duration 1m -o run.json
  tenure bench --cluster tenure-data/cluster.json --workload read --prefill 100000`,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{overridesAnnotation: "true"},
	}
	target, output := addTargetFlags(command, benchBucket), addResultFlags(command)
	flags := &benchFlags{options: bench.GetDefaultOptions()}
	flags.addLoadFlags(command.Flags())
	flags.addWorkloadFlags(command.Flags())
	command.MarkFlagsMutuallyExclusive("rate", "phases", "concurrency")
	command.MarkFlagsMutuallyExclusive("phases", "duration")
	command.MarkFlagsMutuallyExclusive("prefill", "objects-from")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := flags.getOptions(command)
		if err != nil {
			return err
		}
		client, servers, err := target.createClient()
		if err != nil {
			return err
		}
		defer client.Close()
		options.Servers, options.SnapshotPath = servers, output.getSnapshotPath()
		if flags.affectedNode != "" {
			if options.IsAffectedKey, err = target.selectOwnedKeys(command.Context(), client, options.Workload, flags.affectedNode); err != nil {
				return err
			}
		}
		defer debug.SetGCPercent(debug.SetGCPercent(benchGCPercent))
		defer runtime.KeepAlive(make([]byte, benchBallastBytes))
		populateHeap(options.Rate * (options.Warmup + options.Duration).Seconds())
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
		defer stop()
		report, err := bench.Run(ctx, client, options)
		if count := client.CountFileLimitErrors(); count > 0 {
			command.PrintErrf("%d attempts were not sent, because this process has reached its limit of open files, so the results understate the store; "+
				"raise 'ulimit -n', or lower --max-in-flight or --concurrency\n", count)
		}
		if client.Close(); err != nil { // The report's file needs a descriptor.
			return err
		}
		return output.printResult(command, report)
	}
	command.AddCommand(newBenchMergeCommand(), newBenchTimelineCommand(), newBenchCheckCommand(), newBenchSampleCommand(), newBenchPlotCommand())
	return command
}

func addTimeFlag(flags *pflag.FlagSet, target *time.Time, name, usage string) {
	flags.Func(name, usage+", as Unix seconds or an RFC 3339 `time`", func(text string) (err error) {
		*target, err = bench.ParseTime(text)
		return err
	})
}

func (f *benchFlags) addLoadFlags(flags *pflag.FlagSet) {
	o := &f.options
	flags.Float64Var(&o.Rate, "rate", 0, "operations per second of an open loop, over all clients (default: closed loop)")
	flags.Func("phases", "open loop whose rate changes, as a `list` such as 8000:10s,30000:1m", func(text string) (err error) {
		o.Phases, err = bench.ParsePhases(text)
		return err
	})
	flags.StringVar((*string)(&o.RetryPolicy), "retry", string(o.RetryPolicy), "retry `policy`: always, errors (not 503 Slow Down), never, immediately (three attempts of 2 s) or sdk (aws-sdk-go-v2)")
	flags.IntVarP(&o.Concurrency, "concurrency", "c", o.Concurrency, "workers of a closed loop")
	flags.IntVar(&o.MaximumInFlight, "max-in-flight", o.MaximumInFlight, "bound on an open loop's unfinished operations")
	flags.DurationVar(&o.MaximumSendDelay, "max-send-delay", o.MaximumSendDelay, "count an operation as unsent if it cannot start within this time")
	flags.DurationVarP(&o.Duration, "duration", "d", o.Duration, "measured time; unlimited by default with --count")
	flags.DurationVar(&o.Warmup, "warmup", o.Warmup, "unmeasured time at the start; 0 by default with --count")
	flags.Uint64Var(&o.Count, "count", 0, "end after this many new objects, over all clients")
	addTimeFlag(flags, &o.StartTime, "start-time", "when the warm-up starts")
	flags.Uint64Var(&o.Seed, "seed", 0, "selects keys and bodies; new for each run, and equal on all of its clients (default: random)")
	flags.IntVar(&o.ClientIndex, "client-index", 0, "this process's index among --client-count")
	flags.IntVar(&o.ClientCount, "client-count", o.ClientCount, "number of processes that share the load")
	flags.DurationVar(&o.Interval, "interval", o.Interval, "resolution of the timeline")
	flags.DurationVar(&o.WaitThreshold, "wait-threshold", o.WaitThreshold, "latency above which a request counts as having waited")
	flags.StringVar(&f.affectedNode, "affected-node", "", "keep the latencies of this metadata `server`'s keys apart in the timeline; requires --config")
	flags.BoolVarP(&f.isQuiet, "quiet", "q", false, "print no progress")
}

func (f *benchFlags) addWorkloadFlags(flags *pflag.FlagSet) {
	o := &f.options
	flags.StringVarP(&o.Workload, "workload", "w", o.Workload, "publish, steady, cache, manifests, patches, read, list or churn")
	flags.Func("size", "mean body `size`, such as 64 or 64MiB (default 8KiB)", func(text string) error {
		size, err := humanize.ParseBytes(text)
		o.Sizes.MeanBytes = int(size)
		return err
	})
	flags.BoolVar(&o.Sizes.Fixed, "fixed-size", false, "give every body --size bytes instead of a lognormal size")
	flags.BoolVar(&o.Sizes.IsBuildCache, "build-cache-sizes", false, "use a real build cache's sizes instead of --size: median 330 bytes, mean 47 KB")
	flags.Uint64Var(&o.Prefill, "prefill", 0, "objects to create before the warm-up, over all clients")
	flags.StringSliceVar(&f.existingPaths, "objects-from", nil, "read or list the objects of these earlier `reports` instead of a prefill")
	flags.Float64Var(&o.DuplicateRatio, "duplicate-ratio", o.DuplicateRatio, "share of new keys for which two creates race")
	flags.Float64Var(&o.ManifestRatio, "manifest-ratio", o.ManifestRatio, "share of publish operations that update a manifest")
	flags.Float64Var(&o.ReadRatio, "read-ratio", o.ReadRatio, "share of steady operations that look up an artifact")
	flags.DurationVar(&o.MinimumAge, "min-age", 0, "time for which the bucket of a steady run keeps every object")
	flags.IntVar(&o.KeyCount, "keys", o.KeyCount, "number of manifests, or the bound on live objects for churn")
	flags.BoolVar(&o.ExclusiveWriters, "one-writer-each", false, "give each manifest one writer, which needs no read before a replace")
	flags.IntVar(&o.PipelineDepth, "pipeline-depth", 0, "replaces that each writer of the manifests workload pipelines on its connection")
	flags.Float64Var(&o.PatchRate, "patch-rate", 0, "patches per second of one manifest beside the workload, over all clients")
	flags.Func("patched-size", "`size` of the patched manifest (default 64KiB)", func(text string) error {
		size, err := humanize.ParseBytes(text)
		o.PatchedBytes = int(size)
		return err
	})
	flags.Float64Var(&o.LostReplyRatio, "lost-reply-ratio", 0, "share of patches whose reply is discarded, and that are sent again")
	flags.Float64Var(&o.ZipfExponent, "zipf", o.ZipfExponent, "exponent of key popularity, above 1")
	flags.Float64Var(&o.MissRatio, "miss-ratio", o.MissRatio, "share of lookups for absent keys")
	flags.Float64Var(&o.HeadRatio, "head-ratio", o.HeadRatio, "share of lookups that use HEAD")
	flags.BoolVar(&o.IgnoresRequestIDs, "no-request-ids", false, "the store ignores request IDs, so a refused retry is an unknown outcome")
}

func (f *benchFlags) getOptions(command *cobra.Command) (bench.Options, error) {
	options, isSet := f.options, command.Flags().Changed
	if !isSet("seed") {
		if options.ClientCount > 1 {
			return options, errors.New("--client-count above 1 requires the same --seed on every client")
		}
		// 53 bits survive tools that read JSON numbers as floating point.
		options.Seed = rand.Uint64N(1 << 53)
	}
	if options.Count > 0 && !isSet("duration") {
		options.Duration = 0
	}
	if options.Count > 0 && !isSet("warmup") {
		options.Warmup = 0
	}
	if !f.isQuiet {
		options.Progress = command.ErrOrStderr()
	}
	reports, err := readReports(f.existingPaths)
	for _, report := range reports {
		options.Existing = append(options.Existing, report.Artifacts...)
	}
	return options, err
}

func readReports(paths []string) ([]*bench.Report, error) {
	reports := make([]*bench.Report, len(paths))
	for index, path := range paths {
		var err error
		if reports[index], err = bench.ReadReport(path); err != nil {
			return nil, err
		}
	}
	return reports, nil
}
