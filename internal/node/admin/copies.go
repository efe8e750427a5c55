package admin

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
)

const (
	// Collection regards space as short once less than 1/spaceMarginDivisor of the used bytes is free. A conversion must end above that.
	spaceMarginDivisor = 16
	// maxStoredRatio bounds the estimate of the bytes that a volume stores for each live byte.
	maxStoredRatio = 1.5
)

// errUnknownSpace ends once a new planner has heard from the storage servers.
var errUnknownSpace = errors.New("the free space is unknown")

// CheckThirdCopy returns an error if the running storage servers cannot give byteCount more live bytes a third copy, beside the conversions in progress.
// It waits up to usageTimeout for their reports.
func (c *Client) CheckThirdCopy(byteCount int64) error {
	runtime := c.Endpoint.Runtime
	for deadline := runtime.Now() + usageTimeout; ; runtime.Sleep(usagePollInterval) {
		if err := c.ReadStatus().checkThirdCopy(byteCount); !errors.Is(err, errUnknownSpace) || runtime.Now() >= deadline {
			return err
		}
	}
}

func (s *Status) checkThirdCopy(byteCount int64) error {
	if s.Controller == "" {
		return fmt.Errorf("%w: %s", errUnknownSpace, s.FormatProblems())
	}
	// A server that is configured and has never joined has no Storage, and adds no space.
	unreported := s.listNodeNames(func(node *NodeStatus) bool {
		return node.Storage != nil && !node.hasFailed() && node.mayHoldUnreportedVolumes()
	})
	if len(unreported) > 0 {
		return fmt.Errorf("%w: the planner has no report of %s; see 'tenure status'", errUnknownSpace, formatNames(unreported))
	}
	var usedBytes, liveBytes int64
	hostUsedBytes, hostFreeBytes := map[string]int64{}, map[string]int64{}
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.Role == config.RoleStorage && node.Storage != nil {
			if usedBytes += node.Storage.UsedBytes; !node.hasFailed() && node.State != StateDraining && node.State != StateDrained {
				hostUsedBytes[node.Host] += node.Storage.UsedBytes
				hostFreeBytes[node.Host] += node.Storage.FreeBytes
			}
		}
	}
	if len(hostFreeBytes) < clustermap.MaxReplicaCount {
		return fmt.Errorf("three copies need running storage servers on 3 hosts, and they are on %d; add a server on another host first", len(hostFreeBytes))
	}
	for _, bucket := range s.Buckets {
		if liveBytes += (bucket.ObjectBytes + bucket.UploadBytes) * int64(bucket.CopyCount); bucket.CopyCount == clustermap.MaxReplicaCount {
			byteCount, liveBytes = byteCount+bucket.UnconvertedBytes, liveBytes-bucket.UnconvertedBytes
		}
	}
	// A volume is copied with its garbage.
	neededBytes := int64(float64(byteCount) * min(max(float64(usedBytes)/float64(max(liveBytes, 1)), 1), maxStoredRatio))
	var availableBytes int64
	for _, host := range slices.Sorted(maps.Keys(hostFreeBytes)) {
		// A host takes only the copies of the volumes that it does not have. Those are spread as the used space is.
		absentShare := max(0, 1-clustermap.MinReplicaCount*float64(hostUsedBytes[host])/float64(max(usedBytes, 1)))
		spareBytes := max(0, hostFreeBytes[host]*spaceMarginDivisor-hostUsedBytes[host]) / (spaceMarginDivisor + 1)
		availableBytes += min(spareBytes, int64(absentShare*float64(neededBytes))+1)
	}
	// With exactly three hosts the shares add up to 1. More hosts add up to more.
	if missingBytes := neededBytes - availableBytes; missingBytes > neededBytes/100 {
		return fmt.Errorf("the third copies need about %s, and %s is missing on the hosts that can take them; add a server or delete objects first",
			FormatBytes(neededBytes), FormatBytes(missingBytes))
	}
	return nil
}

// CountReducedVolumes returns the number of volumes that the drain of a storage server leaves with two of three replicas, because no other host remains.
func (s *Status) CountReducedVolumes(drained *NodeStatus) (count int) {
	staysInService := func(node *NodeStatus) bool {
		return node.Role == config.RoleStorage && node != drained && node.State != StateDraining && node.State != StateDrained && !node.hasFailed()
	}
	if drained.Role != config.RoleStorage || s.countHosts(clustermap.MaxReplicaCount, staysInService) >= clustermap.MaxReplicaCount {
		return 0
	}
	for volume := range s.listedVolumes.IterateVolumes() {
		if volume.HasServer(drained.Name) && len(volume.Replicas) == clustermap.MaxReplicaCount && !volume.HasExtraReplica() {
			count++
		}
	}
	return count
}

// addCopyCountProblems reports the volumes and buckets that have another number of copies than they should.
func (s *Status) addCopyCountProblems(source *snapshot) {
	if count := s.Volumes.MissingReplicaCount; count > 0 {
		remedy := "repair adds the third"
		if hostCount := s.countHosts(clustermap.MaxReplicaCount, (*NodeStatus).isWritableStorage); hostCount < clustermap.MaxReplicaCount {
			remedy = fmt.Sprintf("the third needs running storage servers with free space on 3 hosts, and they are on %d", hostCount)
		}
		s.addProblem(KindCopiesMissing, nil, "%s two copies in place of three; %s", formatCount(count, "volume has", "volumes have"), remedy)
	}
	s.addConversionProblem(source)
}

// addConversionProblem regards a conversion as finished only if complete, current counts show that.
func (s *Status) addConversionProblem(source *snapshot) {
	var descriptions []string
	converting := slices.DeleteFunc(slices.Clone(s.Buckets), func(bucket BucketStatus) bool { return bucket.UnconvertedBytes == 0 })
	for _, bucket := range converting[:min(len(converting), MaxSummaryRows)] {
		descriptions = append(descriptions, fmt.Sprintf("%s to %s, with %s left", bucket.Name, bucket.FormatCopies(), FormatBytes(bucket.UnconvertedBytes)))
	}
	if len(converting) > 0 {
		s.addProblem(KindBucketsConverting, nil, "%s to another number of copies: %s",
			formatCount(len(converting), "bucket is being converted", "buckets are being converted"), strings.Join(descriptions, "; "))
	} else if names := source.listUncountedConversions(); len(names) > 0 {
		s.addProblem(KindBucketsConverting, nil, "the conversion of %s to another number of copies may be unfinished: not every shard has been counted yet",
			formatNames(names))
	}
}

// listUncountedConversions names the buckets whose copy count has ever changed, and whose usage is missing, incomplete or from before the change.
func (s *snapshot) listUncountedConversions() (names []string) {
	countedCopies := map[clustermap.BucketID]int{}
	if s.usage != nil && s.usage.IsComplete {
		for _, bucket := range s.usage.Buckets {
			countedCopies[bucket.ID] = bucket.Limits.GetCopyCount()
		}
	}
	for index := range s.current.Buckets {
		if bucket := &s.current.Buckets[index]; bucket.CopiesChangedAt != 0 && countedCopies[bucket.ID] != bucket.Limits.GetCopyCount() {
			names = append(names, bucket.Name)
		}
	}
	return names
}

// FormatCopies returns the copy count, and the share of the bytes that have it unless all do, such as "3 (42% done)".
func (b BucketStatus) FormatCopies() string {
	if b.UnconvertedBytes == 0 {
		return fmt.Sprint(b.CopyCount)
	}
	totalBytes := max(b.ObjectBytes+b.UploadBytes, b.UnconvertedBytes)
	return fmt.Sprintf("%d (%d%% done)", b.CopyCount, 100*(totalBytes-b.UnconvertedBytes)/totalBytes)
}
