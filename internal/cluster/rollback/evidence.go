package rollback

import (
	"slices"

	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
)

// Local is what a node has read from the backend, and is about to trust.
type Local struct {
	// Map is nil if the backend has none.
	Map *clustermap.Map
	// ProposedVersion is at least the version of every map that any process has read from these disks. It is read after the positions of the Evidence.
	ProposedVersion clustermap.Version
	// Replicas are the boots under check. They are read after the records of the Evidence.
	Replicas []backendclient.ReplicaState
	// WaivedWitnesses are those without which an operator has declared every disk under check current.
	WaivedWitnesses []string
	// NeedsMetadataServer is set for a gateway, which compares no positions.
	NeedsMetadataServer bool
}

// SetReplicas sets Replicas, and sets WaivedWitnesses to the names that all of them carry.
func (l *Local) SetReplicas(replicas ...backendclient.ReplicaState) {
	l.Replicas, l.WaivedWitnesses = replicas, nil
	if len(replicas) > 0 {
		l.WaivedWitnesses = slices.DeleteFunc(slices.Clone(replicas[0].WaivedWitnesses), func(name string) bool {
			return slices.ContainsFunc(replicas, func(replica backendclient.ReplicaState) bool { return !slices.Contains(replica.WaivedWitnesses, name) })
		})
	}
}

// Source describes the sender of a Record, and so what the Record proves besides its observations.
type Source int

// The values of Source.
const (
	// SourceStorage is a storage server that has just answered. It counts toward the quorums of the witnesses.
	SourceStorage Source = iota
	// SourceVerifier is a running metadata server. It confirms the boots that it has used.
	SourceVerifier
	// SourceOther can only refuse the backend. It is an earlier answer of a storage server, or a metadata server that confirms nothing.
	SourceOther
)

// Record is what one node has seen of the backend.
type Record struct {
	NodeName   string
	Source     Source
	CreationID clustermap.CreationID
	// Position is that of a storage server's map when it saved Observations, and DiskPosition the one in its disk's identity.
	Position, DiskPosition clustermap.Position
	// MemberPosition is that of a running metadata server's map.
	MemberPosition clustermap.Position
	Observations   []backendrpc.Observation
}

// isCompatibleWith reports whether the record may be of the history of current.
func (r *Record) isCompatibleWith(current *clustermap.Map) bool {
	return r.CreationID == current.CreationID && !current.Contradicts(r.Position) && !current.Contradicts(r.DiskPosition)
}

// Evidence is what other nodes have answered.
type Evidence struct {
	// WitnessLists holds each list of witnesses of which a commit awaits a majority.
	WitnessLists [][]clustermap.Node
	Fallback     FallbackList
	Records      []Record
	// Members holds the positions of the running metadata servers.
	Members []identity.NodePosition
	// Disks holds those of the storage servers. It is nil if they were not asked.
	Disks *identity.Positions
}

// listCompatibleRecords returns the records that have observations, and may be of the history of current. current may be nil.
func (e *Evidence) listCompatibleRecords(current *clustermap.Map) []Record {
	return slices.DeleteFunc(slices.Clone(e.Records), func(record Record) bool {
		return current == nil || len(record.Observations) == 0 || !record.isCompatibleWith(current)
	})
}

// ListObservations returns the observations that may be of the history of current.
func (e *Evidence) ListObservations(current *clustermap.Map) (observations []backendrpc.Observation) {
	for _, record := range e.listCompatibleRecords(current) {
		observations = append(observations, record.Observations...)
	}
	return observations
}
