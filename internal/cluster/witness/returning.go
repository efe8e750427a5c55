package witness

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/rollback"
)

// LossCheck reports a rollback that the cluster has missed while this witness was down (R32). It stops nothing:
// the cluster has acknowledged writes on the rolled-back disks since, so no history has all writes.
type LossCheck struct {
	ServerDependencies
	client *backendclient.Client
	// saved is the record of the disk at the start of the process.
	saved *Record
	loss  atomic.Pointer[error]
}

// StartLossCheck compares saved, which Serve has returned, with the backend until that includes it or ctx is canceled.
func StartLossCheck(ctx context.Context, dependencies ServerDependencies, client *backendclient.Client, saved *Record) *LossCheck {
	l := &LossCheck{ServerDependencies: dependencies, client: client, saved: saved}
	if len(saved.Observations) > 0 {
		l.Endpoint.Runtime.Go(func() {
			for ctx.Err() == nil {
				if current := l.Watcher.WaitForVersion(1, exchangeInterval); current != nil && l.compareRecord(current) {
					l.loss.Store(nil)
					return
				}
				l.Endpoint.Runtime.Sleep(exchangeInterval)
			}
		})
	}
	return l
}

// GetLoss returns nil unless the running history lacks writes that this witness has recorded. l may be nil.
func (l *LossCheck) GetLoss() error {
	if l == nil || l.loss.Load() == nil {
		return nil
	}
	return *l.loss.Load()
}

// compareRecord returns true if the saved record shows no loss. Otherwise the operator may still mount the current backend disks.
func (l *LossCheck) compareRecord(current *clustermap.Map) (isIncluded bool) {
	if current.CreationID != l.saved.CreationID {
		return true
	}
	if l.client.ReadEveryReplicaSet() != nil {
		return false
	}
	replicas, err := l.client.ReadReplicaStates()
	if err != nil {
		return false
	}
	lacking := rollback.FindLackingReplica(replicas, l.saved.Observations)
	if lacking != nil && l.loss.Load() == nil && l.hasHistoryContinued(current) {
		loss := fmt.Errorf("it has recorded writes that the disk of %s lacks, so the backend disks were rolled back while it was down, "+
			"and the cluster has continued on them", lacking.ServerName)
		l.loss.Store(&loss)
		l.Logger.Error("acknowledged writes may be lost", "reason", loss, "recorded_map_version", l.saved.Position.Version)
	}
	return lacking == nil
}

// hasHistoryContinued reports whether a controller has run on the present backend disks. Until then the metadata servers refuse them, and nothing is lost.
func (l *LossCheck) hasHistoryContinued(current *clustermap.Map) bool {
	isRegistered := slices.ContainsFunc(current.StorageServers, func(listed clustermap.StorageServer) bool { return listed.BootID == l.BootID })
	return isRegistered || current.Contradicts(l.saved.Position) || current.Contradicts(l.GetDiskPosition())
}
