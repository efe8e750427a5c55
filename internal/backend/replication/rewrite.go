package replication

import (
	"fmt"
	"slices"
	"strings"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/placement"
)

// Recovery replaces the layout, the memberships and the lineages of the remaining disks, and keeps the keys. The
// servers then catch up as those of a new backend do, so no running protocol has a case for a loss (R32).
type Recovery struct {
	// Layout has only epochs that no observation names. Each slot that is not switching has the epoch Layout.Version - 1.
	Layout *backendrpc.Layout
	// Sources has the inspected state of each disk that gets the Recovery, by server name. Every other server must start on an empty disk.
	Sources map[string]backendrpc.CommitCounts
	// Values are stored on the replicas of their slots. Their keys are new.
	Values []RecoveryValue
}

// RecoveryValue is a put that a Recovery includes. Its partition is in backend.ClassControl.
type RecoveryValue struct {
	PartitionName, Key string
	Value              []byte
}

// HasSource reports whether Sources has the server with name.
func (r *Recovery) HasSource(name string) bool {
	_, isFound := r.Sources[name]
	return isFound
}

// applyRecovery makes one commit, before the keys and the records are loaded. recovery may be nil.
func (s *Server) applyRecovery(recovery *Recovery) error {
	if recovery == nil || !recovery.HasSource(s.self.Name) {
		return nil
	}
	var stored backendrpc.Layout
	if err := s.loadRecord(layoutKey, &stored); err != nil || stored.Version >= recovery.Layout.Version {
		return err
	}
	if expected := recovery.Sources[s.self.Name]; !s.startCommitCounts.Includes(expected) {
		return fmt.Errorf("the disk has the commit counts %v, and the plan expects %v; mount the disk that was inspected", s.startCommitCounts, expected)
	}
	mutations, err := recovery.buildValueMutations(s.self.Name)
	if err != nil {
		return err
	}
	err = s.store.ScanKeys(backend.ClassControl, func(key string) error {
		if strings.HasPrefix(key, setPrefix) {
			mutations = append(mutations, localstore.Mutation{Key: []byte(key), Remove: true})
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, set := range listSets(recovery.Layout, recovery.Layout.FindServer(s.self.Name)) {
		mutations = append(mutations, encodeRecord(getMembershipKey(set), recovery.buildMembership(set)))
	}
	s.logger.Warn("applying a recovery", "layout", recovery.Layout.Version, "previous_layout", stored.Version)
	return s.store.Commit(backend.ClassControl, append(mutations, encodeRecord(layoutKey, recovery.Layout)))
}

// buildValueMutations returns the Values whose slots the server with name holds.
func (r *Recovery) buildValueMutations(name string) (mutations []localstore.Mutation, err error) {
	loaded, err := placement.Load(r.Layout)
	if err != nil {
		return nil, err
	}
	holder := &view{Placement: loaded, selfIndex: loaded.FindServer(name)}
	for _, value := range r.Values {
		key, err := backendrpc.EncodeKey(backend.Partition{Class: backend.ClassControl, Name: value.PartitionName}, value.Key)
		if err != nil {
			return nil, err
		}
		if holder.holdsSlot(loaded.LocateGroup(key).GetSlot()) {
			entry := backendrpc.Entry{Key: key, Stamp: backendrpc.Stamp{Version: 1, Checksum: backendrpc.ComputeChecksum(value.Value)}}
			mutations = append(mutations, localstore.Mutation{Key: appendStoredKey(nil, entry), Value: value.Value})
		}
	}
	return mutations, nil
}

// buildMembership excludes a single absent member, and covers that, since the recovery gives up the writes that only that one has.
func (r *Recovery) buildMembership(set backendrpc.ReplicaSet) *backendrpc.Membership {
	membership := &backendrpc.Membership{HasCaughtUp: true, ImportedEpoch: r.Layout.Version - 1}
	var absentPositions []int
	for position, serverIndex := range set {
		if membership.RecoverySources[position] = r.HasSource(r.Layout.Servers[serverIndex].Name); !membership.RecoverySources[position] {
			absentPositions = append(absentPositions, position)
		}
	}
	if len(absentPositions) == 1 {
		membership.Boots[absentPositions[0]].ID, membership.IsCovered[absentPositions[0]] = 1, true
	}
	return membership
}

// approveRecoveredMerge lets two empty disks catch up from the only source of a recovery. stored is on the disk at position.
func (r *replicaSet) approveRecoveredMerge(stored *backendrpc.Membership, position int) {
	var soleSource [backendrpc.ReplicaCount]bool
	if soleSource[position] = true; stored.RecoverySources == soleSource && !r.isCaughtUp(r.membership.Load()) {
		r.isMergeApproved.Store(true)
	}
}

// isEmptyRecoverySource reports whether a peer awaits another disk of this server. That disk could otherwise
// return after the recovery is complete, and add ballots, maps and batches that the recovery has given up.
func (r *replicaSet) isEmptyRecoverySource(membership *backendrpc.Membership) bool {
	return !membership.HasCaughtUp && slices.ContainsFunc(r.peers[:], func(remote *peer) bool {
		heartbeat := remote.getState().heartbeat
		return heartbeat != nil && heartbeat.Membership.RecoverySources[r.position]
	})
}
