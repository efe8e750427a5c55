// Package roster finds the gateways and metadata servers that no configuration lists: the joined nodes (R47).
//
// Each announces itself to a few backend servers, the keepers, which hold the announcements in memory. So the roster needs
// no map, controller or disk. It serves exactly when those are missing or rolled back, and no commit depends on it.
// A keeper also writes it to its data directory, which only the commands for a stopped cluster read.
package roster

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536

const (
	announcementInterval = time.Second
	// EntryLifetime is how long a keeper lists a node after its last announcement. It exceeds the lifetime of a gateway's heartbeat.
	EntryLifetime = 10 * time.Second
	// settlingTime is the time from a keeper's start until every node that reaches it has announced itself.
	settlingTime = 3 * announcementInterval
	callTimeout  = 500 * time.Millisecond
	keeperCount  = 5
	// maxEntryCount is twice the number of gateways and metadata servers that a cluster may have.
	maxEntryCount = 16384
)

var (
	announce    = rpc.NewMethod[Entry, rpc.Empty]("roster.announce", rpc.LaneInteractive)
	listEntries = rpc.NewMethod[rpc.Empty, List]("roster.list", rpc.LaneInteractive)
)

// Entry is the latest announcement of the process at Node.Address.
type Entry struct {
	Node clustermap.Node
	// IsGateway is clear for a metadata server.
	IsGateway bool
	// BootID is random, and identifies the process.
	BootID uint64
	// HasLeft is set once the process has announced its exit.
	HasLeft bool
	// Age is the time since a keeper received the announcement.
	Age time.Duration
}

// List holds what one keeper knows, or several together.
type List struct {
	// Entries has one element for each address.
	Entries []Entry
	// IsSettled is set if a keeper has run for long enough to have heard from every node.
	IsSettled bool
}

// supersedes reports whether e replaces other, which has the same address. An exit ends only the entry of its own process, since it may arrive late.
func (e *Entry) supersedes(other *Entry) bool {
	if e.HasLeft != other.HasLeft {
		return e.HasLeft == (e.BootID == other.BootID)
	}
	return e.Age <= other.Age
}
