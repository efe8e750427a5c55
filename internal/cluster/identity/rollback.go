package identity

import (
	"context"
	"fmt"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// RollbackCheck keeps a metadata server from starting on backend disks that were all rolled back (R24).
// It would answer that newer objects are absent, and collection would delete their data.
type RollbackCheck struct {
	Endpoint rpc.Endpoint
	// The other nodes of the configuration, by role.
	MetadataServers, StorageServers []rpc.Peer
	// ReadProposedVersion returns a version that is at least that of every map that any process has read.
	ReadProposedVersion func() (clustermap.Version, error)
	// ReportDelay receives the reason after each attempt that fails.
	ReportDelay func(reason error)
}

// Wait returns nil once the server may start.
func (r *RollbackCheck) Wait(ctx context.Context) error {
	for interval := minPollInterval; ctx.Err() == nil; interval = min(2*interval, maxPollInterval) {
		err := r.compareVersions()
		if err == nil {
			return nil
		}
		r.ReportDelay(err)
		waitForNextPoll(r.Endpoint.Runtime, interval, len(r.MetadataServers)+len(r.StorageServers))
	}
	return ctx.Err()
}

func (r *RollbackCheck) compareVersions() error {
	if len(pollNodes(r.Endpoint, r.MetadataServers).joined) > 0 {
		return nil // That server has passed the check.
	}
	storage := pollNodes(r.Endpoint, r.StorageServers)
	if len(storage.joined) == 0 && 2*len(storage.empty) <= len(r.StorageServers) { // An empty disk has recorded no version.
		return fmt.Errorf("waiting for a storage server to confirm that the backend disks are current (no answer: %s)", formatNames(storage.silent))
	}
	proposed, err := r.ReadProposedVersion()
	if err != nil {
		return fmt.Errorf("waiting for the backend servers: %w", err)
	}
	if index := slices.IndexFunc(storage.versions, func(version clustermap.Version) bool { return version > proposed }); index >= 0 {
		return fmt.Errorf("the backend disks were rolled back: they end at map version %d, and %s has used version %d; mount the current backend disks, "+
			"or restore the storage directories from the same backup. To give up every later write instead, start a metadata server with --accept-loss",
			proposed, storage.joined[index], storage.versions[index])
	}
	return nil
}
