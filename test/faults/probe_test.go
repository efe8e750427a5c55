package faults_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"

	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
)

const (
	probePrefix    = "probe/"
	probeInterval  = 50 * time.Millisecond
	probeBodyBytes = 2 << 10
)

// probeResult covers the requests that ended since the previous call of takeResult.
type probeResult struct {
	longestRequest time.Duration
	retryCount     int
	err            error
}

// prober keeps one key in every shard busy through aws-sdk-go-v2 with its default retries. Each key has
// one writer, so every replace-if-match must succeed and every read must return the preceding write.
// It shares no code with the history checker.
type prober struct {
	client              *s3.Client
	gatewayName, prefix string
	cancel              context.CancelFunc
	// suspension is held for reading during each cycle.
	suspension sync.RWMutex
	running    sync.WaitGroup

	mutex       sync.Mutex
	cycleCounts []int
	result      probeResult
}

// startProber probes through the gateway with the given index, on keys under prefix, until stopCycles.
func (f *fixture) startProber(gatewayIndex int, prefix string) *prober {
	ctx, cancel := context.WithCancel(f.t.Context())
	current := f.WaitForBalance()
	p := &prober{
		client: sdktest.NewClient(f.Cluster, gatewayIndex), gatewayName: config.FormatNodeName(config.RoleGateway, gatewayIndex),
		prefix: prefix, cancel: cancel, cycleCounts: make([]int, len(current.Shards)),
	}
	bucketID, isCovered := current.FindBucketByName(bucketName).ID, map[clustermap.ShardID]bool{}
	for index := 0; len(isCovered) < len(current.Shards); index++ {
		key := fmt.Sprintf("%s%d", prefix, index)
		if shard := current.GetShardID(bucketID, key); !isCovered[shard] {
			isCovered[shard] = true
			p.running.Go(func() { p.runCycles(ctx, shard, key) })
		}
	}
	return p
}

func (p *prober) stopCycles() {
	p.cancel()
	p.running.Wait()
}

// runCycles ends at the first error, because the key's state is then unknown.
func (p *prober) runCycles(ctx context.Context, shard clustermap.ShardID, key string) {
	input := s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &key, IfNoneMatch: aws.String("*")}
	for ; ctx.Err() == nil; time.Sleep(probeInterval) {
		p.suspension.RLock()
		etag, err := p.runCycle(ctx, input)
		if err == nil && shard == 0 {
			err = p.checkListing(ctx, key, etag)
		}
		p.suspension.RUnlock()
		p.mutex.Lock()
		p.cycleCounts[shard]++
		if err != nil && ctx.Err() == nil {
			p.result.err = errors.Join(p.result.err, fmt.Errorf("key %q in shard %d: %w", key, shard, err))
		}
		p.mutex.Unlock()
		if err != nil {
			return
		}
		input.IfNoneMatch, input.IfMatch = nil, &etag
	}
}

func (p *prober) runCycle(ctx context.Context, input s3.PutObjectInput) (etag string, err error) {
	expected := make([]byte, probeBodyBytes)
	_, _ = rand.Read(expected)
	input.Body = bytes.NewReader(expected)
	start := time.Now()
	written, err := p.client.PutObject(ctx, &input)
	if err != nil {
		return "", err
	}
	p.recordRequest(start, written.ResultMetadata)
	start = time.Now()
	read, err := p.client.GetObject(ctx, &s3.GetObjectInput{Bucket: input.Bucket, Key: input.Key})
	if err != nil {
		return "", err
	}
	defer read.Body.Close()
	actual, err := io.ReadAll(read.Body)
	p.recordRequest(start, read.ResultMetadata)
	if err == nil && (*read.ETag != *written.ETag || !bytes.Equal(expected, actual)) {
		err = fmt.Errorf("the read (ETag %s) differs from the acknowledged write (ETag %s)", *read.ETag, *written.ETag)
	}
	return *written.ETag, err
}

// checkListing needs every shard. The history checker does not bound the outage of listings.
func (p *prober) checkListing(ctx context.Context, key, etag string) error {
	start := time.Now()
	listing, err := p.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: aws.String(bucketName), Prefix: &p.prefix})
	if err != nil {
		return err
	}
	p.recordRequest(start, listing.ResultMetadata)
	if !slices.ContainsFunc(listing.Contents, func(entry types.Object) bool { return *entry.Key == key && *entry.ETag == etag }) {
		return fmt.Errorf("a listing lacks the acknowledged write with ETag %s", etag)
	}
	return nil
}

func (p *prober) recordRequest(start time.Time, metadata middleware.Metadata) {
	attempts, _ := retry.GetAttemptResults(metadata)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.result.longestRequest = max(p.result.longestRequest, time.Since(start))
	p.result.retryCount += len(attempts.Results) - 1
}

// waitForService returns once every shard has served a write and a read that started after the call.
func (p *prober) waitForService(timeout time.Duration) error {
	p.mutex.Lock()
	initialCounts := slices.Clone(p.cycleCounts)
	p.mutex.Unlock()
	start := time.Now()
	for shard := 0; shard < len(initialCounts); {
		p.mutex.Lock()
		isServed, err := p.cycleCounts[shard] >= initialCounts[shard]+2, p.result.err
		p.mutex.Unlock()
		switch {
		case err != nil:
			return err
		case isServed:
			shard++
		case time.Since(start) > timeout:
			return fmt.Errorf("shard %d served no write and read within %v", shard, timeout)
		default:
			time.Sleep(pollInterval)
		}
	}
	return nil
}

func (p *prober) takeResult() (result probeResult) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	result, p.result = p.result, probeResult{}
	return result
}
