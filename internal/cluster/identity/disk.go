// Package identity binds each disk to one creation of the cluster (R24).
//
// A creation begins only at an operator's request, because failed mounts look like empty disks. The
// configuration cannot tell creations apart: an operator may empty every directory and create again with the same file.
package identity

import (
	"strings"

	"tenure/internal/cluster/clustermap"
)

// Disk is what the disk of a storage or backend server records about itself. The zero value describes an empty disk.
type Disk struct {
	// Joined is set before the disk receives any data. ID and CreationID are constant afterwards.
	Joined bool `json:"joined"`
	// ID and CreationID are random, or 0 on a disk of data directory format 1.
	ID         clustermap.DiskID     `json:"id,string"`
	CreationID clustermap.CreationID `json:"creation_id,string"`
	// RestorePoint is set on the backend disks of a creation that began as a restore from an archive, and names its source (R51).
	RestorePoint string `json:"restore_point,omitempty"`
	// Registered is set once a map has listed the disk of a storage server.
	Registered bool `json:"registered"`
	// MapVersion is that of a recent map which a storage server has read. It exposes a rollback of this disk, or of the backend.
	MapVersion clustermap.Version `json:"map_version,omitempty"`
	// TermID, NextVolumeID and NextBucketID complete the position of that map (R32). They are 0 on a disk of format 3 or earlier.
	TermID       clustermap.TermID   `json:"term_id,string,omitempty"`
	NextVolumeID clustermap.VolumeID `json:"next_volume_id,omitempty"`
	NextBucketID clustermap.BucketID `json:"next_bucket_id,omitempty"`
	// StoragePeers has NAME@ADDRESS for each storage server of that map, separated by spaces. It is empty before storagePeersVersion.
	StoragePeers string `json:"storage_peers,omitempty"`
}

// storagePeersVersion is the cluster version that has added Disk.StoragePeers.
const storagePeersVersion = 13

// RecordMap replaces the position and the storage servers that d records by those of current.
func (d *Disk) RecordMap(current *clustermap.Map) {
	d.SetPosition(current.GetPosition())
	var peers []string
	if current.ClusterVersion >= storagePeersVersion {
		for _, server := range current.StorageServers {
			peers = append(peers, server.Name+"@"+server.Address)
		}
	}
	d.StoragePeers = strings.Join(peers, " ")
}

// ListStorageNodes returns the servers of d.StoragePeers. Each counts as a host of its own.
func (d *Disk) ListStorageNodes() (nodes []clustermap.Node) {
	for peer := range strings.FieldsSeq(d.StoragePeers) {
		name, address, _ := strings.Cut(peer, "@")
		nodes = append(nodes, clustermap.Node{Name: name, Address: address, Host: name})
	}
	return nodes
}

// GetPosition returns the position that d records.
func (d *Disk) GetPosition() clustermap.Position {
	return clustermap.Position{Version: d.MapVersion, TermID: d.TermID, NextVolumeID: d.NextVolumeID, NextBucketID: d.NextBucketID}
}

// SetPosition replaces the position that d records.
func (d *Disk) SetPosition(position clustermap.Position) {
	d.MapVersion, d.TermID, d.NextVolumeID, d.NextBucketID = position.Version, position.TermID, position.NextVolumeID, position.NextBucketID
}

// Store keeps a Disk on the disk that it describes. It is safe for concurrent use.
type Store interface {
	// GetDisk does not block.
	GetDisk() Disk
	// SaveDisk replaces the Disk atomically and durably.
	SaveDisk(disk Disk) error
}

// Join binds an empty disk to creation, under an ID that derives from random.
func Join(store Store, creation clustermap.CreationID, random uint64) error {
	return joinRestored(store, creation, "", random)
}

func joinRestored(store Store, creation clustermap.CreationID, restorePoint string, random uint64) error {
	return store.SaveDisk(Disk{Joined: true, ID: max(1, clustermap.DiskID(random)), CreationID: creation, RestorePoint: restorePoint})
}
