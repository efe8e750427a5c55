package replication

import (
	"errors"
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
)

// A corrupt value that only one disk has may be a failed put, or an acknowledged one that a snapshot lacks. No disk can tell those apart.
// So a catch-up merges the rest of that disk, and takes none of its commits into the lineage. Clients then check the other two disks
// against their observations, as after the loss of that one (R32). The corrupt value stays.

// damagedSourceDelay gives a source the time to repair or remove its corrupt values.
const damagedSourceDelay = 2 * time.Second

// sourceDamage is the only source whose merge has failed, for a corrupt value.
type sourceDamage struct {
	source *peer
	bootID uint64
	since  time.Duration
}

// recordSourceErrors takes the results of one attempt to catch up, parallel to sources.
func (r *replicaSet) recordSourceErrors(membership *backendrpc.Membership, sources []*peer, errs []error) {
	for index, source := range sources {
		isOnlyFailure := len(sources) == len(r.peers) && errors.Is(errs[index], backendrpc.ErrCorrupt) && errs[1-index] == nil
		if bootID := membership.Boots[source.position].ID; isOnlyFailure && (r.damage.source != source || r.damage.bootID != bootID) {
			r.damage = sourceDamage{source: source, bootID: bootID, since: r.server.endpoint.Runtime.Now()}
		}
	}
}

// selectDamagedSource returns nil, or the one of sources whose corrupt values a catch-up may omit. That disk counts as incomplete, so neither
// other may be (R24).
func (r *replicaSet) selectDamagedSource(membership *backendrpc.Membership, current *view, sources []*peer) *peer {
	source := r.damage.source
	if source == nil || len(sources) < len(r.peers) || membership.Boots[source.position].ID != r.damage.bootID ||
		r.server.endpoint.Runtime.Now()-r.damage.since < damagedSourceDelay || !membership.PermitsOmission {
		return nil
	}
	if slices.ContainsFunc(r.listIncompleteDisks(membership, current), func(name string) bool { return name != source.name }) {
		return nil
	}
	return source
}

// permitOmission updates next for a boot that has caught up. That boot repeats it, since provisionalVersion may be activated later.
func (r *replicaSet) permitOmission(next *backendrpc.Membership) {
	next.PermitsOmission = r.server.endpoint.GetClusterVersion().IsActive(provisionalVersion)
}

// omitCommits returns the boots of lineage as known to be of this history, and claims none of their writes.
func omitCommits(lineage backendrpc.Lineage) backendrpc.Lineage {
	for position, boots := range lineage.Boots {
		lineage.Boots[position] = nil
		for _, boot := range boots {
			lineage.Boots[position] = append(lineage.Boots[position], backendrpc.BootProgress{BootID: boot.BootID})
		}
	}
	lineage.CoveredBootIDs = backendrpc.BootIDs{}
	return lineage
}

// mergeIntactValues is mergeGroups for the result of selectDamagedSource. It vouches for no import, since a corrupt value may be part of one.
func (p *peer) mergeIntactValues(membership *backendrpc.Membership, groups []*group, onMerged func(*group)) error {
	source := p.newMergeSource(membership)
	source.omitsCorruptValues = true
	return source.mergeGroups(groups, onMerged)
}
