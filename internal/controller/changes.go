package controller

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// changeExecutor decides changes of configuration exactly once, and completes the deletion of buckets.
type changeExecutor struct {
	maps     mapPublisher
	endpoint rpc.Endpoint
	runtime  sched.Runtime
	watcher  clustermap.Watcher
	options  *Options
	logger   *slog.Logger
	// committed is broadcast after each commit of a map.
	committed *sched.Condition
	// enforced is a map that every owner is known to have, or nil.
	enforced atomic.Pointer[clustermap.Map]
	// deleting holds the condemned buckets that are being checked. Only the commit goroutine uses it.
	deleting map[clustermap.BucketID]bool
}

// handleChange decides change, or replays its outcome (R15).
func (e *changeExecutor) handleChange(change *controllerrpc.Change) (*controllerrpc.Reply, error) {
	handler, isKnown := changeHandlers[change.Kind]
	if !isKnown {
		return nil, fmt.Errorf("%w: unknown change kind=%d", controllerrpc.ErrInvalidRequest, change.Kind)
	}
	if err := cmp.Or(change.Validate(), e.checkClusterVersion(change)); err != nil {
		return nil, err
	}
	published := e.maps.getMap()
	if published.FindOutcome(change.Request.ID) == nil {
		// A controller that fails after the commit logs no outcome, so the request is logged before it.
		e.logChange("administrative change requested", change)
		var err error
		if published, err = e.commitChange(change); err != nil {
			return nil, err
		}
	}
	outcome := published.FindOutcome(change.Request.ID)
	if outcome == nil {
		return nil, fmt.Errorf("%w: the deletion of bucket %q is undecided", object.ErrUnavailable, change.Name)
	}
	refusal := outcome.ErrorCode
	if outcome.Request != change.Request {
		refusal = object.ErrRequestMismatch.Code
	}
	e.logChange("administrative change decided", change, "outcome", cmp.Or(refusal, "applied"), "map_version", published.Version)
	// An operator who repeats a deletion that timed out learns that the entry is absent, and must not learn it before the owners.
	isAbsent := refusal == controllerrpc.ErrNoSuchAccessKey.Code || refusal == controllerrpc.ErrNoSuchPrefix.Code || refusal == controllerrpc.ErrNoSuchRole.Code
	// A rotation with an overlap revokes nothing, and a failed wait would keep its new secret from the operator.
	hasOverlap := change.AccessKey != nil && change.AccessKey.Overlap > 0
	if handler.waitsForOwners && !hasOverlap && (refusal == "" || isAbsent) {
		if err := e.waitForOwners(published, change); err != nil {
			return nil, err
		}
		if handler.revokesAccessKey && !e.waitForBucketDeletions(published) {
			return nil, fmt.Errorf("%w: a bucket deletion in map version %d is undecided", object.ErrUnavailable, published.Version)
		}
	}
	return &controllerrpc.Reply{MapVersion: published.Version, Refusal: refusal}, nil
}

// logChange calls the log handler directly, so that no log level suppresses the record.
func (e *changeExecutor) logChange(message string, change *controllerrpc.Change, attributes ...any) {
	record := slog.NewRecord(e.runtime.GetWallTime(), slog.LevelInfo, message, 0)
	record.Add("change", changeHandlers[change.Kind].name, "request_id", hex.EncodeToString([]byte(change.Request.ID)))
	record.Add(change.ListLogAttributes()...)
	record.Add(attributes...)
	_ = e.logger.Handler().Handle(context.Background(), record)
}

// waitForOwners returns once every owner uses a map that includes change, as published does.
// It remembers a success, which a retry needs if the check outlasted the client's attempt.
func (e *changeExecutor) waitForOwners(published *clustermap.Map, change *controllerrpc.Change) error {
	if enforced := e.enforced.Load(); enforced != nil && enforced.FindOutcome(change.Request.ID) != nil {
		return nil
	}
	if err := metadataclient.WaitForOwners(e.endpoint, e.watcher, published.Version, barrierTimeout); err != nil {
		return fmt.Errorf("%w: wait for the owners to use map version %d: %s", object.ErrUnavailable, published.Version, err.Error())
	}
	e.enforced.Store(published)
	return nil
}

// waitForBucketDeletions reports whether every condemnation of a bucket in published was resolved within barrierTimeout.
// Only a condemnation checks its sender's permission, so it must be resolved before a later revocation is acknowledged (R30).
func (e *changeExecutor) waitForBucketDeletions(published *clustermap.Map) bool {
	return e.committed.WaitUntil(e.runtime, barrierTimeout, func() bool {
		return !slices.ContainsFunc(e.maps.getMap().Buckets, func(bucket clustermap.Bucket) bool {
			if !bucket.Condemned {
				return false
			}
			earlier := published.FindBucket(bucket.ID)
			return earlier != nil && earlier.Deletion == bucket.Deletion
		})
	})
}

// checkBucket succeeds once every owner uses a map of at least version.
func (e *changeExecutor) checkBucket(bucket clustermap.BucketID, version clustermap.Version) (empty bool, err error) {
	empty, err = metadataclient.CheckBucket(e.endpoint, e.watcher, bucket, version, barrierTimeout)
	if err != nil {
		return false, fmt.Errorf("%w: check bucket ID=%d: %s", object.ErrUnavailable, bucket, err.Error())
	}
	return empty, nil
}

// commitChange returns a published map that holds the outcome of change, unless a deletion is still undecided.
func (e *changeExecutor) commitChange(change *controllerrpc.Change) (*clustermap.Map, error) {
	// Condemning a bucket pauses its requests, so a bucket that holds objects is refused without that.
	var occupied clustermap.BucketID
	current := e.maps.getMap()
	if bucket := current.FindBucketByName(change.Name); change.Kind == controllerrpc.DeleteBucket && bucket != nil && !bucket.Condemned {
		empty, err := e.checkBucket(bucket.ID, current.Version)
		if err != nil {
			return nil, err
		}
		if !empty {
			occupied = bucket.ID
		}
	}
	var rejection error
	var deletedKeyIDs []string
	published, err := e.maps.submitTransition(func(draft *clustermap.Draft) { deletedKeyIDs, rejection = e.decideChange(draft, change, occupied) })
	if err != nil {
		return nil, err
	}
	for _, id := range deletedKeyIDs {
		e.logChange("expired access key deleted", change, "deleted_access_key", id)
	}
	if rejection != nil || published.FindOutcome(change.Request.ID) != nil {
		return published, rejection
	}
	e.committed.WaitUntil(e.runtime, barrierTimeout, func() bool {
		bucket := e.maps.getMap().FindBucketByName(change.Name)
		return bucket == nil || !bucket.Condemned
	})
	return e.maps.getMap(), nil
}

// decideChange records an outcome or condemns a bucket. It returns an error if it can do neither now. deletedKeyIDs is that of applyWithinLimits.
func (e *changeExecutor) decideChange(draft *clustermap.Draft, change *controllerrpc.Change, occupied clustermap.BucketID) (deletedKeyIDs []string, err error) {
	handler, outcomeLimit := changeHandlers[change.Kind], controllerrpc.MaxOutcomeCount
	if handler.isS3Operation {
		outcomeLimit = controllerrpc.MaxS3OutcomeCount
	}
	bucket := draft.FindBucketByName(change.Name)
	switch {
	case draft.FindOutcome(change.Request.ID) != nil:
	case change.StampedAt.Add(e.options.StampMargin) < draft.ClusterTime:
		return nil, fmt.Errorf("%w: the request is older than margin=%s", object.ErrUnavailable, e.options.StampMargin)
	case len(draft.Outcomes) >= outcomeLimit:
		return nil, fmt.Errorf("%w: %d bucket operations were made within the retry window", object.ErrUnavailable, len(draft.Outcomes))
	case change.Kind == controllerrpc.DeleteBucket && bucket != nil && bucket.Condemned:
	case change.Authorization != nil && draft.IsRevoked(*change.Authorization, clustermap.PermitAdministrator, change.Name, ""):
		draft.RecordOutcome(change.Request, object.ErrAccessRevoked.Code)
	case change.Kind == controllerrpc.DeleteBucket && bucket != nil && bucket.ID != occupied:
		condemned := *bucket
		condemned.Condemned, condemned.Deletion = true, change.Request
		draft.UpdateBucket(condemned)
	default:
		var errorCode string
		var refusal *rpc.Error
		if deletedKeyIDs, refusal = applyWithinLimits(handler.apply, draft, change, e.runtime.GetWallTime()); refusal != nil {
			errorCode = refusal.Code
		} else if change.Kind == controllerrpc.CreateBucket && e.options.BucketCopyCount > clustermap.MinReplicaCount {
			created := *draft.FindBucketByName(change.Name)
			created.Limits.CopyCount = e.options.BucketCopyCount
			draft.UpdateBucket(created)
		}
		draft.RecordOutcome(change.Request, errorCode)
	}
	return deletedKeyIDs, nil
}

// getOutcomeCutoff returns the time before which decisions are outside the retry window and its margin.
// The first advance after a decision may count time from before it, so a retry's stamp can exceed the window by that much.
func (e *changeExecutor) getOutcomeCutoff(draft *clustermap.Draft) clustermap.ClusterTime {
	return draft.ClusterTime.Add(-e.options.OutcomeRetention - e.options.StampMargin - e.options.getMaxTimeAdvance())
}

// startBucketDeletions resolves each condemned bucket, whichever controller condemned it (R19).
// Only one goroutine resolves a bucket, so the bucket stays condemned from its check to its removal.
func (e *changeExecutor) startBucketDeletions() {
	current := e.maps.getMap()
	for _, bucket := range current.Buckets {
		if !bucket.Condemned || e.deleting[bucket.ID] {
			continue
		}
		e.deleting[bucket.ID] = true
		e.runtime.Go(func() {
			empty, err := e.checkBucket(bucket.ID, current.Version)
			e.maps.submitUntilEnd(func(draft *clustermap.Draft) {
				delete(e.deleting, bucket.ID)
				if empty {
					draft.RemoveBucket(bucket.ID)
					draft.RecordOutcome(bucket.Deletion, "")
					return
				}
				restored := *draft.FindBucket(bucket.ID)
				restored.Condemned, restored.Deletion = false, clustermap.Request{}
				draft.UpdateBucket(restored)
				if err == nil {
					draft.RecordOutcome(bucket.Deletion, object.ErrBucketNotEmpty.Code)
				}
			})
		})
	}
}
