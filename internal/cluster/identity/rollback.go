package identity

import (
	"context"
	"errors"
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

	// skippedCount is the number of attempts that were left to other metadata servers.
	skippedCount int
}

// expectedCheckerCount is how many metadata servers that start together poll all storage servers at once.
const expectedCheckerCount = 4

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
	if _, err := r.ReadProposedVersion(); err != nil { // Only to poll nothing in vain. The version must be read after the poll.
		return fmt.Errorf("waiting for the backend servers: %w", err)
	}
	// One check suffices for all, and each opens a connection to every storage server. So few start, and then ever more.
	if r.Endpoint.Runtime.Random()%uint64(1+len(r.MetadataServers)) >= expectedCheckerCount<<r.skippedCount {
		r.skippedCount++
		return errors.New("waiting for another metadata server to confirm that the backend disks are current")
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
