package node

import (
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"tenure/internal/gateway/s3"
)

const (
	// budgetShareDivisor leaves half of the memory limit for connections and the garbage collector's slack.
	budgetShareDivisor = 2
	// minBudgetBytes admits a few transfers of the largest unit, 1 MiB, whatever the limit.
	minBudgetBytes = 4 << 20
)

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

// fitMemoryLimit lowers the gateway's memory budgets in proportion, until they fit into half of the memory that the body cache leaves.
func (p *process) fitMemoryLimit(options *s3.Options) {
	limit, data := readMemoryLimit(), &p.Options.Extent
	budgets := []*int64{
		&options.MaxBufferedBytes, &data.MaxArrivingBytes, &data.MaxSlowBytes, &data.MaxBatchedBytes, &data.MaxStreamedBytes, &data.MaxReadAheadBytes,
	}
	var totalBytes int64
	for _, budget := range budgets {
		totalBytes += *budget
	}
	availableBytes := max(0, limit-data.CacheBytes) / budgetShareDivisor
	if availableBytes >= totalBytes {
		return
	}
	for _, budget := range budgets {
		*budget = max(minBudgetBytes, int64(float64(*budget)*float64(availableBytes)/float64(totalBytes)))
	}
	p.Logger.Info("the memory limit lowers the budgets of requests", "memory_limit_bytes", limit, "budget_bytes", availableBytes, "default_budget_bytes", totalBytes)
}
