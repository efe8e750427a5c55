package role

import (
	"context"

	"tenure/internal/cluster/witness"
)

// NewHistoryCheck returns the check with which a node notices a rollback of the backend (R32).
func NewHistoryCheck(environment Environment, options Options) *witness.Check {
	return &witness.Check{
		Endpoint: environment.Endpoint, Client: environment.BackendClient, Name: environment.Node.Name, RepairDelay: options.Controller.RepairDelay,
		MetadataServers: environment.MetadataServers, StorageServers: environment.StorageServers, Roster: environment.Roster, BaseMap: options.Watcher.BaseMap,
	}
}

// WaitForCurrentBackend must return nil before StartMetadata. reportDelay receives the reason after each attempt that fails.
func WaitForCurrentBackend(ctx context.Context, environment Environment, options Options, reportDelay func(reason error)) error {
	completeRecovery := func() error { return CompleteRecovery(environment) }
	return NewHistoryCheck(environment, options).WaitForCurrentBackend(ctx, environment.Backend, completeRecovery, reportDelay)
}
