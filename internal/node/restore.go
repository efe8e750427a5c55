package node

import (
	"context"

	"tenure/internal/node/config"
)

// exitIfLayoutIsAbandoned ends a process that has taken the backend layout of an abandoned history, and has not joined the cluster (R32).
func (p *process) exitIfLayoutIsAbandoned(ctx context.Context, running service) {
	if p.self.Role == config.RoleBackend {
		return
	}
	hasJoined := func() bool {
		if storage, ok := running.(*storageService); ok { // Its readiness also awaits the catch-up of its volumes.
			return storage.Server.GetStatus(false).Ready
		}
		return running.checkReadiness() == nil
	}
	if err := p.newWitnessCheck().WatchForRestore(ctx, hasJoined); err != nil {
		p.reportFailure(err)
	}
}
