package controller

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

// applyFunc applies change to draft, or returns a refusal and changes nothing. It runs on the commit goroutine.
type applyFunc func(draft *clustermap.Draft, change *controllerrpc.Change, wallTime time.Time) *rpc.Error

// changeHandler describes one kind of change.
type changeHandler struct {
	// name identifies the kind in the log.
	name  string
	apply applyFunc
	// isS3Operation is set if clients can request the change. It then cannot use the outcomes that are reserved for operators.
	isS3Operation bool
	// waitsForOwners is set if the change is acknowledged only after every owner has the map (R13, R30).
	waitsForOwners bool
	// revokesAccessKey is set if the change can withdraw the permission to delete a bucket. It requires waitsForOwners.
	revokesAccessKey bool
}

var changeHandlers = map[controllerrpc.ChangeKind]changeHandler{
	controllerrpc.CreateBucket:       {name: "create_bucket", apply: createBucket, isS3Operation: true},
	controllerrpc.DeleteBucket:       {name: "delete_bucket", apply: editBucket(refuseOccupiedBucket), isS3Operation: true},
	controllerrpc.SetLifecycleRules:  {name: "set_lifecycle_rules", apply: editBucket(setLifecycleRules), isS3Operation: true, waitsForOwners: true},
	controllerrpc.SetWriteRule:       {name: "set_write_rule", apply: editBucket(changeWriteRule), waitsForOwners: true},
	controllerrpc.DeleteWriteRule:    {name: "delete_write_rule", apply: editBucket(changeWriteRule), waitsForOwners: true},
	controllerrpc.SetPublicPrefix:    {name: "set_public_prefix", apply: editBucket(changePublicPrefix)},
	controllerrpc.DeletePublicPrefix: {name: "delete_public_prefix", apply: editBucket(changePublicPrefix), waitsForOwners: true},
	controllerrpc.SetBucketLimits:    {name: "set_bucket_limits", apply: editBucket(setBucketLimits), waitsForOwners: true},
	controllerrpc.CreateAccessKey:    {name: "create_access_key", apply: createAccessKey},
	controllerrpc.UpdateAccessKey:    {name: "update_access_key", apply: updateAccessKey, waitsForOwners: true, revokesAccessKey: true},
	controllerrpc.RotateAccessKey:    {name: "rotate_access_key", apply: updateAccessKey, waitsForOwners: true, revokesAccessKey: true},
	controllerrpc.DeleteAccessKey:    {name: "delete_access_key", apply: deleteAccessKey, waitsForOwners: true, revokesAccessKey: true},
	controllerrpc.CreateRole:         {name: "create_role", apply: createRole},
	controllerrpc.UpdateRole:         {name: "update_role", apply: updateRole, waitsForOwners: true},
	controllerrpc.DeleteRole:         {name: "delete_role", apply: deleteRole, waitsForOwners: true},
	controllerrpc.DrainServer:        {name: "drain_server", apply: applyDrainChange},
	controllerrpc.CancelDrain:        {name: "cancel_drain", apply: applyDrainChange},
	controllerrpc.DeclareLost:        {name: "declare_server_lost", apply: applyDrainChange},
	controllerrpc.FinalizeUpgrade:    {name: "finalize_upgrade", apply: finalizeUpgrade},

	controllerrpc.StartBackup:         {name: "start_backup", apply: applyBackupChange},
	controllerrpc.StopBackup:          {name: "stop_backup", apply: applyBackupChange},
	controllerrpc.RequestRestorePoint: {name: "request_restore_point", apply: applyBackupChange},
}

// checkResize returns a refusal if a list of rules or grants may not change from the size previous to next.
// A list that does not grow is accepted at any total, so that a cluster at the limit can get below it.
func checkResize(current *clustermap.Map, previous, next controllerrpc.SettingsSize) *rpc.Error {
	growthBytes := next.GetBytes() - previous.GetBytes()
	switch {
	case next.ExceedsLimit():
		return controllerrpc.ErrTooManyRules
	case growthBytes > 0 && controllerrpc.MeasureTotalSettings(current)+growthBytes > controllerrpc.MaxTotalSettingBytes:
		return controllerrpc.ErrLimitReached
	}
	return nil
}

func createBucket(draft *clustermap.Draft, change *controllerrpc.Change, wallTime time.Time) *rpc.Error {
	switch {
	case draft.FindBucketByName(change.Name) != nil:
		return object.ErrBucketExists
	case len(draft.Buckets) >= controllerrpc.MaxBucketCount || draft.NextBucketID >= controllerrpc.MaxID:
		return object.ErrTooManyBuckets
	}
	draft.CreateBucket(change.Name, wallTime.UnixMilli())
	return nil
}

// editBucket returns an applyFunc that passes a copy of the named bucket to edit, and stores it unless edit refuses.
// The copy shares its lists with published maps, so edit must replace a list instead of modifying it.
func editBucket(edit func(current *clustermap.Map, bucket *clustermap.Bucket, change *controllerrpc.Change) *rpc.Error) applyFunc {
	return func(draft *clustermap.Draft, change *controllerrpc.Change, _ time.Time) *rpc.Error {
		bucket := draft.FindBucketByName(change.Name)
		if bucket == nil {
			return object.ErrNoSuchBucket
		}
		edited := *bucket
		refusal := edit(&draft.Map, &edited, change)
		if refusal == nil {
			draft.UpdateBucket(edited)
		}
		return refusal
	}
}

// refuseOccupiedBucket decides the deletions that decideChange has not condemned.
func refuseOccupiedBucket(*clustermap.Map, *clustermap.Bucket, *controllerrpc.Change) *rpc.Error {
	return object.ErrBucketNotEmpty
}

func setLifecycleRules(current *clustermap.Map, bucket *clustermap.Bucket, change *controllerrpc.Change) *rpc.Error {
	previous := bucket.LifecycleRules
	bucket.LifecycleRules = change.LifecycleRules
	return checkResize(current, controllerrpc.MeasureLifecycleRules(previous), controllerrpc.MeasureLifecycleRules(bucket.LifecycleRules))
}

func setBucketLimits(_ *clustermap.Map, bucket *clustermap.Bucket, change *controllerrpc.Change) *rpc.Error {
	change.Limits.ApplyTo(&bucket.Limits)
	return nil
}

func changeWriteRule(current *clustermap.Map, bucket *clustermap.Bucket, change *controllerrpc.Change) *rpc.Error {
	previous := bucket.WriteRules
	bucket.WriteRules = slices.DeleteFunc(slices.Clone(previous), func(rule clustermap.WriteRule) bool { return rule.Prefix == change.Prefix })
	if change.Kind == controllerrpc.SetWriteRule {
		bucket.WriteRules = append(bucket.WriteRules, clustermap.WriteRule{Prefix: change.Prefix, Kind: change.RuleKind})
	} else if len(bucket.WriteRules) == len(previous) {
		return controllerrpc.ErrNoSuchPrefix
	}
	return checkResize(current, controllerrpc.MeasureWriteRules(previous), controllerrpc.MeasureWriteRules(bucket.WriteRules))
}

func changePublicPrefix(current *clustermap.Map, bucket *clustermap.Bucket, change *controllerrpc.Change) *rpc.Error {
	previous := bucket.PublicPrefixes
	bucket.PublicPrefixes = slices.DeleteFunc(slices.Clone(previous), func(prefix string) bool { return prefix == change.Prefix })
	if change.Kind == controllerrpc.SetPublicPrefix {
		bucket.PublicPrefixes = append(bucket.PublicPrefixes, change.Prefix)
	} else if len(bucket.PublicPrefixes) == len(previous) {
		return controllerrpc.ErrNoSuchPrefix
	}
	return checkResize(current, controllerrpc.MeasurePrefixes(previous), controllerrpc.MeasurePrefixes(bucket.PublicPrefixes))
}

func createAccessKey(draft *clustermap.Draft, change *controllerrpc.Change, _ time.Time) *rpc.Error {
	switch {
	case draft.FindAccessKey(change.Name) != nil:
		return controllerrpc.ErrAccessKeyExists
	case len(draft.AccessKeys) >= controllerrpc.MaxAccessKeyCount:
		return controllerrpc.ErrTooManyAccessKeys
	}
	return mergeAccessKey(draft, clustermap.AccessKey{ID: change.Name}, change.AccessKey)
}

func updateAccessKey(draft *clustermap.Draft, change *controllerrpc.Change, wallTime time.Time) *rpc.Error {
	existing := draft.FindAccessKey(change.Name)
	if existing == nil {
		return controllerrpc.ErrNoSuchAccessKey
	}
	key := *existing
	switch {
	case change.Kind != controllerrpc.RotateAccessKey:
	case change.AccessKey.Overlap == 0:
		key.Previous, key.PreviousExpiresAt = nil, 0
	case key.FindPreviousSecret(wallTime.UnixMilli()) != nil:
		// A key holds two secrets, so this rotation would revoke one whose overlap was promised.
		return controllerrpc.ErrRotationInProgress
	default:
		key.Previous, key.PreviousExpiresAt = new(key.GetSecret()), wallTime.Add(change.AccessKey.Overlap).UnixMilli()
	}
	return mergeAccessKey(draft, key, change.AccessKey)
}

// mergeAccessKey stores key with the parts that change sets.
func mergeAccessKey(draft *clustermap.Draft, key clustermap.AccessKey, change *controllerrpc.AccessKeyChange) *rpc.Error {
	if permissions := change.Permissions; permissions != nil {
		if refusal := checkResize(&draft.Map, controllerrpc.MeasureGrants(key.Grants), controllerrpc.MeasureGrants(permissions.Grants)); refusal != nil {
			return refusal
		}
		key.Administrator, key.Grants = permissions.Administrator, permissions.Grants
	}
	if change.ExpiresAt != nil {
		key.ExpiresAt = *change.ExpiresAt
	}
	if change.Secret != nil {
		key.Salt, key.Ciphertext = change.Secret.Salt, change.Secret.Ciphertext
	}
	draft.PutAccessKey(key)
	return nil
}

func deleteAccessKey(draft *clustermap.Draft, change *controllerrpc.Change, _ time.Time) *rpc.Error {
	if draft.FindAccessKey(change.Name) == nil {
		return controllerrpc.ErrNoSuchAccessKey
	}
	draft.RemoveAccessKey(change.Name)
	return nil
}

func applyDrainChange(draft *clustermap.Draft, change *controllerrpc.Change, _ time.Time) *rpc.Error {
	isStorageServer, drained := draft.FindStorageServer(change.Name) != nil, draft.IsDrained(change.Name)
	switch {
	case !isStorageServer && drained && change.Kind == controllerrpc.DeclareLost: // An earlier declaration has already removed it from the map.
	case !isStorageServer && (change.Kind == controllerrpc.DeclareLost || !drained && !change.IsMetadataServer && draft.FindMemberByName(change.Name) == nil):
		return controllerrpc.ErrNoSuchServer
	case change.Kind != controllerrpc.CancelDrain && !drained && len(draft.DrainedNames) >= controllerrpc.MaxDrainedNameCount:
		return controllerrpc.ErrTooManyDrainedNames
	case !drained && change.CheckedDrains != nil && slices.ContainsFunc(draft.DrainedNames, func(name string) bool { return !slices.Contains(change.CheckedDrains.DrainedNames, name) }):
		return controllerrpc.ErrDrainsChanged
	case change.Kind == controllerrpc.DeclareLost:
		draft.DeclareLost(change.Name)
	default:
		draft.SetDrained(change.Name, change.Kind == controllerrpc.DrainServer)
	}
	return nil
}
