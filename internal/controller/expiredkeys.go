package controller

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// applyWithinLimits is apply, after the deletion of the expired access keys whose space in the map change needs. It deletes none if
// change is refused. Other expired keys stay, so that an operator can renew them and their clients learn the cause of the 403.
func applyWithinLimits(apply applyFunc, draft *clustermap.Draft, change *controllerrpc.Change, wallTime time.Time) (deletedIDs []string, refusal *rpc.Error) {
	if refusal = apply(draft, change, wallTime); !isLimitRefusal(refusal) {
		return nil, refusal
	}
	trial := clustermap.NewDraft(&draft.Map)
	for _, key := range listExpiredKeys(&draft.Map, wallTime) {
		isChangedKey := change.AccessKey != nil && key.ID == change.Name
		if isChangedKey || len(key.Grants) == 0 && errors.Is(refusal, controllerrpc.ErrLimitReached) {
			continue
		}
		trial.RemoveAccessKey(key.ID)
		deletedIDs = append(deletedIDs, key.ID)
		if refusal = apply(trial, change, wallTime); !isLimitRefusal(refusal) {
			break
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	for _, id := range deletedIDs {
		draft.RemoveAccessKey(id) // This is a revocation for the key's requests in progress (R30).
	}
	return deletedIDs, apply(draft, change, wallTime)
}

// isLimitRefusal reports whether refusal names a limit that access keys count toward.
func isLimitRefusal(refusal *rpc.Error) bool {
	return refusal != nil && (errors.Is(refusal, controllerrpc.ErrTooManyAccessKeys) || errors.Is(refusal, controllerrpc.ErrLimitReached))
}

// listExpiredKeys returns the access keys that have expired at wallTime, in ascending order of ExpiresAt.
func listExpiredKeys(current *clustermap.Map, wallTime time.Time) []clustermap.AccessKey {
	expired := slices.DeleteFunc(slices.Clone(current.AccessKeys), func(key clustermap.AccessKey) bool { return !key.IsExpired(wallTime.UnixMilli()) })
	slices.SortStableFunc(expired, func(left, right clustermap.AccessKey) int { return cmp.Compare(left.ExpiresAt, right.ExpiresAt) })
	return expired
}
