package identity

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:replace clustermap.CreationID with:uint64

var (
	getMembership = rpc.NewMethod[rpc.Empty, membership]("identity.get_membership", rpc.LaneInteractive)
	// create goes to the backend server with the lowest name.
	create       = rpc.NewMethod[creationRequest, rpc.Empty]("identity.create", rpc.LaneInteractive)
	approveMerge = rpc.NewMethod[rpc.Empty, rpc.Empty]("identity.approve_merge", rpc.LaneInteractive)
)

// creationRequest has the Disk.RestorePoint of the new creation.
type creationRequest struct {
	RestorePoint string `msg:",omitempty"`
}

// membership states whether a node holds state of some creation: on its disk, or as a map in its memory.
type membership struct {
	Joined bool
	// CreationID is set only by a node with a disk.
	CreationID clustermap.CreationID
	// Position is that of the map in memory, or the one that a storage disk records.
	Position clustermap.Position
	// RestorePoint is that of the Disk.
	RestorePoint string `msg:",omitempty"`
}

// ServeDisk reports the creation of store's disk to starting backend servers.
func ServeDisk(endpoint rpc.Endpoint, store Store) {
	getMembership.HandleInline(endpoint, func(_ *rpc.Empty, respond func(*membership, error)) {
		disk := store.GetDisk()
		respond(&membership{Joined: disk.Joined, CreationID: disk.CreationID, Position: disk.GetPosition(), RestorePoint: disk.RestorePoint}, nil)
	})
}

// ServeWatcher is ServeDisk for a node without a disk, which would apply its map to a new creation.
func ServeWatcher(endpoint rpc.Endpoint, watcher clustermap.Watcher) {
	getMembership.HandleInline(endpoint, func(_ *rpc.Empty, respond func(*membership, error)) {
		reply := new(membership)
		if current := watcher.GetMap(); current != nil {
			reply.Joined, reply.Position = true, current.GetPosition()
		}
		respond(reply, nil)
	})
}
