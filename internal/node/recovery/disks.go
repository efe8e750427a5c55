// Package recovery continues a cluster from the disks that remain after its backend has lost acknowledged writes (R32).
//
// It uses the steps of package restore, so the result is a cluster with a new ID. Each backend directory gets the
// plan as a file, which its server applies when it starts. The first metadata server then commits the map that accepts the loss.
package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/placement"
	backendrecovery "tenure/internal/backend/recovery"
	"tenure/internal/backend/replication"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
)

// BackendDisk describes the disk of a stopped backend server.
type BackendDisk struct {
	replication.DiskReport
	// MapVersion is the highest on the disk, or 0.
	MapVersion clustermap.Version
}

// StorageDisk describes the disk of a stopped storage server.
type StorageDisk struct {
	Name         string
	Position     clustermap.Position
	Observations []backendrpc.Observation
	// Nodes are the storage servers of the map at Position.
	Nodes []clustermap.Node `json:"-"`
}

// ReadBackendDisk describes store, which belongs to the stopped server with name.
func ReadBackendDisk(store localstore.Reader, name string) (*BackendDisk, error) {
	report, err := replication.ReadDiskReport(store, name)
	if err != nil {
		return nil, err
	}
	keys, err := replication.ListStoredKeys(store, mapstore.GetPartition())
	if err != nil {
		return nil, err
	}
	version, err := mapstore.FindHighestVersion(keys)
	return &BackendDisk{DiskReport: *report, MapVersion: version}, err
}

// PlanDisks returns what every backend server must apply, and one sentence for each loss of which a disk has evidence.
// It adds what the disks record to record, whose StorageServers must be nil while a node of cluster version 12 may complete the recovery.
func PlanDisks(
	backendDisks []*BackendDisk, storageDisks []*StorageDisk, record *mapstore.Recovery, absentNames []string,
) (*replication.Recovery, []string, error) {
	var reports []*replication.DiskReport
	var observedEpoch uint64
	for _, disk := range backendDisks {
		reports, record.Abandoned.Version = append(reports, &disk.DiskReport), max(record.Abandoned.Version, disk.MapVersion)
	}
	for _, disk := range storageDisks {
		record.StorageNames = append(record.StorageNames, disk.Name)
		record.Abandoned = record.Abandoned.MergeMaxima(disk.Position)
		for _, observation := range disk.Observations {
			observedEpoch = max(observedEpoch, observation.Epoch)
		}
	}
	plan, err := backendrecovery.PlanRecovery(reports, absentNames, observedEpoch)
	if err != nil {
		return nil, nil, err
	}
	mapVersion, err := findKeptMapVersion(plan, backendDisks)
	if err != nil {
		return nil, nil, err
	}
	record.StorageServers = addUnconfiguredServers(record.StorageServers, storageDisks, mapVersion)
	key, value, err := mapstore.EncodeRecovery(record, plan.Layout.Version)
	plan.Values = []replication.RecoveryValue{{PartitionName: mapstore.GetPartition().Name, Key: key, Value: value}}
	return &plan.Recovery, listLosses(plan, mapVersion, storageDisks), err
}

// addUnconfiguredServers returns configured, and the other servers of the newest map that disks record, if that follows keptVersion.
// The abandoned history may have moved volumes to them, although neither the kept map nor a configuration of the same age names them.
func addUnconfiguredServers(configured []clustermap.StorageServer, disks []*StorageDisk, keptVersion clustermap.Version) []clustermap.StorageServer {
	if len(configured) == 0 {
		return nil
	}
	newest := slices.MaxFunc(disks, func(left, right *StorageDisk) int { return cmp.Compare(left.Position.Version, right.Position.Version) })
	servers := slices.Clone(configured)
	for _, node := range newest.Nodes {
		isConfigured := slices.ContainsFunc(configured, func(server clustermap.StorageServer) bool { return server.Name == node.Name })
		if newest.Position.Version > keptVersion && !isConfigured {
			servers = append(servers, clustermap.StorageServer{Node: node})
		}
	}
	return servers
}

// findKeptMapVersion returns the version of the newest map that the recovered backend has.
func findKeptMapVersion(plan *backendrecovery.Plan, disks []*BackendDisk) (version clustermap.Version, err error) {
	layout, loadErr := placement.Load(plan.Layout)
	key, keyErr := backendrpc.EncodeKey(mapstore.GetPartition(), "")
	if err := errors.Join(loadErr, keyErr); err != nil {
		return 0, err
	}
	holders := plan.ListSlotHolders(layout.LocateGroup(key).GetSlot())
	for _, disk := range disks {
		if slices.Contains(holders, disk.Name) {
			version = max(version, disk.MapVersion)
		}
	}
	if version == 0 {
		return 0, errors.New("no remaining backend disk has the cluster map; mount a disk of its replica set, or restore a backup")
	}
	return version, nil
}

func listLosses(plan *backendrecovery.Plan, mapVersion clustermap.Version, disks []*StorageDisk) (losses []string) {
	if index := slices.IndexFunc(disks, func(disk *StorageDisk) bool { return disk.Position.Version > mapVersion }); index >= 0 {
		losses = append(losses, fmt.Sprintf("The backend disks end at cluster map %d, and %s has used map %d. "+
			"Later buckets and access keys are lost, and later revocations are undone.", mapVersion, disks[index].Name, disks[index].Position.Version))
	}
	var reportedSets []backendrpc.ReplicaSet
	for _, disk := range disks {
		for _, observation := range disk.Observations {
			if observation.IsValid() && !slices.Contains(reportedSets, observation.Set) && plan.LacksWrites(&observation) {
				reportedSets = append(reportedSets, observation.Set)
				losses = append(losses, fmt.Sprintf("%s has recorded writes to %s that the remaining disks may lack.", disk.Name, plan.FormatSet(observation.Set)))
			}
		}
	}
	if count := len(plan.SlotsWithoutSource); count > 0 {
		losses = append(losses, fmt.Sprintf("No disk has a complete copy of %d of the %d backend slots. Objects of any age are lost with their logs and indexes.",
			count, backendrpc.SlotCount))
	}
	return losses
}
