package extent

import (
	"time"

	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
)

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
	arriving, window *sched.Semaphore
	slow, readAhead  *sharedBudget
}

// sharedBudget is a budget that no access key can fill.
type sharedBudget struct {
	runtime sched.Runtime
	free    *sched.Semaphore
	shares  flow.MemoryShares
}

func (b *sharedBudget) acquireMemory(accessKey string, byteCount int64, timeout time.Duration) bool {
	request := flow.MemoryRequest{Account: flow.MemoryAccount{AccessKey: accessKey}, ByteCount: byteCount, Take: func(headroomBytes int64) bool {
		isAcquired := b.free.Acquire(byteCount+headroomBytes, 0)
		if isAcquired {
			b.free.Release(headroomBytes)
		}
		return isAcquired
	}}
	return b.shares.Reserve(b.runtime, request, timeout)
}

func (b *sharedBudget) releaseMemory(accessKey string, byteCount int64) {
	b.free.Release(byteCount)
	b.shares.Release(flow.MemoryAccount{AccessKey: accessKey}, byteCount)
}

// getAccessKey returns the sender of a body or of a limiter, or "" if it names none.
func getAccessKey(transfer any) string {
	if owned, hasOwner := transfer.(interface{ GetAccessKey() string }); hasOwner {
		return owned.GetAccessKey()
	}
	return ""
}

func newMemoryBudgets(runtime sched.Runtime, totalBytes int64) *memoryBudgets {
	newBudget := func(byteCount int64) *sched.Semaphore { return sched.NewSemaphore(runtime, max(byteCount, chunkBytes)) }
	return &memoryBudgets{
		batched: newBudget(totalBytes / 4), arriving: newBudget(totalBytes / 8), window: newBudget(min(totalBytes/16, maxStreamWindowBytes)),
		slow: &sharedBudget{runtime: runtime, free: newBudget(totalBytes / 2)}, readAhead: &sharedBudget{runtime: runtime, free: newBudget(totalBytes / 16)},
	}
}
