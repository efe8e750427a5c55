package mapstore

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:1024

// relayRead is answered by every metadata server.
var relayRead = rpc.NewMethod[readRequest, readReply]("mapstore.relay_read", rpc.LaneInteractive)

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
}
