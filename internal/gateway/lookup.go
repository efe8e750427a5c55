package gateway

import (
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/prefetch"
	"tenure/internal/platform/sched"
)

// pendingLookup is a lookup and its envelope, in one allocation.
type pendingLookup struct {
	metadatarpc.Lookup
	gateway  *Gateway
	name     object.Name
	deadline time.Duration
	receiver sched.Receiver[*object.Object]
	request  metadatarpc.Request
	permit   flow.Permit
	// isAdmitted is set for a further lookup of a request that the flow control has admitted.
	isAdmitted bool
}

// HeadObject is LookUpObject as a step of a request that is already admitted.
func (g *Gateway) HeadObject(name object.Name) (*object.Object, error) {
	return g.lookUpVersion(object.LookupInput{Name: name}, g.getRequestDeadline(), nil)
}

// lookUpVersion is HeadObject with the deadline and the HandleHold of its request.
func (g *Gateway) lookUpVersion(input object.LookupInput, deadline time.Duration, handleHold func()) (*object.Object, error) {
	return sched.WaitForResult(g.endpoint.Runtime, func(receiver sched.Receiver[*object.Object]) {
		lookup := g.newLookup(&input, receiver)
		lookup.deadline, lookup.request.HandleHold = deadline, handleHold
		lookup.sendRequest()
	})
}

// LookUpObject returns the current version of a key, as confirmed by its owner (P3).
func (g *Gateway) LookUpObject(input object.LookupInput) (*object.Object, error) {
	return sched.WaitForResult(g.endpoint.Runtime, func(receiver sched.Receiver[*object.Object]) { g.StartLookup(input, receiver) })
}

// StartLookup is LookUpObject, but waits only for admission and for a missing map. The lookup then has no task, and advances with its batch.
func (g *Gateway) StartLookup(input object.LookupInput, receiver sched.Receiver[*object.Object]) {
	lookup := g.newLookup(&input, receiver)
	lookup.request.Permit, lookup.permit.Tenant, lookup.permit.Cost = &lookup.permit, flow.Tenant{AccessKey: input.AccessKeyID, Bucket: input.Bucket}, 1
	lookup.isAdmitted = input.IsAdmitted
	lookup.sendRequest()
}

func (g *Gateway) newLookup(input *object.LookupInput, receiver sched.Receiver[*object.Object]) *pendingLookup {
	lookup := g.pendingLookups.GetOrNew()
	lookup.gateway, lookup.name, lookup.deadline, lookup.receiver = g, input.Name, g.getRequestDeadline(), receiver
	lookup.request.Lookup, lookup.request.Client, lookup.request.Authorization = &lookup.Lookup, input.Client, input.Authorization
	if lookup.IncludeWriter = input.IncludeWriter; !input.IncludeWriter {
		lookup.Reader = g.readerID
	}
	return lookup
}

func (l *pendingLookup) sendRequest() {
	g := l.gateway
	bucket, err := g.resolveBucket(l.name.Bucket)
	if err == nil {
		err = g.admitRead(&l.request, bucket.ID, l.name.Key, l.isAdmitted)
	}
	if err != nil {
		l.finishLookup(nil, err)
		return
	}
	g.router.Start(g.watcher.GetMap().GetShardID(bucket.ID, l.name.Key), &l.request, l.deadline, l)
}

// LoadState implements prefetch.Chain.
func (l *pendingLookup) LoadState(depth int) { prefetch.LoadLink(l, &l.receiver, depth) }

// HandleResult takes the owner's reply.
func (l *pendingLookup) HandleResult(reply *metadatarpc.Reply, err error) {
	switch l.permit.Release(); {
	case err != nil:
		l.finishLookup(nil, err)
	case reply.Status == metadatarpc.StatusBucketUnavailable:
		l.gateway.endpoint.Runtime.GoOnLoop(l.resendRequest)
	default:
		l.finishLookup(l.decodeVersion(reply))
	}
}

// resendRequest continues as any other read, in a task.
func (l *pendingLookup) resendRequest() {
	var reply *metadatarpc.Reply
	err := l.gateway.waitForBucketChange(l.name.Bucket, l.deadline)
	if err == nil {
		reply, err = l.gateway.sendRead(l.name, &l.request, l.isAdmitted, l.deadline)
	}
	l.HandleResult(reply, err)
}

func (l *pendingLookup) decodeVersion(reply *metadatarpc.Reply) (*object.Object, error) {
	g, bucket := l.gateway, l.request.Bucket
	if isHit := reply.Status == metadatarpc.StatusOK; l.request.Permit != nil && (isHit || reply.Status == metadatarpc.StatusNoSuchKey) {
		g.lookups[g.endpoint.Runtime.GetLoopIndex()].countLookup(bucket, isHit)
	}
	if err := reply.Status.GetError(); err != nil {
		return nil, err
	}
	if reply.HotBody != nil {
		g.data.CacheBody(reply.HotBody.Piece, reply.HotBody.Bytes)
	}
	storage := new(struct {
		version object.Object
		pieces  [1]object.Piece
	})
	version := &storage.version
	version.Writer, version.Pieces, version.IsEvictable = reply.Writer, storage.pieces[:0], reply.IsEvictable
	if err := version.UnmarshalStored(reply.Object); err != nil {
		return nil, fmt.Errorf("decode the entry of bucket=%q key=%q: %w", l.name.Bucket, l.name.Key, err)
	}
	version.Writer = version.FormatWriter(version.Writer)
	g.contention.observeRead(clustermap.HashKey(bucket, l.name.Key), version.ETag)
	return version, nil
}

func (l *pendingLookup) finishLookup(version *object.Object, err error) {
	g, receiver := l.gateway, l.receiver
	*l = pendingLookup{}
	g.pendingLookups.Put(l)
	receiver.HandleResult(version, err)
}
