package role

import (
	"errors"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// NewRollbackCheck returns the check that precedes StartMetadata. The caller sets ReportDelay.
func NewRollbackCheck(environment Environment, metadataServers, storageServers []rpc.Peer) *identity.RollbackCheck {
	runtime, store := environment.Endpoint.Runtime, environment.Backend
	return &identity.RollbackCheck{
		Endpoint: environment.Endpoint, MetadataServers: metadataServers, StorageServers: storageServers,
		ReadProposedVersion: func() (clustermap.Version, error) { return mapstore.ReadProposedVersion(store) },
		LoadMap: func() (*clustermap.Map, error) {
			published, err := mapstore.LoadMap(runtime, store, nil)
			if errors.Is(err, mapstore.ErrNoMap) {
				err = nil
			}
			return published, err
		},
		CommitLoss: func(abandoned []clustermap.Position) error {
			environment.Logger.Warn("giving up the writes that the backend disks lack, which may include some from the last seconds before the oldest disk; run 'tenure fsck' once the cluster serves")
			return mapstore.CommitLoss(runtime, store, abandoned, storagerpc.FindVolumeHolders(environment.Endpoint, storageServers))
		},
	}
}
