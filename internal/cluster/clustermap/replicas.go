package clustermap

import (
	"math"
	"slices"
)

// The limits of len(Volume.Replicas).
const (
	MinReplicaCount = 2
	MaxReplicaCount = 3
)

// NoDisk is the Replica.Disk of a replica that began as a partial copy of a replacement disk, so that no disk counts as assigned.
const NoDisk DiskID = math.MaxUint32

// Replica is one copy of a volume.
type Replica struct {
	// Server is the name of a storage server.
	Server string
	// Disk is the disk that was assigned the replica. Any other disk of Server starts without its records (R23).
	Disk DiskID
}

// AssignReplicas returns a replica on the present disk of each of servers.
func AssignReplicas(servers []StorageServer) []Replica {
	replicas := make([]Replica, len(servers))
	for index, server := range servers {
		replicas[index] = Replica{Server: server.Name, Disk: server.DiskID}
	}
	return replicas
}

// Equal reports whether all fields of v and other are equal.
func (v *Volume) Equal(other *Volume) bool {
	return v.ID == other.ID && v.State == other.State && v.Class == other.Class && v.Lost == other.Lost && v.Demoting == other.Demoting &&
		v.CapacityBytes == other.CapacityBytes && v.ChangedAt == other.ChangedAt && v.StateSince == other.StateSince &&
		slices.Equal(v.Replicas, other.Replicas) && slices.Equal(v.FormerServers, other.FormerServers)
}

// ListServers returns a new list with the server of each replica.
func (v *Volume) ListServers() []string {
	names := make([]string, len(v.Replicas))
	for index, replica := range v.Replicas {
		names[index] = replica.Server
	}
	return names
}

// findReplica returns the index of the replica on the server named name, or -1.
func (v *Volume) findReplica(name string) int {
	for index := range v.Replicas {
		if v.Replicas[index].Server == name {
			return index
		}
	}
	return -1
}

// HasServer reports whether the storage server named name holds a replica of v.
func (v *Volume) HasServer(name string) bool { return v.findReplica(name) >= 0 }

// HasFormerServer reports whether the storage server named name is a former server of v.
func (v *Volume) HasFormerServer(name string) bool { return slices.Contains(v.FormerServers, name) }

// RefersTo reports whether the storage server named name holds a replica of v, or is a former server.
func (v *Volume) RefersTo(name string) bool { return v.HasServer(name) || v.HasFormerServer(name) }

// IsUnmerged reports whether v has a former server.
func (v *Volume) IsUnmerged() bool { return len(v.FormerServers) > 0 }

// CanAddFormerServer reports whether another partial copy may be published: one may replace each replica but one (R27).
func (v *Volume) CanAddFormerServer() bool { return len(v.FormerServers) < len(v.Replicas)-1 }

// IsAssignedTo reports whether disk was assigned the replica of the server named name.
// Only such a disk has received the replica's records without catching up (R23).
func (v *Volume) IsAssignedTo(name string, disk DiskID) bool {
	return slices.Contains(v.Replicas, Replica{Server: name, Disk: disk})
}
