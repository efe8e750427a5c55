package node

import (
	"context"
	"fmt"
	"time"

	"tenure/internal/cluster/mapstore"
)

const mapCheckInterval = 200 * time.Millisecond

// checkFirstMap logs why the first map cannot be read, and then whether it contradicts the configuration.
func (p *process) checkFirstMap(ctx context.Context, watcher *mapstore.Watcher) {
	for isLogged := false; ctx.Err() == nil; time.Sleep(mapCheckInterval) {
		if current := watcher.GetMap(); current != nil {
			if err := p.settings.CheckShardCount(len(current.Shards)); err != nil {
				p.Logger.Error("the configuration contradicts the cluster", "error", err)
			}
			return
		}
		if err := watcher.CheckFreshness(); err != nil && !isLogged {
			isLogged = true
			p.Logger.Warn("cannot read the cluster map", "error", err)
		}
	}
}

// explainMissingMap returns errNoMap, with the backend's error once that has persisted.
func explainMissingMap(watcher *mapstore.Watcher) error {
	if err := watcher.CheckFreshness(); err != nil {
		return fmt.Errorf("%w: %w", errNoMap, err)
	}
	return errNoMap
}
