package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/internal/tools/s3client"
)

// prefixCount is the number of two-digit key prefixes by which Check divides its listing.
const prefixCount = 256

// CheckOptions configures Check.
type CheckOptions struct {
	// SampleCount is the number of distinct random artifacts to read, over all clients.
	SampleCount uint64
	// Concurrency is the number of reads in flight, and ListConcurrency that of listings. Zero listings skips the reconciliation.
	Concurrency     int
	ListConcurrency int
	// ClientIndex selects one of ClientCount disjoint shares of the work.
	ClientIndex int
	ClientCount int
	// Progress, if set, receives one line each second.
	Progress io.Writer
}

// GetDefaultCheckOptions returns options for one process that does all the work.
func GetDefaultCheckOptions() CheckOptions {
	return CheckOptions{SampleCount: 100_000, Concurrency: 256, ListConcurrency: 32, ClientCount: 1}
}

// CheckResult is the result of one share of Check. The counts of all shares add up.
type CheckResult struct {
	// Summary has the figures verified, removed, manifests_verified, acknowledged, listed_acknowledged,
	// listed_unacknowledged, listed_other, wrong, failed and duration_s.
	Summary    Summary  `json:"summary"`
	Violations Problems `json:"violations"`
	Failures   Problems `json:"failures"`
}

// GetError returns an error if an object is wrong or missing, or a request failed.
func (r *CheckResult) GetError() error { return getProblemError(r.Violations, r.Failures) }

// FormatText returns the problems, and the Summary as the last line.
func (r *CheckResult) FormatText() string {
	return fmt.Sprintf("%s%s\n", formatProblems(r.Violations, r.Failures), r.Summary)
}

type checker struct {
	client  *s3client.Client
	options CheckOptions
	sources []*artifactSource
	// sourceByID is indexed by the ID of key number 0.
	sourceByID map[artifactID]*artifactSource
	problems   recorder

	verifiedCount, removedCount, manifestCount, acknowledgedCount        atomic.Uint64
	listedAcknowledgedCount, listedUnacknowledgedCount, listedOtherCount atomic.Uint64
}

// Check verifies what finished runs stored. It reads a sample of the artifacts and every
// manifest byte for byte, and lists the bucket to prove that no acknowledged artifact is missing.
func Check(ctx context.Context, client *s3client.Client, reports []*Report, options CheckOptions) (*CheckResult, error) {
	err := cmp.Or(checkRange("client index", options.ClientIndex, 0, options.ClientCount-1),
		checkRange("concurrency", options.Concurrency, 1, 1<<20), checkRange("list concurrency", options.ListConcurrency, 0, prefixCount))
	if err != nil {
		return nil, err
	}
	c := &checker{client: client, options: options, sourceByID: map[artifactID]*artifactSource{}}
	manifestSets, err := c.loadReports(reports)
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	progressCtx, stopProgress := context.WithCancel(ctx)
	var progress sync.WaitGroup
	progress.Go(func() { c.printProgress(progressCtx) })
	c.readArtifacts(ctx)
	for _, set := range manifestSets {
		c.readManifests(ctx, set)
	}
	if options.ListConcurrency > 0 {
		c.reconcileListing(ctx)
	}
	stopProgress()
	progress.Wait()
	result := &CheckResult{Summary: c.getSummary(), Violations: c.problems.violations, Failures: c.problems.failures}
	result.Summary["wrong"], result.Summary["failed"] = float64(result.Violations.Count), float64(result.Failures.Count)
	result.Summary.setFigure("duration_s", time.Since(startTime).Seconds())
	return result, ctx.Err()
}

func (c *checker) loadReports(reports []*Report) ([]ManifestSet, error) {
	var manifestSets []ManifestSet
	for _, report := range reports {
		manifestSets = append(manifestSets, report.Manifests...)
		for _, set := range report.Artifacts {
			if c.sourceByID[set.getID(0)] != nil {
				return nil, fmt.Errorf("two reports have seed %d and client index %d", set.Seed, set.ClientIndex)
			}
			source := newArtifactSource(set)
			c.sources, c.sourceByID[set.getID(0)] = append(c.sources, source), source
		}
	}
	if len(c.sources)+len(manifestSets) == 0 {
		return nil, errors.New("the reports describe no artifact and no manifest")
	}
	return mergeManifestSets(manifestSets)
}

func (c *checker) getSummary() Summary {
	return Summary{
		"verified": float64(c.verifiedCount.Load()), "removed": float64(c.removedCount.Load()), "manifests_verified": float64(c.manifestCount.Load()),
		"acknowledged": float64(c.acknowledgedCount.Load()), "listed_acknowledged": float64(c.listedAcknowledgedCount.Load()),
		"listed_unacknowledged": float64(c.listedUnacknowledgedCount.Load()), "listed_other": float64(c.listedOtherCount.Load()),
	}
}

func (c *checker) printProgress(ctx context.Context) {
	for c.options.Progress != nil {
		if sleepUntil(ctx, time.Now().Add(time.Second)); ctx.Err() != nil {
			return
		}
		_, _ = fmt.Fprintf(c.options.Progress, "%s problems=%d\n", c.getSummary(), c.problems.problemCount.Load())
	}
}

// checkBuffers belongs to one goroutine.
type checkBuffers struct {
	response s3client.Response
	scratch  []byte
}

// visitShare calls visit concurrently for this client's indexes below count. It stops after a failed request.
func (c *checker) visitShare(ctx context.Context, count uint64, concurrency int, visit func(index uint64, buffers *checkBuffers) error) {
	group, ctx := errgroup.WithContext(ctx)
	var nextPosition atomic.Uint64
	for range concurrency {
		group.Go(func() (err error) {
			var buffers checkBuffers
			for err == nil && ctx.Err() == nil {
				index := (nextPosition.Add(1)-1)*uint64(c.options.ClientCount) + uint64(c.options.ClientIndex)
				if index >= count {
					break
				}
				err = visit(index, &buffers)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		c.problems.recordFailure(err)
	}
}

// getObject returns an error unless the response has status 200 or 404.
func getObject(ctx context.Context, client *s3client.Client, key string, response *s3client.Response) error {
	err := client.Do(ctx, &s3client.Request{Method: http.MethodGet, Key: key, EndpointIndex: rand.IntN(1 << 30)}, response)
	if err == nil && response.Status != http.StatusOK && response.Status != http.StatusNotFound {
		return fmt.Errorf("GET %q: %w", key, response.GetError())
	}
	return err
}

func (c *checker) countResult(counter *atomic.Uint64, violation error) {
	if violation != nil {
		c.problems.recordViolation(violation)
	} else {
		counter.Add(1)
	}
}

// readArtifacts divides all key numbers into SampleCount equal strata, and reads one random artifact of each.
func (c *checker) readArtifacts(ctx context.Context) {
	var endPositions []uint64
	var totalCount uint64
	for _, source := range c.sources {
		totalCount += source.KeyCount
		endPositions = append(endPositions, totalCount)
	}
	sampleCount := min(c.options.SampleCount, totalCount)
	getStratumStart := func(index uint64) uint64 {
		high, low := bits.Mul64(index, totalCount)
		start, _ := bits.Div64(high, low, sampleCount)
		return start
	}
	c.visitShare(ctx, sampleCount, c.options.Concurrency, func(index uint64, buffers *checkBuffers) error {
		position := getStratumStart(index) + rand.Uint64N(getStratumStart(index+1)-getStratumStart(index))
		sourceIndex, _ := slices.BinarySearch(endPositions, position+1)
		source := c.sources[sourceIndex]
		number := endPositions[sourceIndex] - position - 1
		if !source.isAcknowledged(number) {
			return nil
		}
		if err := getObject(ctx, c.client, source.getKey(number), &buffers.response); err != nil {
			return err
		}
		if source.MayBeRemoved && buffers.response.Status == http.StatusNotFound {
			c.removedCount.Add(1)
			return nil
		}
		c.countResult(&c.verifiedCount, source.checkRead(http.MethodGet, number, &buffers.response, "", &buffers.scratch))
		return nil
	})
}

func (c *checker) readManifests(ctx context.Context, set ManifestSet) {
	source, client := newManifestSource(set.Seed, set.Sizes), getManifestClient(c.client, set.Workload)
	c.visitShare(ctx, uint64(len(set.AcknowledgedCounts)), c.options.Concurrency, func(index uint64, buffers *checkBuffers) error {
		if err := getObject(ctx, client, source.getKey(index), &buffers.response); err != nil {
			return err
		}
		version, violation := source.parseVersion(index, &buffers.response, &buffers.scratch)
		c.countResult(&c.manifestCount, cmp.Or(violation, set.checkCounter(index, version.counter, source.getKey(index))))
		return nil
	})
}

// reconcileListing compares, for each prefix, the number of acknowledged keys with the number
// listed. Listed keys are distinct and decode to their IDs, so equal counts mean equal sets.
func (c *checker) reconcileListing(ctx context.Context) {
	var expectedCounts [prefixCount]atomic.Uint64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, source := range c.sources {
		group.Go(func() error {
			var counts [prefixCount]uint64
			source.visitPositions(func(position uint64) { counts[position>>56]++ })
			for index, count := range counts {
				expectedCounts[index].Add(count)
			}
			return nil
		})
	}
	_ = group.Wait()
	c.visitShare(ctx, prefixCount, c.options.ListConcurrency, func(index uint64, _ *checkBuffers) error {
		return c.reconcilePrefix(ctx, index, expectedCounts[index].Load())
	})
}

func (c *checker) reconcilePrefix(ctx context.Context, prefixIndex, expectedCount uint64) error {
	prefix, generator := fmt.Sprintf("%s%02x", artifactPrefix, prefixIndex), newGenerator()
	var previousKey string
	var listedCount uint64
	c.acknowledgedCount.Add(expectedCount)
	err := c.client.ListObjects(ctx, s3client.ListInput{Prefix: prefix, EndpointIndex: int(prefixIndex)}, func(entry s3client.ListEntry) {
		id, isValid := generator.parseKey(entry.Key)
		source := c.sourceByID[artifactID{seed: id.seed, clientIndex: id.clientIndex}]
		switch {
		case entry.Key <= previousKey || !strings.HasPrefix(entry.Key, prefix):
			c.problems.recordViolation(fmt.Errorf("the listing of prefix %q returned key %q after %q", prefix, entry.Key, previousKey))
			return
		case !isValid || source == nil:
			c.listedOtherCount.Add(1)
		case id.number >= source.KeyCount || entry.Size != int64(source.getSize(id.number)):
			c.problems.recordViolation(fmt.Errorf("key %q is listed with size %d, which was never written", entry.Key, entry.Size))
		case source.isAcknowledged(id.number):
			listedCount++
		default:
			c.listedUnacknowledgedCount.Add(1)
		}
		previousKey = entry.Key
	})
	c.listedAcknowledgedCount.Add(listedCount)
	mayBeRemoved := slices.ContainsFunc(c.sources, func(source *artifactSource) bool { return source.MayBeRemoved })
	if err == nil && listedCount != expectedCount && !mayBeRemoved {
		c.problems.recordViolation(fmt.Errorf("prefix %q lists %d of its %d acknowledged keys", prefix, listedCount, expectedCount))
	}
	return err
}
