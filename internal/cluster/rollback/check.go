package rollback

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/quorum"
)

// Kind classifies a Verdict.
type Kind string

// The values of Kind.
const (
	KindCurrent Kind = "current"
	// KindWaived means that the disks count as current only because of Local.WaivedWitnesses.
	KindWaived Kind = "waived"
	// KindUnconfirmed means that the nodes which have not answered may be the only ones that know of a later write.
	KindUnconfirmed Kind = "unconfirmed"
	// KindRolledBack means that a node has seen a write which the disks lack.
	KindRolledBack Kind = "rolled back"
	// KindForeignDisks means that most storage disks are of another creation or history.
	KindForeignDisks Kind = "foreign disks"
	// KindForeignMember means that a running metadata server has a map of another history.
	KindForeignMember Kind = "foreign member"
)

// Verdict is the result of CheckHistory.
type Verdict struct {
	Kind Kind
	// Err is nil if the node may use the backend. Otherwise it states the cause and the remedy.
	Err error
}

var errNoMetadataServer = errors.New("waiting for a metadata server to confirm that the backend disks are current")

// CheckHistory decides whether a node may use the backend. A contradiction precedes a missing quorum, so no waiver overrides a node that answers.
func CheckHistory(local *Local, evidence *Evidence) Verdict {
	records, disks := evidence.listCompatibleRecords(local.Map), ClassifyDisks(local.Map, evidence.Disks)
	if err := checkAnyDiskAnswers(evidence.Disks); err != nil {
		return Verdict{KindUnconfirmed, err}
	}
	if err := checkPositions(local.ProposedVersion, slices.Concat(disks.Compatible, evidence.Members)); err != nil {
		return Verdict{KindRolledBack, err}
	}
	if err := checkObservations(local.Replicas, records); err != nil {
		return Verdict{KindRolledBack, err}
	}
	if err := checkMemberHistories(local.Map, records); err != nil {
		return Verdict{KindForeignMember, err}
	}
	verifiers := slices.DeleteFunc(records, func(record Record) bool { return record.Source != SourceVerifier })
	if local.NeedsMetadataServer && len(verifiers) == 0 {
		return Verdict{KindUnconfirmed, errNoMetadataServer}
	}
	kind := KindCurrent
	if !areBootsVerified(local.Replicas, verifiers) && evidence.checkQuorums(nil) != nil {
		if err := evidence.checkQuorums(local.WaivedWitnesses); err != nil {
			return Verdict{KindUnconfirmed, err}
		}
		kind = KindWaived
	}
	if err := checkForeignDisks(disks, evidence.Disks); err != nil {
		return Verdict{KindForeignDisks, err}
	}
	return Verdict{Kind: kind}
}

// DiskClasses groups the storage disks that have joined a creation by their relation to a map.
type DiskClasses struct {
	Compatible, OtherCreation, OtherHistory []identity.NodePosition
}

// ClassifyDisks compares disks with published. Either may be nil.
func ClassifyDisks(published *clustermap.Map, disks *identity.Positions) (classes DiskClasses) {
	if disks == nil {
		return classes
	}
	for _, disk := range disks.Joined {
		switch {
		case published != nil && disk.CreationID != published.CreationID:
			classes.OtherCreation = append(classes.OtherCreation, disk)
		case published != nil && published.Contradicts(disk.Position) && !published.AdmitsDisk(disk.Position):
			classes.OtherHistory = append(classes.OtherHistory, disk)
		default:
			classes.Compatible = append(classes.Compatible, disk)
		}
	}
	return classes
}

// checkAnyDiskAnswers needs one disk with a position, or a majority of empty ones.
func checkAnyDiskAnswers(disks *identity.Positions) error {
	if disks == nil || len(disks.Joined) > 0 {
		return nil
	}
	if empty := (quorum.Tally{Count: len(disks.EmptyNames), Total: len(disks.EmptyNames) + len(disks.SilentNames)}); empty.IsMajority() {
		return nil
	}
	return fmt.Errorf("waiting for a storage server to confirm that the backend disks are current (no answer: %s)", identity.FormatNames(disks.SilentNames))
}

// checkPositions fails if one of nodes has used a map that the backend lacks.
func checkPositions(proposed clustermap.Version, nodes []identity.NodePosition) error {
	for _, node := range nodes {
		if node.Position.Version > proposed {
			return fmt.Errorf("the backend disks were rolled back: they end at map version %d, and %s has used version %d; mount the current backend disks, "+
				"or stop every node and restore the storage directories from the same backup. "+
				"If neither is possible, run 'tenure recover'", proposed, node.Name, node.Position.Version)
		}
	}
	return nil
}

// checkObservations fails if one of replicas lacks a write of one of records.
func checkObservations(replicas []backendclient.ReplicaState, records []Record) error {
	for _, record := range records {
		if replica := FindLackingReplica(replicas, record.Observations); replica != nil {
			return fmt.Errorf("backend server %s: %w. %s has recorded those writes; if it has missed a restore, stop it instead",
				replica.ServerName, backendclient.ErrRolledBack, record.NodeName)
		}
	}
	return nil
}

// checkMemberHistories fails if a metadata server has continued from other backend disks. If those are of other replica sets, no observation exposes that.
func checkMemberHistories(published *clustermap.Map, records []Record) error {
	for _, record := range records {
		if published.Contradicts(record.MemberPosition) {
			return fmt.Errorf("%s runs on map version %d of another history, so some backend servers were rolled back and others were not; "+
				"stop the backend servers of the abandoned history, and restart the nodes that have used them", record.NodeName, record.MemberPosition.Version)
		}
	}
	return nil
}

// FindLackingReplica returns one of replicas that lacks the writes of one of observations, or nil.
func FindLackingReplica(replicas []backendclient.ReplicaState, observations []backendrpc.Observation) *backendclient.ReplicaState {
	for index := range replicas {
		if slices.ContainsFunc(observations, func(observation backendrpc.Observation) bool { return replicas[index].LacksWrites(&observation) }) {
			return &replicas[index]
		}
	}
	return nil
}

// areBootsVerified reports whether, in each replica set of replicas, one of verifiers has used those boots. It is false without replicas.
func areBootsVerified(replicas []backendclient.ReplicaState, verifiers []Record) bool {
	for _, replica := range replicas {
		isEvidence := func(observation backendrpc.Observation) bool {
			return observation.Set == replica.Set && namesBoots(&observation, replicas)
		}
		if !slices.ContainsFunc(verifiers, func(record Record) bool { return slices.ContainsFunc(record.Observations, isEvidence) }) {
			return false
		}
	}
	return len(replicas) > 0
}

// namesBoots reports whether observation names each of replicas in its set, and one of those was in its quorum. The third boot has merged that one (R3).
func namesBoots(observation *backendrpc.Observation, replicas []backendclient.ReplicaState) (hasQuorumMember bool) {
	for _, replica := range replicas {
		if replica.Set != observation.Set {
			continue
		}
		if observation.BootIDs[replica.Position] != replica.BootID {
			return false
		}
		hasQuorumMember = hasQuorumMember || replica.Position != observation.OmittedPosition
	}
	return hasQuorumMember
}

// ListAwaitedWitnesses returns the silent witnesses of the first list without a quorum, or nil. requirement describes that quorum.
func (e *Evidence) ListAwaitedWitnesses(waivedNames []string) (silentNames []string, requirement string) {
	hasAnswered := func(witness clustermap.Node) bool {
		return slices.ContainsFunc(e.Records, func(record Record) bool { return record.Source == SourceStorage && record.NodeName == witness.Name })
	}
	isWaived := func(witness clustermap.Node) bool {
		return slices.Contains(waivedNames, witness.Name) && !hasAnswered(witness)
	}
	for _, witnesses := range e.WitnessLists {
		witnesses = slices.DeleteFunc(slices.Clone(witnesses), isWaived)
		silent := slices.DeleteFunc(slices.Clone(witnesses), hasAnswered)
		if SpansHosts(silent) && !quorum.CountVotes(witnesses, hasAnswered).IntersectsEveryMajority() {
			return ListNames(silent), fmt.Sprintf("at least half of %d", len(witnesses))
		}
	}
	silent := slices.DeleteFunc(slices.Clone(e.Fallback), func(witness clustermap.Node) bool { return hasAnswered(witness) || isWaived(witness) })
	names := ListNames(silent)
	if SpansHosts(silent) && e.Fallback.HasQuorum(func(name string) bool { return slices.Contains(names, name) }) {
		return names, fmt.Sprintf("more than %d of %d", len(e.Fallback)-len(silent), len(e.Fallback))
	}
	return nil, ""
}

func (e *Evidence) checkQuorums(waivedNames []string) error {
	names, requirement := e.ListAwaitedWitnesses(waivedNames)
	if names == nil {
		return nil
	}
	return fmt.Errorf("waiting for %s storage servers to confirm that the backend disks are current (no answer: %s); start those. "+
		"If they stay down, and no backend disk was rolled back, run 'tenure witness waive %s'", requirement, strings.Join(names, ", "), strings.Join(names, " "))
}

func checkForeignDisks(classes DiskClasses, disks *identity.Positions) error {
	foreignCount := len(classes.OtherCreation) + len(classes.OtherHistory)
	if foreign := (quorum.Tally{Count: foreignCount, Total: foreignCount + len(classes.Compatible)}); !foreign.IsMajority() {
		return nil
	}
	return fmt.Errorf("most storage disks that answer do not belong to the backend disks "+
		"(another creation of the cluster: %s; another history: %s; no answer: %s); "+
		"mount the disks that belong together. If those are lost, run 'tenure recover'",
		formatNodes(classes.OtherCreation), formatNodes(classes.OtherHistory), identity.FormatNames(disks.SilentNames))
}

func formatNodes(nodes []identity.NodePosition) string {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return identity.FormatNames(names)
}
