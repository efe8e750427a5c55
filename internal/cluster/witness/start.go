package witness

import (
	"context"
	"errors"
	"fmt"

	"tenure/internal/backend"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/cluster/rollback"
	"tenure/internal/cluster/roster"
)

// expectedCheckerCount is how many metadata servers that start together poll all storage servers at once.
const expectedCheckerCount = 4

var errLeftToOthers = errors.New("waiting for another metadata server to confirm that the backend disks are current")

// WaitForCurrentBackend is the start check of a metadata server (R24, R32). On rolled-back disks that server would answer that newer objects are absent,
// and collection would delete their data. store is the Client, or wraps it. Each attempt begins with prepare.
// reportDelay receives the reason after each attempt that fails.
func (c *Check) WaitForCurrentBackend(ctx context.Context, store backend.Backend, prepare func() error, reportDelay func(reason error)) error {
	skippedCount := 0
	for attemptCount := 0; ctx.Err() == nil; attemptCount++ {
		err := prepare()
		if err == nil {
			err = c.checkStart(store, skippedCount)
		}
		if err == nil {
			return nil
		} else if errors.Is(err, errLeftToOthers) {
			skippedCount++
		}
		if c.Client != nil {
			c.Client.ForgetObservations() // The next attempt may find other disks.
		}
		reportDelay(err)
		c.Endpoint.Runtime.Sleep(identity.GetPollInterval(attemptCount, len(c.MetadataServers)+len(c.StorageServers)))
	}
	return ctx.Err()
}

// checkStart makes one attempt. skippedCount earlier ones were left to other metadata servers.
func (c *Check) checkStart(store backend.Backend, skippedCount int) (err error) {
	servers, isSettled := c.Roster.AddMetadataServers(c.MetadataServers)
	local, positions := &rollback.Local{}, &rollback.Evidence{Members: identity.PollPositions(c.Endpoint, servers).Joined}
	if _, err = mapstore.ReadProposedVersion(store); err != nil { // No storage server is polled while the backend is down.
		return fmt.Errorf("waiting for the backend servers: %w", err)
	}
	// A running metadata server has compared the positions of the storage disks.
	if len(positions.Members) == 0 {
		// One check suffices for all, and each opens a connection to every storage server. So few start, and then ever more.
		if c.Endpoint.Runtime.Random()%uint64(1+len(servers)) >= expectedCheckerCount<<skippedCount {
			return errLeftToOthers
		}
		positions.Disks = new(identity.PollPositions(c.Endpoint, c.StorageServers))
	}
	if local.Map, err = c.loadMap(store); err != nil {
		return err
	}
	if !isSettled && c.Roster.ExpectsJoinedNodes {
		return roster.ErrUnsettled // One that has outlived the backend servers may be the only evidence of a rollback (R47).
	}
	if local.ProposedVersion, err = mapstore.ReadProposedVersion(store); err != nil {
		return fmt.Errorf("waiting for the backend servers: %w", err)
	}
	if err = c.checkBackend(local, positions); err == nil && c.Client != nil && local.Map != nil {
		// This reader checks new boots until the server's Publisher has a map.
		c.Client.SetEvidenceReader(func() func(*backendclient.ReplicaState) error {
			return newBootCheck(local.Map, c.collectRecords(local.Map))
		})
	}
	return err
}
