package controller

import (
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

// reservedOutcomeCount is the part of controllerrpc.MaxOutcomeCount that S3 requests cannot use, so that they never lock operators out.
const reservedOutcomeCount = 1000

// handleChange decides change, or replays its outcome (R15).
func (t *term) handleChange(change *controllerrpc.Change) (*controllerrpc.Reply, error) {
	if err := change.Validate(); err != nil {
		return nil, err
	}
	published := t.getMap()
	if published.FindOutcome(change.Request.ID) == nil {
		var err error
		if published, err = t.commitChange(change); err != nil {
			return nil, err
		}
	}
	outcome := published.FindOutcome(change.Request.ID)
	if outcome == nil {
		return nil, fmt.Errorf("%w: the deletion of bucket %q is undecided", object.ErrUnavailable, change.Name)
	}
	if outcome.Request != change.Request {
		return &controllerrpc.Reply{MapVersion: published.Version, Refusal: object.ErrRequestMismatch.Code}, nil
	}
	isSetting := change.Kind == controllerrpc.SetWriteRules || change.Kind == controllerrpc.SetLifecycleRules
	if isSetting && outcome.ErrorCode == "" {
		if err := t.waitForOwners(published, change); err != nil {
			return nil, err
		}
	}
	return &controllerrpc.Reply{MapVersion: published.Version, Refusal: outcome.ErrorCode}, nil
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
	outcomeLimit := controllerrpc.MaxOutcomeCount
	if change.Kind <= controllerrpc.SetLifecycleRules {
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
		if refusal := t.applyChange(draft, change); refusal != nil {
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

func (t *term) applyChange(draft *clustermap.Draft, change *controllerrpc.Change) *rpc.Error {
	if change.ExceedsTotalSettings(&draft.Map) {
		return controllerrpc.ErrLimitReached
	}
	switch change.Kind {
	case controllerrpc.PutAccessKey, controllerrpc.DeleteAccessKey:
		return applyAccessKeyChange(draft, change)
	case controllerrpc.DrainServer, controllerrpc.CancelDrain, controllerrpc.DeclareLost:
		return applyDrainChange(draft, change)
	default:
		return applyBucketChange(draft, change, t.runtime.GetWallTime().UnixMilli())
	}
}

func applyBucketChange(draft *clustermap.Draft, change *controllerrpc.Change, wallTime int64) *rpc.Error {
	bucket := draft.FindBucketByName(change.Name)
	switch {
	case change.Kind == controllerrpc.CreateBucket && bucket != nil:
		return object.ErrBucketExists
	case change.Kind == controllerrpc.CreateBucket && len(draft.Buckets) >= controllerrpc.MaxBucketCount:
		return object.ErrTooManyBuckets
	case change.Kind == controllerrpc.CreateBucket:
		draft.CreateBucket(change.Name, wallTime)
	case bucket == nil:
		return object.ErrNoSuchBucket
	case change.Kind == controllerrpc.DeleteBucket:
		return object.ErrBucketNotEmpty
	default:
		changed := *bucket
		if change.Kind == controllerrpc.SetWriteRules {
			changed.WriteRules = change.WriteRules
		} else {
			changed.LifecycleRules = change.LifecycleRules
		}
		draft.UpdateBucket(changed)
	}
	return nil
}

func applyAccessKeyChange(draft *clustermap.Draft, change *controllerrpc.Change) *rpc.Error {
	exists := draft.FindAccessKey(change.Name) != nil
	switch {
	case change.Kind == controllerrpc.DeleteAccessKey && !exists:
		return controllerrpc.ErrNoSuchAccessKey
	case change.Kind == controllerrpc.DeleteAccessKey:
		draft.RemoveAccessKey(change.Name)
	case !exists && len(draft.AccessKeys) >= controllerrpc.MaxAccessKeyCount:
		return controllerrpc.ErrLimitReached
	default:
		draft.PutAccessKey(*change.AccessKey)
	}
	return nil
}

func applyDrainChange(draft *clustermap.Draft, change *controllerrpc.Change) *rpc.Error {
	isStorageServer, drained := draft.FindStorageServer(change.Name) != nil, draft.IsDrained(change.Name)
	switch {
	case !isStorageServer && (change.Kind == controllerrpc.DeclareLost || !drained && draft.FindMemberByName(change.Name) == nil):
		return controllerrpc.ErrNoSuchServer
	case change.Kind != controllerrpc.CancelDrain && !drained && len(draft.DrainedNames) >= controllerrpc.MaxDrainedNameCount:
		return controllerrpc.ErrLimitReached
	case change.Kind == controllerrpc.DeclareLost:
		draft.DeclareLost(change.Name)
	default:
		draft.SetDrained(change.Name, change.Kind == controllerrpc.DrainServer)
	}
	return nil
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
