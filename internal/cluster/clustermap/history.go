package clustermap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const (
	// maxTermCount limits Map.Terms and Map.RefusedTerms.
	maxTermCount = 1024
	// lossMargin is how many versions and IDs AcceptLoss skips beyond the highest known ones. It covers
	// what the abandoned history used after its disks last recorded a position, and the disks that are offline.
	lossMargin = 1 << 20
)

// ErrOtherHistory means that neither of two maps precedes the other, so the backend was rolled back between them (R32).
var ErrOtherHistory = errors.New("the cluster was restored or rolled back, and has continued in another history")

// GetPosition returns the position of m.
func (m *Map) GetPosition() Position {
	return Position{Version: m.Version, TermID: m.getTermID(), NextVolumeID: m.NextVolumeID, NextBucketID: m.NextBucketID}
}

func (m *Map) getTermID() TermID {
	if len(m.Terms) == 0 {
		return 0
	}
	return m.Terms[len(m.Terms)-1].ID
}

// Includes reports whether position is that of m, or of a map from which m derives (R32).
// A position from before the oldest of maxTermCount terms cannot be verified, and counts as included.
func (m *Map) Includes(position Position) bool {
	if position.Version > m.Version {
		return false
	}
	laterIndex, _ := slices.BinarySearchFunc(m.Terms, position.Version, func(term Term, version Version) int { return cmp.Compare(term.BaseVersion, version) })
	if laterIndex == 0 {
		return position.TermID == 0 || len(m.Terms) == maxTermCount
	}
	return m.Terms[laterIndex-1].ID == position.TermID
}

// Contradicts reports whether position is known to be of another history (R32). A higher version may instead be that of a
// later map, which a rolled-back backend lacks, unless its term has ended in m or a controller has refused it.
func (m *Map) Contradicts(position Position) bool {
	if position.Version <= m.Version {
		return !m.Includes(position)
	}
	hasEnded := position.TermID == 0 || slices.ContainsFunc(m.Terms, func(term Term) bool { return term.ID == position.TermID })
	return position.TermID != m.getTermID() && (hasEnded || slices.Contains(m.RefusedTerms, position.TermID))
}

// RefuseDisk records that position, which d does not include, is of another history.
func (d *Draft) RefuseDisk(position Position) {
	if !d.Contradicts(position) && len(d.RefusedTerms) < maxTermCount {
		putSorted(&d.RefusedTerms, d.base.RefusedTerms, position.TermID, getIdentityKey)
	}
}

// CheckIncludes returns ErrOtherHistory unless m includes position.
func (m *Map) CheckIncludes(position Position) error {
	if !m.Includes(position) {
		return fmt.Errorf("%w: map version %d of term %016x does not derive from version %d of term %016x", ErrOtherHistory, m.Version, m.getTermID(), position.Version, position.TermID)
	}
	return nil
}

// AdmitsDisk reports whether a storage disk that has recorded position may act on m (R32).
func (m *Map) AdmitsDisk(position Position) bool {
	return m.Includes(position) || position.Version < m.LossAcceptedAt
}

// IsRolledBack reports whether the present or the replaced disk of s had recorded a higher version at its last registration.
func (s *StorageServer) IsRolledBack(disk DiskID, recorded Version) bool {
	return disk == s.DiskID && recorded < s.DiskVersion || disk == s.ReplacedDiskID && recorded < s.ReplacedDiskVersion
}

// SetTerm records that the term id derives m from the map at baseVersion. m must not be published yet.
func (m *Map) SetTerm(id TermID, baseVersion Version) {
	if id != m.getTermID() {
		m.Terms = slices.Concat(m.Terms[max(0, len(m.Terms)+1-maxTermCount):], []Term{{ID: id, BaseVersion: baseVersion}})
	}
}

// HasAcceptedLoss reports whether m derives from an AcceptLoss of abandoned, whose Version is at least that of every earlier map.
func (m *Map) HasAcceptedLoss(abandoned Position) bool { return m.LossAcceptedAt > abandoned.Version }

// MergeMaxima returns the higher version and IDs of p and other, without a TermID.
func (p Position) MergeMaxima(other Position) Position {
	return Position{
		Version: max(p.Version, other.Version), NextVolumeID: max(p.NextVolumeID, other.NextVolumeID), NextBucketID: max(p.NextBucketID, other.NextBucketID),
	}
}

// AddLossMargin returns the lowest version and IDs of a map that has accepted the loss of p.
func (p Position) AddLossMargin() Position {
	return Position{Version: p.Version + lossMargin, NextVolumeID: p.NextVolumeID + lossMargin, NextBucketID: p.NextBucketID + lossMargin}
}

// AcceptLoss gives up the history that has reached abandoned, and reuses none of its versions and IDs (R32).
// Every volume counts as changed, so a server to which such a history has moved a replica hands it back. Every shard opens again, from what remains.
func (d *Draft) AcceptLoss(abandoned Position) {
	first := d.GetPosition().MergeMaxima(abandoned).AddLossMargin()
	d.Version, d.NextVolumeID, d.NextBucketID = first.Version, first.NextVolumeID, first.NextBucketID
	d.LossAcceptedAt, d.LossAcceptedBelow, d.Controller = d.Version, d.NextVolumeID, 0
	d.RefusedTerms = nil
	for volume := range d.base.Volumes.IterateVolumes() {
		d.DiscardCopies(volume.ID)
	}
	for _, member := range d.base.Members {
		member.PrecedesLoss = true
		d.putMember(member)
	}
	for id := range d.Shards {
		d.editShard(ShardID(id)).Source.PrecedesLoss = true
	}
}

// IsRecoveringFromLoss reports whether a shard has yet to open after an accepted loss. It may then need any log.
func (m *Map) IsRecoveringFromLoss() bool {
	return slices.ContainsFunc(m.Shards, func(shard Shard) bool { return shard.Source.PrecedesLoss }) ||
		slices.ContainsFunc(m.Members, func(member Member) bool { return member.PrecedesLoss })
}

// GetBaseVersion returns the version of the map to which d applies.
func (d *Delta) GetBaseVersion() Version { return d.Version - 1 - d.SkippedVersionCount }

// GetPosition returns the position of the map that results from d.
func (d *Delta) GetPosition() Position {
	return Position{Version: d.Version, TermID: d.TermID, NextVolumeID: d.NextVolumeID, NextBucketID: d.NextBucketID}
}

// checkBase returns nil if delta, whose version is above m's, was computed from m.
func (m *Map) checkBase(delta *Delta) error {
	switch base := delta.GetBaseVersion(); {
	case base > m.Version:
		return fmt.Errorf("delta version=%d does not follow map version=%d", delta.Version, m.Version)
	case base < m.Version || delta.BaseTermID != m.getTermID():
		return fmt.Errorf("%w: map version %d derives from version %d of term %016x, and this process has version %d of term %016x",
			ErrOtherHistory, delta.Version, base, delta.BaseTermID, m.Version, m.getTermID())
	}
	return nil
}
