package witness

import (
	"sync/atomic"

	"tenure/internal/cluster/rollback"
)

// waiverCache holds the witnesses that an operator has waived. A cluster that has started without them must also answer without them.
type waiverCache struct {
	names     atomic.Pointer[[]string]
	isReading atomic.Bool
}

func (w *waiverCache) getNames() []string {
	if names := w.names.Load(); names != nil {
		return *names
	}
	return nil
}

// refreshWaivers follows each periodic round, and never blocks. It reads the backend only if that round would hold answers.
func (p *Publisher) refreshWaivers(isHolding bool) {
	if !isHolding {
		p.waivers.names.Store(nil)
	} else if p.waivers.isReading.CompareAndSwap(false, true) {
		p.Endpoint.Runtime.Go(func() {
			defer p.waivers.isReading.Store(false)
			if replicas, err := p.Client.ReadReplicaStates(); err == nil {
				local := &rollback.Local{}
				local.SetReplicas(replicas...)
				p.waivers.names.Store(&local.WaivedWitnesses)
			}
		})
	}
}
