package witness

import (
	"context"
	"errors"
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
)

// This file keeps nodes from starting on backend servers that had replaced all restored ones (R32).

// restoreCheckInterval leaves an ordinary start the time to complete.
const restoreCheckInterval = 5 * time.Second

var errRestorePending = errors.New("most storage disks are older than the backend disks, and the configuration lists drained backend servers; after a restore, start those. " +
	"Otherwise mount the current storage disks, or delete the drained servers from the configuration and restart this node")

var errLayoutAbandoned = errors.New("backend servers that this node's layout has drained run on disks from before their replacements joined, as after a restore; start this node again")

// countDisk takes the record of the witness of current with name, and skips an empty disk.
func (c *Check) countDisk(replies *replySummary, current *clustermap.Map, name string, record *Record) {
	registeredVersion, position := current.FindStorageServer(name).DiskVersion, record.DiskPosition
	// A disk that has read the restored map may have advanced to registeredVersion. Its observations change only once it has registered.
	hasOldRecord := len(record.Observations) > 0 && record.Position.Version <= registeredVersion &&
		!slices.ContainsFunc(record.Observations, func(observation backendrpc.Observation) bool {
			return c.getLayout().GetFirstEpoch(observation.Set) != 0
		})
	switch {
	case position.Version == 0:
	case hasOldRecord, position.Version < registeredVersion, !current.AdmitsDisk(position) && position.TermID != current.GetPosition().TermID:
		replies.restoredDiskCount++
	default:
		replies.currentDiskCount++
	}
}

func (r *replySummary) hasRestoredStorage() bool { return r.restoredDiskCount > r.currentDiskCount }

// checkNoPendingRestore fails if the storage disks look restored, and the backend servers of that backup may have yet to start.
func (c *Check) checkNoPendingRestore(replies *replySummary) error {
	if replies.hasRestoredStorage() && c.Client.GetDirectory().ReadRestoreState() != backendclient.RestoreNone {
		return errRestorePending
	}
	return nil
}

// WatchForRestore returns nil once hasJoined holds or ctx is canceled. It returns an error, after which
// the process must exit, if a restore has abandoned its layout before that.
func (c *Check) WatchForRestore(ctx context.Context, hasJoined func() bool) error {
	for {
		c.Endpoint.Runtime.Sleep(restoreCheckInterval)
		if ctx.Err() != nil || hasJoined() {
			return nil
		}
		if c.isLayoutAbandoned() && !hasJoined() {
			return errLayoutAbandoned
		}
	}
}

// isLayoutAbandoned needs the storage disks, since the backend servers look the same if drained ones run on snapshots by mistake.
func (c *Check) isLayoutAbandoned() bool {
	if c.Client.GetDirectory().ReadRestoreState() != backendclient.RestoreConfirmed {
		return false
	}
	current, err := mapstore.LoadMap(c.Endpoint.Runtime, c.Client, nil)
	if err != nil {
		return false
	}
	replies := c.collectRecords(current)
	return replies.hasRestoredStorage()
}
