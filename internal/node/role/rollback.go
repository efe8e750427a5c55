package role

import (
	"context"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/cluster/witness"
	"tenure/internal/storage/storagerpc"
)

// NewHistoryCheck returns the check with which a node notices a rollback of the backend (R32).
func NewHistoryCheck(environment Environment, options Options) *witness.Check {
	return &witness.Check{
		Endpoint: environment.Endpoint, Client: environment.BackendClient, Name: environment.Node.Name, RepairDelay: options.Controller.RepairDelay,
		MetadataServers: environment.MetadataServers, StorageServers: environment.StorageServers,
	}
}

// WaitForCurrentBackend must return nil before StartMetadata. reportDelay receives the reason after each attempt that fails.
func WaitForCurrentBackend(ctx context.Context, environment Environment, options Options, acceptsLoss bool, reportDelay func(reason error)) error {
	check := NewHistoryCheck(environment, options)
	if acceptsLoss {
		check.AcceptLoss(func(abandoned []clustermap.Position) error {
			environment.Logger.Warn("giving up the writes that the backend disks lack, which may include some from the last seconds before the oldest disk; " +
				"run 'tenure fsck' once the cluster serves")
			holders := storagerpc.FindVolumeHolders(environment.Endpoint, environment.StorageServers)
			return mapstore.CommitLoss(environment.Endpoint.Runtime, environment.Backend, abandoned, holders)
		})
	}
	return check.WaitForCurrentBackend(ctx, environment.Backend, reportDelay)
}
