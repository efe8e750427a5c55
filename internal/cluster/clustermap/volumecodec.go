package clustermap

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple encodedVolume
//msgp:limit arrays:16

// encodedVolume is the stored form of a Volume. Each data format has appended fields, which are zero in the earlier ones.
type encodedVolume struct {
	ID                   uint32
	State                uint8
	Class                uint8
	Servers              []string
	CapacityBytes        int64
	ChangedAt            uint64
	FirstFormerServer    string
	Disks                []uint32
	Lost                 bool
	StateSince           int64
	FurtherFormerServers []string
	Demoting             bool
}

// MarshalMsg implements msgp.Marshaler.
func (v *Volume) MarshalMsg(output []byte) ([]byte, error) {
	servers, disks := make([]string, 0, MaxReplicaCount), make([]uint32, 0, MaxReplicaCount)
	for _, replica := range v.Replicas {
		servers, disks = append(servers, replica.Server), append(disks, uint32(replica.Disk))
	}
	encoded := encodedVolume{
		ID: uint32(v.ID), State: uint8(v.State), Class: uint8(v.Class), Servers: servers, CapacityBytes: v.CapacityBytes,
		ChangedAt: uint64(v.ChangedAt), Disks: disks, Lost: v.Lost, StateSince: int64(v.StateSince), Demoting: v.Demoting,
	}
	if v.IsUnmerged() {
		encoded.FirstFormerServer, encoded.FurtherFormerServers = v.FormerServers[0], v.FormerServers[1:]
	}
	return encoded.MarshalMsg(output)
}

// UnmarshalMsg implements msgp.Unmarshaler. It replaces all of v, and never writes to its previous lists, which other maps may share.
func (v *Volume) UnmarshalMsg(input []byte) ([]byte, error) {
	var encoded encodedVolume
	remaining, err := encoded.UnmarshalMsg(input)
	if err != nil {
		return nil, err
	}
	if len(encoded.Servers) > MaxReplicaCount || len(encoded.Disks) > 0 && len(encoded.Disks) != len(encoded.Servers) {
		return nil, fmt.Errorf("volume %d has %d servers and %d disks, expected equal counts of at most %d",
			encoded.ID, len(encoded.Servers), len(encoded.Disks), MaxReplicaCount)
	}
	if VolumeState(encoded.State) >= volumeStateCount {
		return nil, fmt.Errorf("volume %d has state=%d, expected less than %d", encoded.ID, encoded.State, volumeStateCount)
	}
	*v = Volume{
		ID: VolumeID(encoded.ID), State: VolumeState(encoded.State), Class: VolumeClass(encoded.Class), Lost: encoded.Lost, Demoting: encoded.Demoting,
		CapacityBytes: encoded.CapacityBytes, ChangedAt: Version(encoded.ChangedAt), StateSince: ClusterTime(encoded.StateSince),
	}
	if len(encoded.Servers) > 0 {
		v.Replicas = make([]Replica, len(encoded.Servers))
	}
	for index, name := range encoded.Servers {
		v.Replicas[index].Server = name
	}
	for index, disk := range encoded.Disks {
		v.Replicas[index].Disk = DiskID(disk)
	}
	if encoded.FirstFormerServer != "" {
		v.FormerServers = append([]string{encoded.FirstFormerServer}, encoded.FurtherFormerServers...)
	}
	return remaining, nil
}

// Msgsize returns an upper bound of the encoded size of v.
func (v *Volume) Msgsize() int {
	size := (&encodedVolume{}).Msgsize()
	for _, replica := range v.Replicas {
		size += msgp.StringPrefixSize + len(replica.Server) + msgp.Uint32Size
	}
	for _, name := range v.FormerServers {
		size += msgp.StringPrefixSize + len(name)
	}
	return size
}
