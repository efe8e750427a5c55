package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// forwardedMemoryDivisor gives the part of Options.MaxQueuedBytes that the appends which wait for successors may use.
const forwardedMemoryDivisor = 8

// appendForwarder stores an append, and sends it to the volume's other replicas for a gateway whose own link is congested.
// It opens one connection to each server with which it shares such a volume, and repeats no call: the gateway does that directly.
type appendForwarder struct {
	// endpoint uses no relay, since the gateway's own links are the shorter way around a cut one.
	endpoint rpc.Endpoint
	options  *Options
	writer   *recordWriter
	// pendingBytes is the memory of the records of the calls to successors that have not ended.
	pendingBytes atomic.Int64
}

// forwardedAppend collects the results of one request. Each element of reply.Results is written by one callback, before it decrements pendingCount.
type forwardedAppend struct {
	forwarder    *appendForwarder
	startedAt    time.Duration
	reply        storagerpc.ForwardedAppendReply
	results      [clustermap.MaxReplicaCount]storagerpc.ReplicaResult
	pendingCount atomic.Int32
	respond      func(*storagerpc.ForwardedAppendReply, error)
	// hasFailed is set if the server's own append has failed. pendingCount then never reaches 0.
	hasFailed atomic.Bool
}

func (f *appendForwarder) handleAppendAndForward(request *storagerpc.ForwardedAppendRequest, respond func(*storagerpc.ForwardedAppendReply, error)) {
	defer request.Data.Release()
	if count := len(request.Successors); count >= clustermap.MaxReplicaCount {
		respond(nil, fmt.Errorf("%w: %d successors, expected at most %d", storagerpc.ErrBadRequest, count, clustermap.MaxReplicaCount-1))
		return
	}
	pending := &forwardedAppend{forwarder: f, startedAt: f.endpoint.Runtime.Now(), respond: respond}
	pending.reply.Results = pending.results[:1+len(request.Successors)]
	pending.pendingCount.Store(int32(len(pending.reply.Results)))
	request.Append.Attachment, request.Append.Deadline = request.Attachment, request.Deadline
	request.Data.Retain()
	// This only verifies and queues the records, so the calls below do not wait for the sync.
	f.writer.handleAppend(&request.Append, pending.recordOwnResult)
	if pending.hasFailed.Load() {
		return
	}
	for index := range request.Successors {
		f.sendToSuccessor(pending, request, index)
	}
}

// sendToSuccessor records the result of request.Successors[index], at once if that is silent or too much memory waits for successors.
func (f *appendForwarder) sendToSuccessor(pending *forwardedAppend, request *storagerpc.ForwardedAppendRequest, index int) {
	successor, result := rpc.Peer(request.Successors[index]), &pending.results[1+index]
	memoryBytes, maxBytes := int64(buffer.GetCapacity(len(request.Data.Bytes))), f.options.MaxQueuedBytes/forwardedMemoryDivisor
	finishCall := func(reply *storagerpc.AppendReply, err error) {
		f.pendingBytes.Add(-memoryBytes)
		if errors.Is(err, rpc.ErrTimeout) || errors.Is(err, rpc.ErrRefused) || errors.Is(err, rpc.ErrDisconnected) {
			err = fmt.Errorf("%w: %s", storagerpc.ErrNotForwarded, err.Error())
		}
		pending.recordResult(result, reply, err)
	}
	switch health := f.endpoint.GetHealth(successor); {
	case f.pendingBytes.Add(memoryBytes) > maxBytes:
		finishCall(nil, fmt.Errorf("%w: the appends that wait for successors exceed %d bytes", storagerpc.ErrNotForwarded, maxBytes))
	case !health.IsResponsive():
		finishCall(nil, fmt.Errorf("%w: %s is not responsive", storagerpc.ErrNotForwarded, successor))
	default:
		result.IncludesHandshake = !health.IsConnected(rpc.LaneInteractive)
		storagerpc.Append.WithLane(rpc.LaneInteractive).Send(f.endpoint, successor, min(request.SuccessorTimeout, maxAppendWait), &request.Append, finishCall)
	}
}

// recordOwnResult does not wait for the successors after an error, since their copies are then useless.
func (p *forwardedAppend) recordOwnResult(reply *storagerpc.AppendReply, err error) {
	if err != nil {
		p.hasFailed.Store(true)
		p.respond(nil, err)
		return
	}
	p.recordResult(&p.results[0], reply, nil)
}

func (p *forwardedAppend) recordResult(result *storagerpc.ReplicaResult, reply *storagerpc.AppendReply, err error) {
	if result.Latency = p.forwarder.endpoint.Runtime.Now() - p.startedAt; err == nil {
		result.Reply = reply
	} else {
		converted := rpc.ConvertError(err)
		result.ErrorCode, result.ErrorMessage = converted.Code, converted.Message
	}
	if p.pendingCount.Add(-1) == 0 {
		p.respond(&p.reply, nil)
	}
}
