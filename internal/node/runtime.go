package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"

	"tenure/internal/node/config"
	"tenure/internal/node/cores"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/sched"
)

const (
	// The garbage collector runs after the heap has grown by at least this much for each processor, within the limits.
	heapFloorPerProcessor = 32 << 20
	maxHeapFloor          = 256 << 20
)

// maxOwnerLoopCount limits the loops that share one commit log. See journal/owner-loops.md.
const maxOwnerLoopCount = 7

// takeCores gives the process its share of the machine. max_procs and GOMAXPROCS take precedence.
func takeCores(settings *config.Config, self config.Node, logger *slog.Logger) cores.Plan {
	var neighbors []config.Node
	if settings.HasNode(self.Name) { // The plans of the other nodes have no share for a joined one.
		neighbors = cores.FindNeighbors(settings.Nodes, self)
	}
	// On one core, the kernel shares the time between the event loop and background work better than Go does.
	plan := cores.Plan{ProcessorCount: cmp.Or(self.MaxProcs, max(runtime.GOMAXPROCS(0), 2))}
	if os.Getenv("GOMAXPROCS") != "" {
		plan.ProcessorCount = runtime.GOMAXPROCS(0)
	} else if shared := cores.ListSharedCores(); shared != nil && self.MaxProcs == 0 && len(neighbors) > 1 {
		plan = cores.ComputePlan(neighbors, self, shared)
	} else if self.Role == config.RoleMetadata && self.MaxProcs == 0 && runtime.GOMAXPROCS(0) == runtime.NumCPU() {
		// Background work needs a tenth of an owner's time, so each core gets a loop. See journal/owner-loops.md.
		plan.ProcessorCount = runtime.NumCPU() + 1
	}
	runtime.GOMAXPROCS(plan.ProcessorCount)
	var err error
	if len(neighbors) > 1 {
		err = cores.SetBatchPolicy()
	}
	if plan.Cores != nil {
		logger.Info("the node shares its machine, and takes a part of the cores", "cores", plan.Cores, "node_count", len(neighbors))
		err = errors.Join(err, cores.Confine(plan.Cores))
	}
	if err != nil {
		logger.Warn("the kernel refused a scheduling setting, which costs only speed", "error", err)
	}
	return plan
}

// tuneMemory returns a ballast that the caller keeps
// alive. Live heaps are small and allocation is fast, so without it the
// collector would run many times a second. Its pages are never touched, so it
// takes no physical memory. GOGC and GOMEMLIMIT take precedence.
func tuneMemory(memoryLimit int64) (ballast []byte) {
	if os.Getenv("GOMEMLIMIT") == "" { // Go does not know the cgroup's limit, and would let garbage grow beyond it.
		debug.SetMemoryLimit(memoryLimit - memoryLimit/10)
	}
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	return make([]byte, min(heapFloorPerProcessor*int64(runtime.GOMAXPROCS(0)), maxHeapFloor, memoryLimit/16))
}

// startDiskQueue returns the queue of a storage or backend server. It lasts as long as the process.
func (c *Connection) startDiskQueue() *diskio.Queue {
	queue := diskio.NewQueue(c.loops)
	if err := queue.GetRingError(); err != nil {
		c.Logger.Info("io_uring is unavailable; disk operations use threads, which takes more CPU time", "error", err)
	}
	return queue
}

// getMaxLoopCount leaves one processor for background work. Storage and backend servers are limited by their disks.
func getMaxLoopCount(role config.Role) int {
	switch loopCount := max(1, runtime.GOMAXPROCS(0)-1); role {
	case config.RoleGateway:
		return min(loopCount, sched.MaxLoopCount)
	case config.RoleMetadata:
		return min(loopCount, maxOwnerLoopCount)
	default:
		return 1
	}
}

func (p *process) followLoad(ctx context.Context, plan cores.Plan) {
	if plan.Partition == nil {
		return
	}
	if err := cores.FollowLoad(ctx, plan, p.Endpoint, p.loops); err != nil {
		p.Logger.Warn("the kernel refused a scheduling setting, which costs only speed", "error", err)
	}
}
