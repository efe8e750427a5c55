package node

import (
	"context"
	"time"
)

// maxIdentityScrubInterval is below most scrub periods, since the file is one block, and a start needs it.
const maxIdentityScrubInterval = 10 * time.Minute

// runIdentityScrub repairs the identity file of the data directory until ctx is canceled.
func (p *process) runIdentityScrub(ctx context.Context) {
	ticker := time.NewTicker(min(p.settings.Cluster.ScrubPeriod.GetValue()/2, maxIdentityScrubInterval))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if isRewritten, err := p.directory.ScrubIdentity(); err != nil {
			p.Logger.Error("identity.json is damaged, and cannot be rewritten", "error", err)
		} else if isRewritten {
			p.Logger.Warn("identity.json was damaged, and has been rewritten")
		}
	}
}
