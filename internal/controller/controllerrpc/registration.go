package controllerrpc

import (
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace clustermap.DiskID with:uint32
//msgp:replace clustermap.Version with:uint64
//msgp:replace clustermap.BootID with:uint64
//msgp:replace clustermap.CreationID with:uint64

// Errors with which the controller refuses a process its name (R23).
var (
	// ErrRejected is final: the process must exit.
	ErrRejected = rpc.NewError("controller.rejected", "this process may not join the cluster")
	// ErrDeferred lasts until the state of other nodes changes.
	ErrDeferred = rpc.NewError("controller.deferred", "this process may not join the cluster yet")
)

// NewNameConflict returns the ErrRejected for a second process with the name of holder.
func NewNameConflict(holder clustermap.Node) error {
	return fmt.Errorf("%w: the name %q belongs to the process that runs at %s; stop that process first, or use another name",
		ErrRejected, holder.Name, holder.Address)
}

// StorageRegistration claims Node.Name for a storage process. It is a heartbeat once the map lists BootID.
type StorageRegistration struct {
	Node        clustermap.Node
	CreationID  clustermap.CreationID
	DiskID      clustermap.DiskID
	BootID      clustermap.BootID
	DiskVersion clustermap.Version
	// PreviousBootID is the only process that the claim may supersede, so a delayed claim has no effect.
	PreviousBootID clustermap.BootID
	// WasRegistered is set if a map has listed DiskID before.
	WasRegistered bool
	// DiskPosition is what the disk recorded when the process started (R32).
	DiskPosition clustermap.Position
	// IsRolledBack is set if the disk is older than its last registration. The claim then registers nothing: it asks whether the disk may take a new ID.
	IsRolledBack bool
	// Status is set in a heartbeat.
	Status *storagerpc.Status `msg:",omitempty"`
}

// Refusal is a recent ErrRejected or ErrDeferred.
type Refusal struct {
	Node   clustermap.Node
	Reason string
}
