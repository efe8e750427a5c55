package gateway

import (
	"time"

	"tenure/internal/object"
	"tenure/internal/platform/flow"
)

// readerBytesFactor is the ratio of the memory of a DataStore's reader, beside its bounded read-ahead, to the first pacedBytes of its body.
const readerBytesFactor = 2

// memoryReservation is memory that a step of a request holds. Its zero value holds none.
type memoryReservation struct {
	holder    object.MemoryHolder
	byteCount int64
}

func (r memoryReservation) release() {
	if r.holder != nil {
		r.holder.ReleaseMemory(r.byteCount)
	}
}

// tryReservation charges byteCount to the budget of client, if that has one.
func tryReservation(client object.Client, byteCount int64, timeout time.Duration) (reservation memoryReservation, isReserved bool) {
	holder, hasBudget := client.(object.MemoryHolder)
	return memoryReservation{holder, byteCount}, !hasBudget || holder.ReserveMemory(byteCount, timeout)
}

// waitForMemory suspends permit, since the wait says nothing about its destination. It returns object.ErrOverloaded after timeout.
func (g *Gateway) waitForMemory(client object.Client, permit *flow.Permit, byteCount int64, timeout time.Duration) (memoryReservation, error) {
	permit.Suspend()
	reservation, isReserved := tryReservation(client, byteCount, timeout)
	if !isReserved {
		g.RecordOwnRefusal(permit.Tenant.AccessKey, permit.Tenant.Bucket)
		return memoryReservation{}, object.ErrOverloaded
	}
	return reservation, nil
}

// reserveReaders reserves the memory to read bodyCount bodies of size bytes.
// After an outage all held writes need it together, so they wait as long as for an owner.
// The body is stored, and is freed first: requests that waited with theirs could fill the budget, and wait for one another.
func (g *Gateway) reserveReaders(write *pendingWrite, bodyCount, size int64) (memoryReservation, error) {
	if holder, hasBudget := write.request.Client.(object.MemoryHolder); hasBudget {
		holder.ReleaseBody()
	}
	byteCount := bodyCount * readerBytesFactor * min(size, pacedBytes)
	if reservation, isReserved := tryReservation(write.request.Client, byteCount, 0); isReserved {
		return reservation, nil
	}
	return g.waitForMemory(write.request.Client, &write.permit, byteCount, requestTimeout)
}

// reservePage reserves the memory of a listing that holds permit. During a handoff the listings before it keep theirs, so it waits as long as they do.
func (g *Gateway) reservePage(input *object.ListInput, permit *flow.Permit, deadline time.Duration) (memoryReservation, error) {
	byteCount := int64(input.Limit) * object.ListEntryBytes
	if reservation, isReserved := tryReservation(input.Client, byteCount, flow.MaxWait); isReserved {
		return reservation, nil
	}
	var timeout time.Duration
	if g.areListingsStalled() {
		timeout = deadline - g.endpoint.Runtime.Now()
	}
	reservation, err := g.waitForMemory(input.Client, permit, byteCount, timeout)
	if err == nil { // After an error the request ends, which releases its memory.
		err = g.continueRequest(permit, input.Client)
	}
	return reservation, err
}

// areListingsStalled reports whether the listings that have memory wait for an owner. The router holds
// their requests only once that owner counts as silent, which may take longer than flow.MaxWait.
func (g *Gateway) areListingsStalled() bool {
	heldCount, _ := g.router.GetCounts()
	return heldCount > 0 || g.admission.collectingCount.Load() > 0 && g.admission.listings.GetStallDuration() >= flow.TargetLatency
}

// RecordOwnRefusal counts a request that was refused for the gateway's own limit of memory or connections.
func (g *Gateway) RecordOwnRefusal(accessKey, bucket string) {
	g.recordRefusal(flow.Tenant{AccessKey: accessKey, Bucket: bucket}, Bottleneck{Role: RoleGateway})
}
