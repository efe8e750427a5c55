package storagerpc

import (
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace clustermap.VolumeID with:uint32
//msgp:limit arrays:1048576

const listVolumesTimeout = 5 * time.Second

// ListVolumes lists the replicas on the disk, even if the server has not joined.
var ListVolumes = rpc.NewMethod[rpc.Empty, VolumeList]("storage.list_volumes", rpc.LaneInteractive)

// VolumeList is the reply to ListVolumes.
type VolumeList struct {
	IDs []clustermap.VolumeID
}

// FindVolumeHolders calls ListVolumes on servers. It fails unless all answer.
func FindVolumeHolders(endpoint rpc.Endpoint, servers []rpc.Peer) (clustermap.VolumeHolders, error) {
	lists := make([]VolumeList, len(servers))
	err := sched.RunParallel(endpoint.Runtime, len(servers), max(1, len(servers)), func(index int) error {
		list, err := ListVolumes.Call(endpoint, servers[index], listVolumesTimeout, &rpc.Empty{})
		if err != nil {
			return fmt.Errorf("list the volumes of %s: %w", servers[index].Name, err)
		}
		lists[index] = *list
		return nil
	})
	if err != nil {
		return nil, err
	}
	holders := clustermap.VolumeHolders{}
	for index, list := range lists {
		for _, id := range list.IDs {
			holders[id] = append(holders[id], servers[index].Name)
		}
	}
	return holders, nil
}
