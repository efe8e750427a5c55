package cores

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:ignore claimTable

const (
	// A gateway repeats a Claim other than the default every claimInterval. It ends after claimDuration, as when the gateway has died.
	claimInterval = time.Second
	claimDuration = 3 * claimInterval
)

var claimCores = rpc.NewMethod[Claim, rpc.Empty]("cores.claim", rpc.LaneInteractive)

// Claim tells the other nodes of a machine how many cores a gateway has for itself.
type Claim struct {
	GatewayName string
	CoreCount   int
	// IsLending is ignored. Builds of version 11 set it to let the metadata servers run on those cores too.
	IsLending bool
}

// claimTable holds the claims of a machine's gateways.
type claimTable struct {
	partition *Partition

	mutex sync.Mutex
	// These are indexed like Partition.gatewayNames.
	counts      []int
	expiryTimes []time.Time
}

func newClaimTable(partition *Partition) *claimTable {
	count := len(partition.gatewayNames)
	return &claimTable{partition: partition, counts: make([]int, count), expiryTimes: make([]time.Time, count)}
}

func (t *claimTable) recordClaim(claim *Claim, now time.Time) error {
	ordinal := slices.Index(t.partition.gatewayNames, claim.GatewayName)
	if ordinal < 0 || claim.CoreCount < 1 || claim.CoreCount > t.partition.maxCount {
		return fmt.Errorf("%q claims %d cores, but the gateways %q of this machine have 1 to %d",
			claim.GatewayName, claim.CoreCount, t.partition.gatewayNames, t.partition.maxCount)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts[ordinal], t.expiryTimes[ordinal] = claim.CoreCount, now.Add(claimDuration)
	return nil
}

// listServerCores also reports whether the result may change without a new claim.
func (t *claimTable) listServerCores(now time.Time) (cores []int, mayExpire bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for ordinal, expiryTime := range t.expiryTimes {
		if !now.Before(expiryTime) {
			t.counts[ordinal] = t.partition.defaultCount
		}
		mayExpire = mayExpire || t.counts[ordinal] != t.partition.defaultCount
	}
	return t.partition.listServerCores(t.counts), mayExpire
}
