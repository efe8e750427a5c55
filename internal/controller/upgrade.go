package controller

import (
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// checkClusterVersion refuses to finalize an upgrade that this process has not had.
func (e *changeExecutor) checkClusterVersion(change *controllerrpc.Change) error {
	if supported := e.endpoint.GetClusterVersion().GetSupported(); change.ClusterVersion > supported.Max {
		return fmt.Errorf("%w: the controller supports cluster %s, not version %d; upgrade it first",
			controllerrpc.ErrInvalidRequest, supported, change.ClusterVersion)
	}
	return nil
}

func finalizeUpgrade(draft *clustermap.Draft, change *controllerrpc.Change, _ time.Time) *rpc.Error {
	draft.ClusterVersion = max(draft.ClusterVersion, change.ClusterVersion)
	return nil
}

// followClusterVersion gives a new cluster the latest version. Any other takes the one that has reached this process, which completes
// an upgrade whose controller has failed after its first frame, and one whose map a recovery has lost (R45).
func (t *term) followClusterVersion(draft *clustermap.Draft) {
	versions := t.dependencies.Endpoint.GetClusterVersion()
	draft.ClusterVersion = max(draft.ClusterVersion, versions.GetActive(), versions.GetSupported().Min)
	if t.writer.GetBase().Version == 0 {
		draft.ClusterVersion = versions.GetSupported().Max
	}
}
