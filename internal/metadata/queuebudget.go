package metadata

import "sync/atomic"

const (
	// waitingCallBytes estimates the memory of a waiting call besides its request. Most of it is the stack of a task.
	waitingCallBytes = 8 << 10
	// pageBytes estimates the memory of a page of 1,000 entries.
	pageBytes = 128 << 10
	// listedPartBytes is the memory of a decoded object.CompletedPart besides its strings.
	listedPartBytes = 72
	// keyAccountCount is the number of accounts among which the hashes of keys are divided.
	keyAccountCount = 4096
)

// queueBudget bounds the memory of the requests that wait for anything but a commit: a backend read, their key's
// turn, a map, a handoff or a worker. A request that is decided at once never consults it, unless it is a completion.
//
// A request may wait only while its shard and its key together hold less than is free. So one shard
// gets at most half of the budget and one key a third, and any number of them leave room for another.
type queueBudget struct {
	freeBytes atomic.Int64
	// shardBytes is indexed by ShardID. Its last element is the account of all page reads.
	shardBytes []atomic.Int64
	keyBytes   [keyAccountCount]atomic.Int64
}

// reservation is one request's part of a queueBudget. The zero value holds nothing.
type reservation struct {
	account   int
	keyHash   uint64
	byteCount int64
}

func newQueueBudget(capacityBytes int64, shardCount int) *queueBudget {
	created := &queueBudget{shardBytes: make([]atomic.Int64, shardCount+1)}
	created.freeBytes.Store(capacityBytes)
	return created
}

func (b *queueBudget) getKeyAccount(keyHash uint64) *atomic.Int64 {
	return &b.keyBytes[(keyHash>>32)%keyAccountCount]
}

// reserveMemory reports whether it has taken requested from the budget. Concurrent calls may each exceed a share by one request.
func (b *queueBudget) reserveMemory(requested reservation) bool {
	if b.shardBytes[requested.account].Load()+b.getKeyAccount(requested.keyHash).Load() >= b.freeBytes.Load() {
		return false
	}
	b.addBytes(requested, requested.byteCount)
	return true
}

func (b *queueBudget) releaseMemory(held reservation) {
	if held.byteCount > 0 {
		b.addBytes(held, -held.byteCount)
	}
}

func (b *queueBudget) addBytes(target reservation, byteCount int64) {
	b.freeBytes.Add(-byteCount)
	b.shardBytes[target.account].Add(byteCount)
	b.getKeyAccount(target.keyHash).Add(byteCount)
}

// reserveMemory reports whether the call may wait. The reservation lasts until its reply.
func (c *inboundCall) reserveMemory() bool {
	if c.reserved.byteCount > 0 {
		return true
	}
	request, shardCount := c.request, len(c.owner.shards)
	requested := reservation{account: int(c.keyHash % uint64(shardCount)), keyHash: c.keyHash, byteCount: waitingCallBytes + int64(request.Msgsize())}
	if request.Write == nil && request.Lookup == nil {
		requested.account, requested.byteCount = shardCount, requested.byteCount+pageBytes
	} else if request.Write != nil && readsParts(request.Write.Operation) {
		requested.byteCount += pageBytes + listedPartBytes*int64(len(request.Write.Details.Parts))
	}
	if !c.owner.queues.reserveMemory(requested) {
		return false
	}
	c.reserved = requested
	c.setBlocked(true)
	return true
}
