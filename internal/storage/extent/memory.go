package extent

import "tenure/internal/platform/sched"

const (
	// chunkBytes is the capacity of the largest buffer, and so the least size of a budget.
	chunkBytes = 1 << 20
	// maxStreamWindowBytes keeps the disks' queues short. Large bodies wait for the window instead, where the gateway's gate measures the delay.
	maxStreamWindowBytes = 16 << 20
)

// memoryBudgets divides Options.MemoryBytes, so that no kind of transfer can stall another. Each budget counts the capacity of buffers.
type memoryBudgets struct {
	// batched holds small bodies, from their arrival to their acknowledgement.
	batched *sched.Semaphore
	// arriving and slow hold the chunks of large bodies while they arrive (see stagingArea), and window until they are acknowledged.
	arriving, slow, window *sched.Semaphore
	readAhead              *sched.Semaphore
}

func newMemoryBudgets(runtime sched.Runtime, totalBytes int64) *memoryBudgets {
	newBudget := func(byteCount int64) *sched.Semaphore { return sched.NewSemaphore(runtime, max(byteCount, chunkBytes)) }
	return &memoryBudgets{
		batched: newBudget(totalBytes / 4), arriving: newBudget(totalBytes / 8), slow: newBudget(totalBytes / 2),
		window: newBudget(min(totalBytes/16, maxStreamWindowBytes)), readAhead: newBudget(totalBytes / 16),
	}
}
