package verify

import (
	"context"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
)

const takeoverPollInterval = time.Second

// takeoverCounter counts the takeovers that follow an acknowledged write of the run. Only a takeover reads
// an owner's log, so without one every answer may come from memory. A restart of all owners reads their logs too.
type takeoverCounter struct {
	readStatus func() *admin.Status
	// baseVersion is that of a map that was read after the clients' first writes, or 0.
	baseVersion clustermap.Version
	isCounted   map[clustermap.Version]bool
}

func (c *takeoverCounter) pollStatus() {
	status := c.readStatus()
	if c.baseVersion == 0 {
		c.baseVersion = status.MapVersion
		return
	}
	for _, handoff := range status.Handoffs {
		if (handoff.Kind == admin.HandoffTakeover || handoff.Kind == admin.HandoffRestart) && handoff.MapVersion > c.baseVersion {
			c.isCounted[handoff.MapVersion] = true
		}
	}
}

// countTakeovers returns when ctx ends.
func (v *Verifier) countTakeovers(ctx context.Context) int {
	counter := takeoverCounter{readStatus: v.options.ReadStatus, isCounted: map[clustermap.Version]bool{}}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(takeoverPollInterval):
		}
		if v.GetAnswerCount() >= v.options.History.Minimum.AcknowledgedWrites {
			counter.pollStatus()
		}
	}
	return len(counter.isCounted)
}
