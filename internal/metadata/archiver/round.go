package archiver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
)

// paceDivisor divides the interval into the time over which owners spread a round. A point is then up to 1.5 intervals old.
const paceDivisor = 2

// newHead returns the head of a round before any shard is shipped. base is empty if the archive starts anew.
func newHead(round clustermap.Version, settings *clustermap.BackupSettings, base *archive.Point, cut *takenCut) *archive.Point {
	current := cut.clusterMap
	head := &archive.Point{Round: round, Time: cut.wallTime.UnixMilli(), Map: stripMap(current), ScanBefore: base.ScanBefore}
	head.Shards = make([]archive.Shard, len(current.Shards))
	copy(head.Shards, base.Shards)
	if !base.IsConsistent {
		head.AddedBytes = base.AddedBytes
	}
	for position := range current.Buckets {
		bucket := &current.Buckets[position]
		if !settings.IncludesBucket(bucket) {
			continue
		}
		head.Buckets = append(head.Buckets, bucket.ID)
		// R50: no journal has the earlier objects of a bucket that was omitted, or what merges have dropped under a group that is gone.
		if bucket.ID < base.Map.NextBucketID && !base.IncludesBucket(bucket.ID) || bucket.Retention.GroupRemovedAt > base.Map.Version {
			head.ScanBefore = current.Version
		}
	}
	if current.ClusterVersion >= archive.ClaimVersion {
		head.Buckets = append(head.Buckets, listDeletedBuckets(settings, base, current)...)
		slices.Sort(head.Buckets)
	}
	return head
}

// listDeletedBuckets returns the deleted buckets whose covered objects still answer retries (R21), unless the archive has omitted them.
func listDeletedBuckets(settings *clustermap.BackupSettings, base *archive.Point, current *clustermap.Map) (ids []clustermap.BucketID) {
	for _, outcome := range current.Outcomes {
		id := outcome.DeletedBucketID
		isComplete := id >= base.Map.NextBucketID || base.IncludesBucket(id)
		if current.IsBucketDeleted(id) && isComplete && settings.IncludesBucket(&clustermap.Bucket{Name: outcome.DeletedBucketName}) {
			ids = append(ids, id)
		}
	}
	return ids
}

// stripMap returns what a restore needs of current.
func stripMap(current *clustermap.Map) clustermap.Map {
	stripped := *current
	stripped.Controller, stripped.ControllerDeficit, stripped.Planner, stripped.StorageFull = 0, 0, 0, false
	stripped.Shards, stripped.Volumes = make([]clustermap.Shard, len(current.Shards)), clustermap.VolumeList{}
	stripped.Members, stripped.StorageServers, stripped.DrainedNames, stripped.FormerDisks = nil, nil, nil, nil
	stripped.SealedLogs, stripped.LogSeals, stripped.Handoffs, stripped.Terms, stripped.RefusedTerms, stripped.Backup = nil, nil, nil, nil, nil, nil
	return stripped
}

// roundResult is what the owners have added to a head.
type roundResult struct {
	pendingCount int
	// hasShards is set if an owner has stored a shard, which may still be pending.
	hasShards                   bool
	hasLostBody, hasMissingFile bool
	// err is the cause of one of the pending shards. It is nil if they only need another round.
	err error
}

// shipHead has the owners ship cut, and updates head with the shards that they have stored.
func (c *coordinator) shipHead(target store.Store, backup *clustermap.Backup, cut *takenCut, head *archive.Point, missingFiles []archive.FileID) roundResult {
	request := shipRequest{CutID: cut.id, MapVersion: head.Map.Version, ScanBefore: head.ScanBefore, Buckets: head.Buckets, ClusterTime: head.Map.ClusterTime}
	request.MissingFiles, request.CapacityBytes = missingFiles, c.getSpaceEstimate(&backup.Settings).capacityBytes
	replies := make([]*shipReply, len(cut.owners))
	result := roundResult{pendingCount: len(head.Shards), hasMissingFile: len(missingFiles) > 0}
	result.err = c.callOwners(cut.owners, func(position int, owner *clustermap.Member) error {
		reply, err := c.waitForShipment(owner, backup, request)
		if err == nil {
			err = checkLastFiles(target, reply)
		}
		if err == nil {
			if replies[position] = reply; reply.Failure == "" {
				return nil
			}
			err = errors.New(reply.Failure)
		}
		return transientError{fmt.Errorf("%s: %w", owner.Name, err)}
	})
	for _, reply := range slices.DeleteFunc(replies, func(reply *shipReply) bool { return reply == nil }) {
		head.AddedBytes, result.hasLostBody = head.AddedBytes+reply.AddedBytes, result.hasLostBody || reply.HasLostBody
		for _, shipped := range reply.Shards {
			if head.Shards[shipped.ID], result.hasShards = shipped.State, true; !shipped.LacksBodies {
				result.pendingCount--
			}
		}
	}
	return result
}

func (c *coordinator) waitForShipment(owner *clustermap.Member, backup *clustermap.Backup, request shipRequest) (*shipReply, error) {
	runtime := c.Endpoint.Runtime
	for contactedAt := runtime.Now(); ; {
		current := c.Watcher.GetMap()
		if !c.isCoordinator(current) || current.Backup.ChosenAt != backup.ChosenAt {
			return nil, errSuperseded
		}
		// Nothing is paced while an operator waits, or the archive is behind.
		if request.PaceDuration = 0; !isUrgent(current.Backup) {
			request.PaceDuration = min(backup.Settings.Interval, c.options.MaxRoundInterval) / paceDivisor
		}
		reply, err := shipCut.CallWhile(c.relayed, owner.GetPeer(), pollDuration+callTimeout, new(request), checkInterval, func() bool { return c.isMember(owner) })
		switch {
		case err == nil && reply.IsDone:
			return reply, nil
		case err == nil:
			contactedAt = runtime.Now()
		case errors.Is(err, errUnknownCut) || !c.isMember(owner) || runtime.Now()-contactedAt > contactTimeout:
			return nil, err
		default:
			runtime.Sleep(checkInterval)
		}
	}
}

// checkLastFiles fails if an owner has written to a directory that this server does not see, such as a copy on its own disk.
func checkLastFiles(target store.Store, reply *shipReply) (err error) {
	for _, id := range reply.LastFiles {
		if _, getErr := target.Get(id.GetName(), 0, 1); getErr != nil {
			err = cmp.Or(err, fmt.Errorf("the planner cannot read a file that this server has stored; all must mount one file system: %w", getErr))
		}
	}
	return err
}
