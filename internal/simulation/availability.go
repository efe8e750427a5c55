package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tenure/internal/node/role"
	"tenure/internal/object"
)

const (
	availabilityPrefix = "availability/"
	// maxOutage is the bound of P5.
	maxOutage         = 10 * time.Second
	maxProbeInterval  = time.Second
	probeAttemptLimit = 3 * time.Second
)

// startAvailabilityProbes requires P5 for each shard through each gateway. The history alone misses outages:
// its clients change gateway after a failure, stop retrying at the end of the retry window, and may use no key of a shard.
func (w *workload) startAvailabilityProbes() {
	current := w.maps.latest
	bucket, isCovered := current.FindBucketByName(mainBucket).ID, make([]bool, len(current.Shards))
	for slices.Contains(isCovered, false) {
		key := w.generateName(availabilityPrefix)
		if shard := current.GetShardID(bucket, key); !isCovered[shard] {
			isCovered[shard] = true
			for _, gateway := range w.listNodes(roleGateway) {
				w.startTask(func() { w.runAvailabilityProbe(gateway, key) })
			}
		}
	}
}

func (w *workload) runAvailabilityProbe(gateway *node, key string) {
	// Each attempt is a new request, so no retry window limits the attempts.
	write := func(gateway *role.Gateway) error {
		_, err := gateway.Store.PutObject(w.newPayloadOfSize(8).newInput(object.Write{Caller: w.newCaller(), Name: getName(key)}))
		return err
	}
	read := func(gateway *role.Gateway) error {
		version, err := gateway.Store.HeadObject(getName(key))
		if err != nil {
			return err
		}
		body, err := gateway.Store.OpenObject(getName(key), version, 0, version.Size)
		if err != nil {
			return err
		}
		return body.Close()
	}
	for ; !w.isStopping; w.Sleep(w.DrawDuration(0, maxProbeInterval)) {
		w.requireResponse(gateway, "write of "+key, write)
		w.requireResponse(gateway, "read of "+key, read)
	}
}

// requireResponse repeats call until it has a definite result, and fails the run if that takes longer
// than maxOutage. The time during which a fault is aimed at gateway, or at its host, does not count.
func (w *workload) requireResponse(gateway *node, description string, call func(*role.Gateway) error) {
	for startedAt := w.Now(); !w.isStopping; w.Sleep(retryDelay) {
		err := w.callGateway(gateway, probeAttemptLimit, call)
		if gateway.hasFault || gateway.getHost() == w.lostHost {
			startedAt = w.Now()
		}
		if outage := w.Now() - max(startedAt, gateway.healedAt); outage > maxOutage {
			w.Fail(fmt.Errorf("P5: the %s through %s had no definite response for %v: %w", description, gateway.name, outage, cmp.Or(err, errNoResponse)))
		}
		if isDefinite(err) {
			return
		}
	}
}

// endNodeFaults records that no fault is aimed at any node any more. A single fault is the only one.
func (c *cluster) endNodeFaults() {
	for _, n := range c.nodes {
		if n.hasFault {
			n.hasFault, n.healedAt = false, c.Now()
		}
	}
}
