package backendrpc

import (
	"cmp"
	"slices"
)

// MaxLineageBoots limits the boots of one position in a Lineage.
const MaxLineageBoots = 128

// Includes reports whether no count of other is higher.
func (c CommitCounts) Includes(other CommitCounts) bool { return c.Merge(other) == c }

// Merge returns the higher count of each class.
func (c CommitCounts) Merge(other CommitCounts) CommitCounts {
	for class := range c {
		c[class] = max(c[class], other[class])
	}
	return c
}

func (l *Lineage) findBoot(position int, bootID uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(l.Boots[position], bootID, func(boot BootProgress, id uint64) int { return cmp.Compare(boot.BootID, id) })
}

// GetBoot returns the entry of bootID, which has zero counts if the Lineage lacks it.
func (l *Lineage) GetBoot(position int, bootID uint64) BootProgress {
	if index, isFound := l.findBoot(position, bootID); isFound {
		return l.Boots[position][index]
	}
	return BootProgress{BootID: bootID}
}

// AddBoot records that the disk holds boot. It modifies no memory that a copy of the Lineage shares.
func (l *Lineage) AddBoot(position int, boot BootProgress) {
	boots := slices.Clone(l.Boots[position])
	if index, isFound := l.findBoot(position, boot.BootID); isFound {
		boots[index].CommitCounts = boots[index].CommitCounts.Merge(boot.CommitCounts)
	} else {
		boots = slices.Insert(boots, index, boot)
	}
	l.Boots[position] = boots[max(0, len(boots)-MaxLineageBoots):]
}

// AddWrittenBoot records that bootID has served a client's write.
func (l *Lineage) AddWrittenBoot(position int, bootID uint64) {
	l.AddBoot(position, BootProgress{BootID: bootID})
	l.WrittenBootIDs[position] = max(l.WrittenBootIDs[position], bootID)
}

// Merge records that the disk holds all that the disk of other holds.
func (l *Lineage) Merge(other *Lineage) {
	if other.LossCount > l.LossCount {
		l.LossCount, l.RetainedBootIDs = other.LossCount, BootIDs{}
	}
	l.InheritedLosses = MergeLosses(l.InheritedLosses, other.InheritedLosses)
	for position, boots := range other.Boots {
		if other.LossCount == l.LossCount {
			l.RetainedBootIDs[position] = max(l.RetainedBootIDs[position], other.RetainedBootIDs[position])
		}
		l.CoveredBootIDs[position] = max(l.CoveredBootIDs[position], other.CoveredBootIDs[position])
		l.WrittenBootIDs[position] = max(l.WrittenBootIDs[position], other.WrittenBootIDs[position])
		for _, boot := range boots {
			if !l.IncludesBoot(position, boot) {
				l.AddBoot(position, boot)
			}
		}
	}
}

// ListLosses returns the count of each replica set whose accepted loss may have left gaps in the slots of set, whose lineage l is.
func (l *Lineage) ListLosses(set ReplicaSet) []AcceptLossRequest {
	return MergeLosses(l.InheritedLosses, []AcceptLossRequest{{Set: set, LossCount: l.LossCount}})
}

// MergeLosses returns the highest count of each set that has one above 0, in the order of known and then of added. It modifies neither.
func MergeLosses(known, added []AcceptLossRequest) []AcceptLossRequest {
	merged := slices.Clone(known)
	for _, loss := range added {
		if index := slices.IndexFunc(merged, func(other AcceptLossRequest) bool { return other.Set == loss.Set }); index >= 0 {
			merged[index].LossCount = max(merged[index].LossCount, loss.LossCount)
		} else if loss.LossCount > 0 {
			merged = append(merged, loss)
		}
	}
	return merged
}

// IncludesBoot reports whether the disk holds boot. One that is older than a full list counts as included.
func (l *Lineage) IncludesBoot(position int, boot BootProgress) bool {
	index, isFound := l.findBoot(position, boot.BootID)
	return isFound && l.Boots[position][index].CommitCounts.Includes(boot.CommitCounts) || !isFound && index == 0 && len(l.Boots[position]) == MaxLineageBoots
}

// IncludesLineage reports whether the disk holds every boot of other.
func (l *Lineage) IncludesLineage(other *Lineage) bool {
	for position, boots := range other.Boots {
		if slices.ContainsFunc(boots, func(boot BootProgress) bool { return !l.IncludesBoot(position, boot) }) {
			return false
		}
	}
	return true
}

// Includes reports whether the disk holds the writes of observation. Each of the two boots had all of them, so one suffices.
func (l *Lineage) Includes(observation *Observation) bool {
	for position, bootID := range observation.BootIDs {
		if position != observation.OmittedPosition && l.IncludesBoot(position, BootProgress{BootID: bootID, CommitCounts: observation.CommitCounts[position]}) {
			return true
		}
	}
	return false
}

// LacksWrites reports whether the boot at position, whose lineage l is, contradicts observation. A boot that the observation
// names was running then, so it has either acknowledged the writes, or has no quorum without a replica that has.
func (l *Lineage) LacksWrites(observation *Observation, position int, bootID uint64) bool {
	isNamed := Boot{ID: observation.BootIDs[position]}.GetRunID() == bootID
	return !isNamed && !l.Includes(observation)
}

// IsEmpty reports whether the Observation describes no quorum.
func (o *Observation) IsEmpty() bool { return o.BootIDs == BootIDs{} }

// IsValid reports whether a received Observation can be used.
func (o *Observation) IsValid() bool {
	return !o.IsEmpty() && o.OmittedPosition >= 0 && o.OmittedPosition < ReplicaCount
}

// HasSameBoots reports whether the two boots that formed the quorums are those in bootIDs.
func (o *Observation) HasSameBoots(bootIDs BootIDs) bool {
	return CanFormQuorum(o.BootIDs, (o.OmittedPosition+1)%ReplicaCount, bootIDs, (o.OmittedPosition+2)%ReplicaCount)
}

// sharesEpochWith reports whether both observations are known to be of one life of their Set. A set that is created again
// has only later epochs, and may restart its boot IDs and its loss count.
func (o *Observation) sharesEpochWith(other *Observation) bool {
	return cmp.Or(o.FirstEpoch, o.Epoch) <= other.Epoch && cmp.Or(other.FirstEpoch, other.Epoch) <= o.Epoch
}

// supersedesObservation reports whether o exposes every rollback that earlier does. A check disregards an Observation
// whose Epoch is below the layout's, or whose LossCount is below the disk's, so o must be lower in neither.
func (o *Observation) supersedesObservation(earlier *Observation) bool {
	if o.Epoch < earlier.Epoch || o.LossCount < earlier.LossCount {
		return false
	}
	left, right := (o.OmittedPosition+1)%ReplicaCount, (o.OmittedPosition+2)%ReplicaCount
	hasLaterBoots := !o.HasSameBoots(earlier.BootIDs) && o.BootIDs[left] >= earlier.BootIDs[left] && o.BootIDs[right] >= earlier.BootIDs[right]
	return hasLaterBoots && !o.IsProvisional || o.FirstEpoch > earlier.Epoch
}

// Merge makes o stand for other too. If no single Observation can, it returns false and leaves o unchanged.
func (o *Observation) Merge(other *Observation) bool {
	if o.Set != other.Set || o.OmittedPosition != other.OmittedPosition {
		return false
	}
	if !o.HasSameBoots(other.BootIDs) || !o.sharesEpochWith(other) {
		if other.supersedesObservation(o) {
			*o = *other
			return true
		}
		return o.supersedesObservation(other)
	}
	o.LossCount, o.Epoch, o.FirstEpoch = max(o.LossCount, other.LossCount), max(o.Epoch, other.Epoch), max(o.FirstEpoch, other.FirstEpoch)
	o.IsProvisional = o.IsProvisional && other.IsProvisional
	for position := range ReplicaCount {
		o.BootIDs[position] = max(o.BootIDs[position], other.BootIDs[position])
		o.CommitCounts[position] = o.CommitCounts[position].Merge(other.CommitCounts[position])
	}
	return true
}

// AddObservation merges added into known, whose memory it reuses. In any order of calls, the result refuses every disk that
// one of the added observations refuses (R32). So it keeps both of two observations that only the layout or a disk can order.
func AddObservation(known []Observation, added Observation) []Observation {
	for index := 0; index < len(known); {
		if added.Merge(&known[index]) {
			known, index = slices.Delete(known, index, index+1), 0 // added may now supersede an earlier element.
		} else {
			index++
		}
	}
	return append(known, added)
}
