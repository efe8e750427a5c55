package controller

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/object"
)

// reservedOutcomeCount is the part of controllerrpc.MaxOutcomeCount that S3 requests cannot use, so that they never lock operators out.
const reservedOutcomeCount = 1000

// handleChange decides change, or replays its outcome (R15).
func (t *term) handleChange(change *controllerrpc.Change) (*controllerrpc.Reply, error) {
	handler, isKnown := changeHandlers[change.Kind]
	if !isKnown {
		return nil, fmt.Errorf("%w: unknown change kind=%d", controllerrpc.ErrInvalidRequest, change.Kind)
	}
	if err := change.Validate(); err != nil {
		return nil, err
	}
	published := t.getMap()
	if published.FindOutcome(change.Request.ID) == nil {
		// A controller that fails after the commit logs no outcome, so the request is logged before it.
		t.logChange("administrative change requested", change)
		var err error
		if published, err = t.commitChange(change); err != nil {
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
	t.logChange("administrative change decided", change, "outcome", cmp.Or(refusal, "applied"), "map_version", published.Version)
	if handler.waitsForOwners && refusal == "" {
		if err := t.waitForOwners(published, change); err != nil {
			return nil, err
		}
	}
	return &controllerrpc.Reply{MapVersion: published.Version, Refusal: refusal}, nil
}

// logChange calls the log handler directly, so that no log level suppresses the record.
func (t *term) logChange(message string, change *controllerrpc.Change, attributes ...any) {
	record := slog.NewRecord(t.runtime.GetWallTime(), slog.LevelInfo, message, 0)
	record.Add("change", changeHandlers[change.Kind].name, "request_id", hex.EncodeToString([]byte(change.Request.ID)))
	record.Add(change.ListLogAttributes()...)
	record.Add(attributes...)
	_ = t.dependencies.Logger.Handler().Handle(context.Background(), record)
}

// waitForOwners returns once every owner uses a map that includes change, as published does.
// It remembers a success, which a retry needs if the check outlasted the client's attempt.
func (t *term) waitForOwners(published *clustermap.Map, change *controllerrpc.Change) error {
	bucket, enforced := published.FindBucketByName(change.Name), t.enforced.Load()
	if bucket == nil || enforced != nil && enforced.FindOutcome(change.Request.ID) != nil {
		return nil
	}
	_, err := t.checkBucket(bucket.ID, published.Version)
	if err == nil {
		t.enforced.Store(published)
	}
	return err
}

// checkBucket succeeds once every owner uses a map of at least version.
func (t *term) checkBucket(bucket clustermap.BucketID, version clustermap.Version) (empty bool, err error) {
	empty, err = metadataclient.CheckBucket(t.dependencies.Endpoint, t.dependencies.Watcher, bucket, version, t.options.BarrierTimeout)
	if err != nil {
		return false, fmt.Errorf("%w: check bucket ID=%d: %s", object.ErrUnavailable, bucket, err.Error())
	}
	return empty, nil
}

// commitChange returns a published map that holds the outcome of change, unless a deletion is still undecided.
func (t *term) commitChange(change *controllerrpc.Change) (*clustermap.Map, error) {
	// Condemning a bucket pauses its requests, so a bucket that holds objects is refused without that.
	var occupied clustermap.BucketID
	current := t.getMap()
	if bucket := current.FindBucketByName(change.Name); change.Kind == controllerrpc.DeleteBucket && bucket != nil && !bucket.Condemned {
		empty, err := t.checkBucket(bucket.ID, current.Version)
		if err != nil {
			return nil, err
		}
		if !empty {
			occupied = bucket.ID
		}
	}
	var rejection error
	published, err := t.submitTransition(func(draft *clustermap.Draft) { rejection = t.decideChange(draft, change, occupied) })
	if err != nil {
		return nil, err
	}
	if rejection != nil || published.FindOutcome(change.Request.ID) != nil {
		return published, rejection
	}
	t.committed.WaitUntil(t.runtime, t.options.BarrierTimeout, func() bool {
		bucket := t.getMap().FindBucketByName(change.Name)
		return bucket == nil || !bucket.Condemned
	})
	return t.getMap(), nil
}

// decideChange records an outcome or condemns a bucket. It returns an error if it can do neither now.
func (t *term) decideChange(draft *clustermap.Draft, change *controllerrpc.Change, occupied clustermap.BucketID) error {
	handler, outcomeLimit := changeHandlers[change.Kind], controllerrpc.MaxOutcomeCount
	if handler.isS3Operation {
		outcomeLimit -= reservedOutcomeCount
	}
	bucket := draft.FindBucketByName(change.Name)
	switch {
	case draft.FindOutcome(change.Request.ID) != nil:
	case change.StampedAt.Add(t.options.StampMargin) < draft.ClusterTime:
		return fmt.Errorf("%w: the request is older than margin=%s", object.ErrUnavailable, t.options.StampMargin)
	case len(draft.Outcomes) >= outcomeLimit:
		return fmt.Errorf("%w: %d bucket operations were made within the retry window", object.ErrUnavailable, len(draft.Outcomes))
	case change.Kind == controllerrpc.DeleteBucket && bucket != nil && bucket.Condemned:
	case change.Kind == controllerrpc.DeleteBucket && bucket != nil && bucket.ID != occupied:
		condemned := *bucket
		condemned.Condemned, condemned.Deletion = true, change.Request
		draft.UpdateBucket(condemned)
	default:
		errorCode := ""
		if refusal := handler.apply(draft, change, t.runtime.GetWallTime()); refusal != nil {
			errorCode = refusal.Code
		}
		draft.RecordOutcome(change.Request, errorCode)
	}
	return nil
}

// getOutcomeCutoff returns the time before which decisions are outside the retry window and its margin.
// The first advance after a decision may count time from before it, so a retry's stamp can exceed the window by that much.
func (t *term) getOutcomeCutoff(draft *clustermap.Draft) clustermap.ClusterTime {
	return draft.ClusterTime.Add(-t.options.OutcomeRetention - t.options.StampMargin - t.options.getMaxTimeAdvance())
}

// startBucketDeletions resolves each condemned bucket, whichever controller condemned it (R19).
// Only one goroutine resolves a bucket, so the bucket stays condemned from its check to its removal.
func (t *term) startBucketDeletions() {
	current := t.getMap()
	for _, bucket := range current.Buckets {
		if !bucket.Condemned || t.deleting[bucket.ID] {
			continue
		}
		t.deleting[bucket.ID] = true
		t.runtime.Go(func() {
			empty, err := t.checkBucket(bucket.ID, current.Version)
			t.submitUntilEnd(func(draft *clustermap.Draft) {
				delete(t.deleting, bucket.ID)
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
