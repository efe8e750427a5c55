package cli

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"tenure/internal/node/config"
)

// What one shard is planned for. docs/scale.md has the measurements.
const (
	objectsPerShard = 15e6
	// shardsPerServer keeps the shares of the metadata servers even, also after one has failed.
	shardsPerServer          = 10
	writesPerServerPerSecond = 8000
)

// plannedSize is the largest size that a new cluster is expected to reach.
type plannedSize struct {
	objectCount, writesPerSecond float64
	metadataServerCount          int
}

// chooseShardCount returns the least doubling of minCount that allows p. Each shard adds to the cost of a listing.
func (p plannedSize) chooseShardCount(minCount int) (int, error) {
	serverCount := max(math.Ceil(p.writesPerSecond/writesPerServerPerSecond), float64(min(p.metadataServerCount, config.MaxShardCount/shardsPerServer)))
	requiredCount := max(p.objectCount/objectsPerShard, serverCount*shardsPerServer)
	if !(p.objectCount >= 0 && p.writesPerSecond >= 0 && requiredCount <= config.MaxShardCount) { // NaN fails too.
		return 0, fmt.Errorf("--planned-objects %g with --planned-writes %g is invalid; the limit of %s", p.objectCount, p.writesPerSecond,
			describeShardCount(config.MaxShardCount))
	}
	count := minCount
	for float64(count) < requiredCount {
		count *= 2
	}
	return count, nil
}

// describeShardCount returns a clause that says what count allows.
func describeShardCount(count int) string {
	serverCount := max(1, count/shardsPerServer)
	return fmt.Sprintf("%s shards allows about %s objects, and %d metadata servers with %s writes/s", humanize.Comma(int64(count)),
		humanize.Comma(int64(count)*objectsPerShard), serverCount, humanize.Comma(int64(serverCount)*writesPerServerPerSecond))
}
