package archiverestore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tenure/internal/archive"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway"
	"tenure/internal/metadata/collector"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node/admin"
	"tenure/internal/object"
)

const (
	// Every shard has a part of a prefix, and its search is a chain of dependent reads.
	prefixShardConcurrency = 32
	// A shard's batch ends at prefixBatchCount objects, or at prefixBatchBytes of small bodies.
	prefixBatchCount = 256
	prefixBatchBytes = 2 << 20
	// largeObjectConcurrency limits the streams, each of which holds a span and a few chunks.
	largeObjectConcurrency = 8
	// DefaultConcurrency is the default of PrefixOptions.Concurrency.
	DefaultConcurrency = 256
)

// Outcome is what a restore has done with one key, or would do in a dry run.
type Outcome uint8

// The outcomes.
const (
	OutcomeCreated     Outcome = iota // The key was absent.
	OutcomeOverwritten                // The key had other bytes or headers.
	OutcomeIdentical                  // The key has the archived bytes and headers.
	OutcomeDifferent                  // The key has other bytes or headers, and keeps them.
	OutcomeFailed                     // The archive lacks the bytes, or the target refuses them.
	OutcomeCount
)

// Result is the outcome of one key.
type Result struct {
	Key     string
	Outcome Outcome
	// ETag is that of the version that the restore has found, if any.
	ETag object.ETag
	// Err is the cause of OutcomeFailed. Key is empty if that concerns all remaining keys of a shard.
	Err error
}

// PrefixOptions selects what a PrefixRestore copies, and where.
type PrefixOptions struct {
	// Bucket is a result of FindArchivedBucket.
	Bucket         *clustermap.Bucket
	Prefix, Target string
	IsDryRun       bool
	// MayOverwrite, if set, selects the versions that are replaced if they differ.
	MayOverwrite func(key string, current *object.Object) bool
	// Concurrency limits the objects whose requests are in flight.
	Concurrency int
	// Report receives each result. Calls do not overlap.
	Report func(Result)
}

// PrefixRestore copies archived objects into a running cluster as ordinary writes, each conditional on the state that it has read (R52).
// It keeps no state of its own: a repetition finds the keys that are done identical.
type PrefixRestore struct {
	Counts [OutcomeCount]atomic.Int64
	// WrittenBytes is the size of the created and overwritten objects.
	WrittenBytes atomic.Int64

	client  *admin.Client
	source  *Source
	point   *archive.Point
	options PrefixOptions
	target  *gateway.Gateway
	// caller has an idempotency key for this run alone, so that a retry is applied once, and a later restore is applied again.
	caller                   object.Caller
	requestSlots, largeSlots *semaphore.Weighted
	isTargetAbsent           bool
	predictor                *writePredictor
	reportMutex              sync.Mutex
}

// NewPrefixRestore returns a restore from point, which is in source, into the cluster of client. Its background work ends with ctx.
func NewPrefixRestore(ctx context.Context, client *admin.Client, source *Source, point *archive.Point, options PrefixOptions) *PrefixRestore {
	gatewayOptions := gateway.GetDefaultOptions()
	gatewayOptions.RetryWindow = client.Settings.Cluster.RetryWindow.GetValue()
	collector.StartUploadReports(ctx, client.Endpoint, client.Watcher, client.Data.GetStreamingVolumes,
		collector.GetDefaultOptions(), slog.New(slog.DiscardHandler))
	return &PrefixRestore{
		client: client, source: source, point: point, options: options,
		caller: object.Caller{AccessKeyID: "tenure-backup-restore", IdempotencyKey: rand.Text()},
		target: gateway.New(gateway.Dependencies{
			Endpoint: client.Endpoint, Watcher: client.Watcher, Data: client.Data, Buckets: client.ControllerClient,
		}, gatewayOptions),
		requestSlots: semaphore.NewWeighted(int64(options.Concurrency)), largeSlots: semaphore.NewWeighted(largeObjectConcurrency),
	}
}

// HasObjects reports whether the archive may have an object under the prefix.
func (r *PrefixRestore) HasObjects(ctx context.Context) (bool, error) {
	errFound := errors.New("an object was found")
	err := r.visitShards(ctx, func(_ context.Context, shard archive.Shard) error {
		return r.visitObjects(shard, func(*archivedObject) error { return errFound })
	})
	if errors.Is(err, errFound) || archive.IsDamage(err) {
		return true, nil
	}
	return false, err
}

// Run restores every key, in a target that exists unless this is a dry run. It returns an error if it stops before each key has a Result.
func (r *PrefixRestore) Run(ctx context.Context) error {
	_, err := r.target.GetBucket(r.options.Target)
	if r.isTargetAbsent = r.options.IsDryRun && errors.Is(err, object.ErrNoSuchBucket); err != nil && !r.isTargetAbsent {
		return fmt.Errorf("bucket %q: %w", r.options.Target, err)
	}
	if r.options.IsDryRun {
		if !r.isTargetAbsent {
			if r.predictor, err = newWritePredictor(r.client, r.options.Target); err != nil {
				return err
			}
		}
		return r.visitShards(ctx, r.restoreShard)
	}
	pin, err := r.pinPoint()
	if err != nil {
		return err
	}
	errIncomplete := errors.New("a repetition may restore the keys that have failed")
	err = pin.runRead(func() error {
		if err := r.visitShards(ctx, r.restoreShard); err != nil || r.Counts[OutcomeFailed].Load() == 0 {
			return err
		}
		return errIncomplete
	})
	if errors.Is(err, errIncomplete) {
		return nil
	}
	return err
}

func (r *PrefixRestore) pinPoint() (*pointPin, error) {
	return r.source.pinPoint(r.point.GetID(), fmt.Sprintf("%q %d %q %q", r.client.Settings.Cluster.ID, r.options.Bucket.ID, r.options.Target, r.options.Prefix))
}

// KeepPoint pins the restore point ahead of Run, so that it outlasts a listing and a confirmation.
func (r *PrefixRestore) KeepPoint() error {
	_, err := r.pinPoint()
	return err
}

func (r *PrefixRestore) visitShards(ctx context.Context, visit func(context.Context, archive.Shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(prefixShardConcurrency)
	for _, shard := range r.point.Shards {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(ctx, shard)
		})
	}
	return group.Wait()
}

func (r *PrefixRestore) visitObjects(shard archive.Shard, visit func(*archivedObject) error) error {
	prefix := archive.GetObjectKey(r.options.Bucket.ID, r.options.Prefix)
	iterator := archive.NewIterator(r.source.Store, shard.Runs)
	for isValid := iterator.SeekGE(prefix); isValid && bytes.HasPrefix(iterator.GetEntry().Key, prefix); isValid = iterator.Next() {
		key, version, err := r.point.FindObject(iterator.GetEntry())
		if version != nil {
			err = visit(&archivedObject{restore: r, name: object.Name{Bucket: r.options.Target, Key: key}, entry: iterator.GetEntry(), version: version})
		}
		if err != nil {
			return err
		}
	}
	return iterator.Err()
}

func (r *PrefixRestore) restoreShard(ctx context.Context, shard archive.Shard) error {
	var batch []*archivedObject
	var batchBytes int64
	visitErr := r.visitObjects(shard, func(added *archivedObject) error {
		if batch = append(batch, added); added.isSmall() {
			batchBytes += added.version.Size
		}
		if len(batch) < prefixBatchCount && batchBytes < prefixBatchBytes {
			return nil
		}
		full := batch
		batch, batchBytes = nil, 0
		return r.restoreBatch(ctx, full)
	})
	if visitErr != nil && !archive.IsDamage(visitErr) {
		return visitErr
	}
	if err := r.restoreBatch(ctx, batch); err != nil || visitErr == nil {
		return err
	}
	return r.recordFailure("", visitErr)
}

// restoreBatch looks all keys up first, so that it reads only the bodies that it needs, and those in few requests.
func (r *PrefixRestore) restoreBatch(ctx context.Context, batch []*archivedObject) error {
	if err := r.runOnObjects(ctx, batch, false, (*archivedObject).lookUpCurrent); err != nil {
		return err
	}
	bodies := make([][]archive.Span, len(batch))
	for index, member := range batch {
		if member.isSmall() && member.needsBody() {
			bodies[index] = member.entry.Body
		}
	}
	// After damage each object reads its own body, so that only the affected ones fail.
	contents, err := readBodies(r.source.Store, bodies)
	if err != nil && !archive.IsDamage(err) {
		return err
	}
	for index, content := range contents {
		batch[index].content = content
	}
	return r.runOnObjects(ctx, batch, true, func(member *archivedObject, ctx context.Context) error {
		outcome, err := member.restoreKey(ctx)
		if err != nil {
			return r.recordFailure(member.name.Key, err)
		}
		result := Result{Key: member.name.Key, Outcome: outcome}
		if member.current != nil {
			result.ETag = member.current.ETag
		}
		if outcome == OutcomeCreated || outcome == OutcomeOverwritten {
			r.WrittenBytes.Add(member.version.Size)
		}
		r.recordResult(result)
		return nil
	})
}

func (r *PrefixRestore) runOnObjects(ctx context.Context, batch []*archivedObject, isTransfer bool, task func(*archivedObject, context.Context) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, member := range batch {
		slots := r.requestSlots
		if isTransfer && !member.isSmall() {
			slots = r.largeSlots
		}
		if slots.Acquire(groupCtx, 1) != nil {
			break
		}
		group.Go(func() error {
			defer slots.Release(1)
			return task(member, groupCtx)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// recordFailure returns an error if err would also fail the other keys.
func (r *PrefixRestore) recordFailure(key string, err error) error {
	_, isRefusal := metadatarpc.FindRefusal(err)
	isRefusal = isRefusal && !errors.Is(err, object.ErrNoSuchBucket)
	switch {
	case archive.IsDamage(err) && r.source.isPruned(r.point.GetID()):
		return r.source.explainError(r.point.GetID(), err)
	case archive.IsDamage(err) || errors.As(err, new(keyError)) || isRefusal:
		r.recordResult(Result{Key: key, Outcome: OutcomeFailed, Err: err})
		return nil
	}
	return fmt.Errorf("restore key %q into bucket %q: %w", key, r.options.Target, err)
}

func (r *PrefixRestore) recordResult(result Result) {
	r.Counts[result.Outcome].Add(1)
	r.reportMutex.Lock()
	defer r.reportMutex.Unlock()
	r.options.Report(result)
}
