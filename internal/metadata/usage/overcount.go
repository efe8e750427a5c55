package usage

import (
	"time"

	"tenure/internal/cluster/clustermap"
)

const (
	// overcountDivisor is the ratio of a group's live bytes to the expired ones that its rows may count without a recount.
	overcountDivisor = 8
	// lateWriteMargin covers the pointers that are written into a volume after its seal.
	lateWriteMargin = 10 * time.Second
)

// IsOvercounted reports whether the group's rows count much expired data that no cutoff is about to drop.
//
// A row counts its expired pointers until the cutoff passes its newest. That is usually soon after the cutoff passes the volume's
// seal. But a copy of a key onto itself dates a pointer anew, and so keeps the row, with all of its bytes, for as long as it is repeated.
func (g *Group) IsOvercounted(current *clustermap.Map) bool {
	cutoff := g.Key.GetCutoff(current)
	if cutoff == 0 {
		return false
	}
	objectCount, byteCount := g.Slots.GetTotals()
	excessBytes := -byteCount - objectCount*minPieceBytes
	for _, row := range g.Volumes {
		if row.Newest >= cutoff {
			excessBytes += row.LiveBytes
		}
	}
	if excessBytes <= byteCount/overcountDivisor {
		return false
	}
	var retainedBytes int64
	for _, row := range g.Volumes {
		volume := current.FindVolume(row.ID)
		if row.Newest >= cutoff && volume != nil && volume.State == clustermap.VolumeSealed && volume.StateSince.Add(lateWriteMargin) < cutoff {
			retainedBytes += row.LiveBytes
		}
	}
	return retainedBytes > byteCount/overcountDivisor
}

// CorrectLiveBytes adds to each row the difference between its counts in counted and in previous, which
// describe the group at one earlier instant. It adds and removes no row, and changes no maximum (R22).
func (g *Group) CorrectLiveBytes(previous, counted []VolumeRow) {
	getLiveBytes := func(rows []VolumeRow, id clustermap.VolumeID) int64 {
		if index, found := findItem(rows, id, getVolumeID); found {
			return rows[index].LiveBytes
		}
		return 0
	}
	for index, row := range g.Volumes {
		g.Volumes[index].LiveBytes += getLiveBytes(counted, row.ID) - getLiveBytes(previous, row.ID)
	}
}
