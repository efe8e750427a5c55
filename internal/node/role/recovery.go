package role

import (
	"errors"
	"fmt"
	"slices"

	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// CompleteRecovery makes one attempt to commit the map that 'tenure recover' has ordered (R32). It returns nil once none is pending.
// A metadata server calls it before its start check.
func CompleteRecovery(environment Environment) error {
	endpoint := environment.Endpoint
	pending, err := mapstore.FindPendingRecovery(endpoint.Runtime, environment.Backend)
	if err != nil {
		return fmt.Errorf("waiting for the backend servers: %w", err)
	} else if pending == nil {
		return nil
	}
	var storageServers []rpc.Peer
	for _, name := range pending.StorageNames {
		index := slices.IndexFunc(environment.StorageServers, func(peer rpc.Peer) bool { return peer.Name == name })
		if index < 0 {
			return fmt.Errorf("the configuration lacks %s, which the recovery needs; restart this node with the current file, or run 'tenure recover' again", name)
		}
		storageServers = append(storageServers, environment.StorageServers[index])
	}
	disks := identity.PollPositions(endpoint, storageServers)
	for _, disk := range disks.Joined {
		if disk.Position.Version > pending.Abandoned.Version { // The backend disks are copies from between the recovery and its map.
			return fmt.Errorf("the backend disks were rolled back: their recovery is incomplete, and %s has used a later map; mount the current ones. "+
				"If those are lost, run 'tenure recover'", disk.Name)
		}
	}
	if len(disks.SilentNames) > 0 {
		return fmt.Errorf("the recovery waits for the volumes of %s; start those servers, or run 'tenure recover' again with --absent",
			identity.FormatNames(disks.SilentNames))
	}
	rivals, _ := environment.Roster.AddMetadataServers(environment.MetadataServers)
	if endpoint.Runtime.Random()%uint64(1+len(rivals)) != 0 { // Each election deposes the previous candidate.
		return errors.New("waiting for another metadata server to complete the recovery")
	}
	holders, err := storagerpc.FindVolumeHolders(endpoint, storageServers)
	if err == nil {
		environment.Logger.Warn("giving up the writes that the backend disks lack; run 'tenure fsck' once the cluster serves")
		err = mapstore.CommitLoss(endpoint.Runtime, environment.Backend, pending, holders)
	}
	if err != nil {
		return fmt.Errorf("complete the recovery: %w", err)
	}
	return nil
}
