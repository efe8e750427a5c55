package liveness

import (
	"time"

	"tenure/internal/cluster/clustermap"
)

// State is what one process has concluded about one member. The states are ordered: IsReachable and IsFailed test ranges.
type State uint8

// The states of a member.
const (
	// StateUnprobed means that no probe has ended yet. It is the state of every member that is not watched.
	StateUnprobed State = iota
	// StateResponsive means that the latest probe was answered. A process is responsive to itself.
	StateResponsive
	// StateLate means that the latest probe failed, and the one before it was answered.
	StateLate
	// StateUnanswered means that no probe was answered yet, and the address is known not to answer.
	StateUnanswered
	// StateRelayed means that probes fail repeatedly, and a relay has reached the member within the last lease duration.
	StateRelayed
	// StateUnreachable means that probes fail repeatedly. The member may have stopped.
	StateUnreachable
	// StateCutOff means that probes fail repeatedly and no relay reaches the member, which still renews its lease.
	StateCutOff
	// StateStopped means that the member had clients, and has suddenly fallen silent for several observers and in its log. See silence.go.
	StateStopped
	// StateStalling means that the member has clients, pauses again and again, and does too little in between to serve requests. See stalls.go.
	StateStalling
	// StateExpired means that the member's log has not grown for a lease duration.
	StateExpired
	// StateExited means that the member's address refuses connections, or another incarnation answers there.
	StateExited
	// StateSealing means that this process, as the controller, has begun the member's seal.
	StateSealing
)

var stateNames = [...]string{
	"unprobed", "responsive", "late", "unanswered", "relayed", "unreachable", "cut-off", "stopped", "stalling", "expired", "exited", "sealing",
}

func (s State) String() string { return stateNames[s] }

// IsReachable reports whether direct calls to the member are not known to fail.
func (s State) IsReachable() bool { return s <= StateUnanswered }

// HasAnswered reports whether the member is reachable, and has answered a probe.
func (s State) HasAnswered() bool { return s == StateResponsive || s == StateLate }

// IsRunning reports whether the member has answered a probe or a relay, or renews its lease behind a cut link.
func (s State) IsRunning() bool { return s.HasAnswered() || s == StateRelayed || s == StateCutOff }

// IsFailed reports whether the member is to be sealed.
func (s State) IsFailed() bool { return s >= StateExpired }

// Row is one member's entry in a Snapshot.
type Row struct {
	State State
	// IsSuspected is set while a takeover from the member is likely enough to prepare it.
	IsSuspected bool
	// HasClients is set if the member has reported requests in its latest answer, or before its recent pauses.
	HasClients bool
	// IsOnProbation is set from the expiry of a lease under the member's name until it has renewed on time for a lease duration.
	// A server with slow links to the backend joins again at once, and would otherwise hold shards that it mostly does not serve.
	IsOnProbation bool
	// LeaseAge is the observed time that the member's renewals do not cover.
	LeaseAge time.Duration
	// LeadingAt is when the member last answered that it leads.
	LeadingAt time.Duration
	// Utilization and Deficit are from the member's latest answer.
	Utilization float64
	Deficit     clustermap.Deficit
}

// GatewayReports summarizes the gateways' heartbeats. It is the zero value until most gateways have had time to report.
type GatewayReports struct {
	GatewayCount int
	// UnreachableCounts has, for each member, the number of gateways whose direct calls to it fail.
	UnreachableCounts map[clustermap.IncarnationID]int
}

// Snapshot is the content of a Table at one instant. The controller adds the state of its term.
type Snapshot struct {
	Timing Timing
	Self   clustermap.IncarnationID
	// Rows has the watched members. The zero Row describes every other one.
	Rows  map[clustermap.IncarnationID]Row
	Reach Reach

	Gateways GatewayReports
	// DeficitPublishedAt is when this term's maps began to have a ControllerDeficit other than 0.
	DeficitPublishedAt time.Duration
	// AssignAt is the time before which no shard is assigned.
	AssignAt time.Duration
	// GrowthLimit is that of the draft to which the transitions apply.
	GrowthLimit clustermap.GrowthLimit
}

// GetState returns the state of member.
func (s *Snapshot) GetState(member clustermap.IncarnationID) State { return s.Rows[member].State }

// SetState overrides the state of member.
func (s *Snapshot) SetState(member clustermap.IncarnationID, state State) {
	row := s.Rows[member]
	row.State = state
	s.Rows[member] = row
}
