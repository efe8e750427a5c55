package collector

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

// toleranceDivisor: ScanEntryCount and Lifetime drift for all volumes of a group at once, so they count as changed only beyond 1/toleranceDivisor.
const toleranceDivisor = 8

func getUsageID(volume volumeUsage) clustermap.VolumeID { return volume.ID }

func searchUsage(volumes []volumeUsage, id clustermap.VolumeID) (int, bool) {
	return slices.BinarySearchFunc(volumes, id, func(volume volumeUsage, id clustermap.VolumeID) int { return cmp.Compare(volume.ID, id) })
}

// addUsages adds added to sums, which it reuses. Both are sorted by ID.
func addUsages(sums, added []volumeUsage) []volumeUsage {
	return usage.AddItems(sums, added, getUsageID, func(left, right volumeUsage) volumeUsage {
		return volumeUsage{
			left.ID, left.LiveBytes + right.LiveBytes, left.ScanEntryCount + right.ScanEntryCount, max(left.Lifetime, right.Lifetime),
			left.MisplacedBytes + right.MisplacedBytes, left.NeedsThreeCopies || right.NeedsThreeCopies, left.HasCachedObjects || right.HasCachedObjects,
		}
	})
}

func isWithinTolerance[Value ~int64](reported, actual Value) bool {
	return max(reported-actual, actual-reported) <= min(reported, actual)/toleranceDivisor
}

// setChanges makes r hold the changes from base to volumes. Both are sorted by ID.
func (r *usageReport) setChanges(base, volumes []volumeUsage) {
	for _, volume := range volumes {
		for ; len(base) > 0 && base[0].ID < volume.ID; base = base[1:] {
			r.RemovedVolumes = append(r.RemovedVolumes, base[0].ID)
		}
		if len(base) == 0 || base[0].ID != volume.ID {
			r.Volumes = append(r.Volumes, volume)
			continue
		}
		reported := base[0]
		base = base[1:]
		if reported.LiveBytes != volume.LiveBytes || !isWithinTolerance(reported.ScanEntryCount, volume.ScanEntryCount) ||
			!isWithinTolerance(reported.Lifetime, volume.Lifetime) || reported.HasCachedObjects != volume.HasCachedObjects ||
			reported.MisplacedBytes != volume.MisplacedBytes || reported.NeedsThreeCopies != volume.NeedsThreeCopies {
			r.Volumes = append(r.Volumes, volume)
		}
	}
	for _, volume := range base {
		r.RemovedVolumes = append(r.RemovedVolumes, volume.ID)
	}
}

// applyChanges returns base with the changes that r holds. It leaves base as it is.
func (r *usageReport) applyChanges(base []volumeUsage) []volumeUsage {
	if len(r.Volumes)+len(r.RemovedVolumes) == 0 {
		return base
	}
	volumes := make([]volumeUsage, 0, len(base)+len(r.Volumes))
	for _, id := range r.RemovedVolumes {
		index, isFound := searchUsage(base, id)
		if volumes, base = append(volumes, base[:index]...), base[index:]; isFound {
			base = base[1:]
		}
	}
	return usage.AddItems(append(volumes, base...), r.Volumes, getUsageID, func(_, changed volumeUsage) volumeUsage { return changed })
}
