package mapstore

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:replace clustermap.Version with:uint64
//msgp:limit arrays:1024

// Every metadata server answers relayRead and followMaps, and every gateway and storage server pushMaps.
var (
	relayRead  = rpc.NewMethod[readRequest, readReply]("mapstore.relay_read", rpc.LaneInteractive)
	followMaps = rpc.NewMethod[followRequest, followReply]("mapstore.follow_maps", rpc.LaneInteractive)
	pushMaps   = rpc.NewMethod[mapUpdate, rpc.Empty]("mapstore.push_maps", rpc.LaneInteractive)
)

// followRequest asks for the maps after KnownVersion, and subscribes Follower to later ones for a poll interval.
type followRequest struct {
	Follower     clustermap.Node
	KnownVersion clustermap.Version
	// AwaitedVersion is 0, or that of a published map, which the receiver reads if it lacks it.
	AwaitedVersion clustermap.Version
}

type followReply struct {
	Update mapUpdate
	// ReadAge is the time from the start of the sender's latest read of the backend to the arrival of the request, or 0 if that is negative.
	ReadAge time.Duration
	// LayoutVersion is that of the backend, or 0.
	LayoutVersion uint64
}

// mapUpdate has the deltas that lead to the published map at Position, if the sender has them and the receiver needs any.
type mapUpdate struct {
	Position clustermap.Position
	Deltas   clustermap.Deltas
}

// readRequest is a read of the map's partition: a get of Key if that is set, and otherwise a list.
type readRequest struct {
	Key           string
	KnownToExist  bool
	Prefix, After string
	Limit         int
}

type readReply struct {
	// Value overrides the file's limit on arrays, which msgp also applies to bytes, with backend.MaxValueBytes.
	Value []byte `msg:",limit=16777216"`
	Found bool
	Keys  []string
}

// Recovery is what 'tenure recover' stores beside the maps. It is pending until a map has accepted its loss (R32).
type Recovery struct {
	// Abandoned has the highest version and IDs on any remaining disk.
	Abandoned clustermap.Position
	// StorageNames lists the storage servers whose disks remain.
	StorageNames []string `msg:",limit=65536"`
	// StorageServers has the Node of each known storage server, and the DiskID of each of StorageNames. It is empty before cluster version 13.
	StorageServers []clustermap.StorageServer `msg:",omitempty,limit=65536" since:"13"`
}
