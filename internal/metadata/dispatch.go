package metadata

import (
	"errors"
	"slices"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

const mapWaitTimeout = time.Second

var (
	errMalformedRequest = errors.New("request names no valid operation or shard")
	// errOverloaded means that a request would exceed a bound on the owner's memory or on its log. Nothing was decided.
	errOverloaded = errors.New("the owner's queues are full")
)

// expectedErrors make the sender retry a request, and are not failures of the server.
var expectedErrors = []error{errNotServing, commitlog.ErrFenced, errPatchBaseChanged, errAttemptTimedOut, errBucketSizeUnknown}

// inboundCall is a request that an owner has received and not yet answered.
type inboundCall struct {
	owner   *owner
	request *metadatarpc.Request
	// Either respond or batch receives the reply.
	respond func(*metadatarpc.Reply, error)
	batch   *inboundBatch
	// batchIndex is the call's index in batch.
	batchIndex int
	// A reused call keeps waiter, the method value of finish, and the storage of a lookup's indexKey.
	waiter   commitlog.Waiter
	indexKey []byte
	// keyHash selects the shard, except for a page read.
	keyHash  uint64
	reserved reservation
	// mapVersion is no newer than the map that the answer was computed from.
	mapVersion clustermap.Version
	// waitedForMap is set once the owner has tried to reach the sender's map version.
	waitedForMap bool
	wasParked    bool
	// isAdmitted is set once a write has passed the limit on the unflushed log. A second check after its reads would
	// lose to the writes that need none, each time that a flush makes room.
	isAdmitted bool
	reply      metadatarpc.Reply
}

// handleRequest runs on an event loop, and never blocks.
func (s *Server) handleRequest(request *metadatarpc.Request, respond func(*metadatarpc.Reply, error)) {
	s.startCall(&inboundCall{request: request, respond: respond})
}

// startCall dispatches call, whose request is set, unless that is meant for another incarnation.
func (s *Server) startCall(call *inboundCall) {
	request := call.request
	switch call.owner = s.owner.Load(); {
	case call.owner == nil:
		s.Watcher.RequestRefresh()
		call.reply.Status = metadatarpc.StatusRetry
		call.sendReply()
	case request.Owner != 0 && request.Owner != call.owner.incarnation:
		call.reply.Status, call.reply.MapVersion = metadatarpc.StatusRetry, s.Watcher.GetMap().Version
		call.sendReply()
	default:
		call.keyHash = clustermap.HashKey(request.Bucket, request.Key)
		call.dispatch()
	}
}

func (c *inboundCall) sendReply() {
	if c.batch != nil {
		c.batch.recordReply(c)
	} else {
		c.respond(&c.reply, nil)
	}
}

// getWaiter implements submission. From now on, the call waits only for the log.
func (c *inboundCall) getWaiter() commitlog.Waiter {
	if c.reserved.byteCount > 0 {
		c.setBlocked(false)
	}
	if c.waiter == nil {
		c.waiter = c.finish
	}
	return c.waiter
}

func (c *inboundCall) setBlocked(isBlocked bool) {
	if c.batch != nil {
		c.batch.setBlocked(c, isBlocked)
	}
}

func (c *inboundCall) dispatch() {
	request := c.request
	c.mapVersion = c.owner.Watcher.GetMap().Version
	switch {
	case c.owner.log.IsOverloaded():
		c.finish(errOverloaded)
	case request.Write != nil && len(request.QueryBuckets) > 0:
		c.dispatchQueryBatch()
	case request.Write != nil:
		c.dispatchWrite()
	case request.Lookup != nil:
		c.dispatchLookup()
	case request.PartList != nil || (request.List != nil || request.Scan != nil) && len(request.Shards) > 0:
		timer := startAttemptTimer(c.owner.Endpoint.Runtime, request.Timeout)
		c.startWaiting(c.owner.Endpoint.Runtime.Go, func() { c.executePageRead(timer) })
	default:
		c.respond(nil, errMalformedRequest)
	}
}

// runBlocking continues the call in a task that may wait for the backend or for a map.
func (c *inboundCall) runBlocking(task func()) {
	c.startWaiting(c.owner.Endpoint.Runtime.GoOnLoop, task)
}

func (c *inboundCall) startWaiting(start func(func()), task func()) {
	if !c.reserveMemory() {
		c.finish(errOverloaded)
		return
	}
	start(task)
}

func (c *inboundCall) hasExpired() bool {
	return c.request.HasExpired(c.owner.Endpoint.Runtime.Now()) || c.batch != nil && c.batch.hasExpired(c)
}

// dropIfExpired finishes a call for which its sender no longer waits. Every wait ends with this check.
func (c *inboundCall) dropIfExpired() bool {
	hasExpired := c.hasExpired()
	if hasExpired {
		c.finish(errAttemptTimedOut)
	}
	return hasExpired
}

// dispatchAgain follows a wait for a map or a handoff.
func (c *inboundCall) dispatchAgain() {
	if !c.dropIfExpired() {
		c.dispatch()
	}
}

func (c *inboundCall) dispatchWrite() {
	if !isValidWrite(c.request.Write) {
		c.respond(nil, errMalformedRequest)
		return
	}
	target := c.owner.findShardByHash(c.keyHash)
	if target == nil {
		c.finish(errNotServing)
		return
	}
	target.countRequest(&c.owner.counters.writes, c.request)
	if c.request.Write.Operation == metadatarpc.OperationPatch {
		c.dispatchPatch(target)
		return
	}
	// A list of parts is large, and is held until the commit even if the decision needs no read.
	if c.request.Write.Operation == metadatarpc.OperationCompleteUpload && !c.reserveMemory() {
		c.finish(errOverloaded)
		return
	}
	target.submit(c.keyHash, c)
}

// decide implements submission.
func (c *inboundCall) decide(t *transaction) (err error) {
	// The operations that are admitted while the backend is low on space add little, and do not wait for flushes either.
	addsData := operationHandlers[c.request.Write.Operation].maxSpaceLevel == backend.SpaceSufficient
	switch {
	case t.prefetched != nil && c.hasExpired():
		return errAttemptTimedOut
	case c.owner.log.IsOverloaded() || addsData && !c.isAdmitted && !c.owner.admitUnflushedWrite():
		return errOverloaded
	}
	c.isAdmitted = true
	c.reply.Outcome, err = decideInTurn(t, c.request)
	return err
}

func (c *inboundCall) dispatchLookup() {
	target := c.owner.findShardByHash(c.keyHash)
	// The cutoffs are read before the entry: later ones may cover a version that was replaced in time (R20).
	var current *clustermap.Map
	if target != nil {
		current = target.getServingMap()
	}
	if current == nil {
		c.finish(errNotServing)
		return
	}
	target.countRequest(&c.owner.counters.reads, c.request)
	c.indexKey = appendObjectKey(c.indexKey[:0], c.request.Bucket, c.request.Key)
	if value, found, ready := target.index.TryGet(c.indexKey); ready {
		c.confirmLookup(target, current, value, found)
	} else {
		c.readEntry(target, current)
	}
}

// readEntry does not count a wait in the readQueue as blocked, since a resend would wait there too.
func (c *inboundCall) readEntry(target *shard, current *clustermap.Map) {
	c.startWaiting(c.queueRead, func() {
		if c.dropIfExpired() {
			return
		}
		c.setBlocked(true)
		value, found, err := target.index.Get(c.indexKey)
		if err != nil {
			c.finish(err)
			return
		}
		c.confirmLookup(target, current, value, found)
	})
}

func (c *inboundCall) queueRead(read func()) {
	c.setBlocked(false)
	runtime := c.owner.Endpoint.Runtime
	c.owner.reads[runtime.GetLoopIndex()].startRead(runtime, read)
}

func (c *inboundCall) confirmLookup(target *shard, current *clustermap.Map, value []byte, found bool) {
	// The bucket is checked after the read, since collection deletes the entries of a deleted bucket.
	switch {
	case findServableBucket(c.owner.Watcher.GetMap(), c.request.Bucket) == nil:
		c.reply.Status = metadatarpc.StatusBucketUnavailable
	case found && c.owner.retention.checkHit(current, c.request.Bucket, c.request.Key, value, &c.reply.IsEvictable):
		c.reply.Status, c.reply.Object = metadatarpc.StatusOK, value
		c.reply.HotBody = c.owner.hotBodies.takeBody(c.keyHash, c.request.Lookup.Reader)
	default:
		c.reply.Status = metadatarpc.StatusNoSuchKey
	}
	if c.request.Lookup.IncludeWriter && c.reply.Status == metadatarpc.StatusOK {
		c.confirmWithWriter(target)
		return
	}
	target.confirmRead(c.keyHash, c.getWaiter())
}

// confirmWithWriter adds the access key ID that wrote c.reply.Object.
func (c *inboundCall) confirmWithWriter(target *shard) {
	var version object.Object
	err := version.UnmarshalStored(c.reply.Object)
	if err != nil {
		c.finish(err)
		return
	}
	var isCached bool
	number := version.WriterNumber
	if c.reply.Writer, isCached = target.findCachedWriter(number); isCached {
		target.confirmRead(c.keyHash, c.getWaiter())
		return
	}
	c.runBlocking(func() {
		if c.reply.Writer, err = target.readWriter(number); err != nil {
			c.finish(err)
			return
		}
		target.confirmRead(c.keyHash, c.getWaiter())
	})
}

func (c *inboundCall) finishWithOutcome(outcome metadatarpc.Outcome, err error) {
	c.reply.Outcome = outcome
	c.finish(err)
}

// finish sends the reply, or a status that asks for a resend if err is set. If the sender has a
// newer map that might change the answer, it waits for that map and starts again.
func (c *inboundCall) finish(err error) {
	if err != nil {
		c.reply = metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: c.owner.recordRequestError(err)}}
	} else if c.request.Write == nil && isRevoked(c.owner.Watcher.GetMap(), c.request) {
		c.reply = metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: metadatarpc.StatusAccessRevoked}}
	}
	status := c.reply.Status
	dependsOnMap := errors.Is(err, errNotServing) || status == metadatarpc.StatusBucketUnavailable || status == metadatarpc.StatusVolumeRejected
	needsMap := dependsOnMap && !c.waitedForMap && c.mapVersion < c.request.MapVersion
	switch {
	case c.batch != nil && (needsMap || errors.Is(err, errNotServing)):
		c.reply = metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: metadatarpc.StatusDeferred}}
	case needsMap:
		c.waitedForMap = true
		c.runBlocking(func() {
			c.owner.Watcher.WaitForVersion(c.request.MapVersion, mapWaitTimeout)
			c.dispatchAgain()
		})
		return
	case errors.Is(err, errNotServing) && c.parkDuringHandoff():
		return
	}
	c.owner.queues.releaseMemory(c.reserved)
	c.reply.MapVersion = c.mapVersion
	c.sendReply()
}

// recordRequestError counts or logs err, and returns the status of the undecided request.
func (o *owner) recordRequestError(err error) metadatarpc.Status {
	if errors.Is(err, errOverloaded) {
		o.counters.overloaded.Add(1)
		return metadatarpc.StatusOverloaded
	}
	if errors.Is(err, object.ErrDataLost) {
		return metadatarpc.StatusDataLost
	}
	if !slices.ContainsFunc(expectedErrors, func(expected error) bool { return errors.Is(err, expected) }) {
		o.logFailure("request failed", err)
	}
	return metadatarpc.StatusRetry
}
