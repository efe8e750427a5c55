package node

import (
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"tenure/internal/gateway/s3"
	"tenure/internal/node/config"
)

// A gateway divides its memory limit by these. The remaining quarter is for the garbage collector's slack and the process itself.
const (
	cacheShareDivisor      = 4
	connectionShareDivisor = 8
	// budgetEighthCount is the share of the requests' budgets, in eighths.
	budgetEighthCount = 3
)

// minBudgetBytes admits a few transfers of the largest unit, 1 MiB, whatever the limit.
const minBudgetBytes = 4 << 20

// readMemoryLimit returns the lowest of the cgroup's limit, the machine's memory and GOMEMLIMIT.
func readMemoryLimit() int64 {
	limit := debug.SetMemoryLimit(-1)
	for _, provider := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		// A provider fails if its limit does not exist.
		if value, err := provider(); err == nil {
			limit = min(limit, int64(min(value, math.MaxInt64)))
		}
	}
	return limit
}

// fitDataMemory lowers the memory of a storage server's two queues, and of each of a metadata server's three extent clients.
func (p *process) fitDataMemory() {
	const queueShareDivisor, clientShareDivisor = 4, 32
	p.Options.Storage.MaxQueuedBytes = min(p.Options.Storage.MaxQueuedBytes, p.memoryLimit/queueShareDivisor)
	if p.self.Role == config.RoleMetadata {
		p.Options.Extent.MemoryBytes = min(p.Options.Extent.MemoryBytes, p.memoryLimit/clientShareDivisor)
	}
}

// fitMemoryLimit lowers the gateway's body cache, connections and budgets to their shares of the memory limit.
func (p *process) fitMemoryLimit(options *s3.Options) {
	limit, data := p.memoryLimit, &p.Options.Extent
	data.CacheBytes = min(data.CacheBytes, limit/cacheShareDivisor)
	options.FitConnections(int(limit / connectionShareDivisor / options.GetConnectionBytes()))
	budgets := []*int64{&p.Options.API.MaxBufferedBytes, &p.Options.Gateway.MaxReplaceBytes, &data.MemoryBytes}
	var totalBytes int64
	for _, budget := range budgets {
		totalBytes += *budget
	}
	availableBytes := limit / 8 * budgetEighthCount
	if availableBytes >= totalBytes {
		return
	}
	for _, budget := range budgets {
		*budget = max(minBudgetBytes, int64(float64(*budget)*float64(availableBytes)/float64(totalBytes)))
	}
	p.Logger.Info("the memory limit lowers the budgets of requests", "memory_limit_bytes", limit, "budget_bytes", availableBytes, "default_budget_bytes", totalBytes,
		"cache_bytes", data.CacheBytes, "max_connections", options.MaxConnections)
}
