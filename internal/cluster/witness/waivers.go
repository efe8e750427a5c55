package witness

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/rollback"
)

// waiverCache holds the witnesses that an operator has waived. A cluster that has started without them must also answer without them.
// It omits one that has recorded a round since, because the waiver lasts as long as the backend's processes.
type waiverCache struct {
	names     atomic.Pointer[[]string]
	isReading atomic.Bool
	// recordTimes holds, by name, the time at which each witness has last recorded a request without IsForCommit, such as the periodic one.
	recordTimes sync.Map
}

func (w *waiverCache) getNames() []string {
	if names := w.names.Load(); names != nil {
		return *names
	}
	return nil
}

// setNames takes the names that all of replicas, which were read just before now, have waived.
func (w *waiverCache) setNames(replicas []backendclient.ReplicaState, now time.Duration) {
	local := &rollback.Local{}
	local.SetReplicas(replicas...)
	names := slices.DeleteFunc(local.WaivedWitnesses, func(name string) bool {
		waivedAt := now
		for index := range replicas {
			// A replica reports no ages before cluster version 13.
			if ages, nameIndex := replicas[index].WaiverAges, slices.Index(replicas[index].WaivedWitnesses, name); nameIndex < len(ages) {
				waivedAt = min(waivedAt, now-ages[nameIndex])
			}
		}
		value, _ := w.recordTimes.Load(name)
		recordTime, hasRecorded := value.(time.Duration)
		return hasRecorded && recordTime > waivedAt
	})
	w.names.Store(&names)
}

// refreshWaivers follows each periodic round, and never blocks. It reads the backend only if that round would hold answers.
func (p *Publisher) refreshWaivers(isHolding bool) {
	if !isHolding {
		p.waivers.names.Store(nil)
	} else if p.waivers.isReading.CompareAndSwap(false, true) {
		p.Endpoint.Runtime.Go(func() {
			defer p.waivers.isReading.Store(false)
			if replicas, err := p.Client.ReadReplicaStates(); err == nil {
				p.waivers.setNames(replicas, p.Endpoint.Runtime.Now())
			}
		})
	}
}
