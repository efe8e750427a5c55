package metadata

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

const mapWaitTimeout = time.Second

var errMalformedRequest = errors.New("request names no valid operation or shard")

// expectedErrors make the sender retry a request, and are not failures of the server.
var expectedErrors = []error{errNotServing, commitlog.ErrFenced, errPatchBaseChanged, errAttemptTimedOut, errBucketSizeUnknown}

// inboundCall is a request that an owner has received and not yet answered.
type inboundCall struct {
	owner   *owner
	request *metadatarpc.Request
	respond func(*metadatarpc.Reply, error)
	// mapVersion is no newer than the map that the answer was computed from.
	mapVersion clustermap.Version
	// waitedForMap is set once the owner has tried to reach the sender's map version.
	waitedForMap bool
	wasParked    bool
	reply        metadatarpc.Reply
}

// handleRequest runs on the event loop, and never blocks.
func (s *Server) handleRequest(request *metadatarpc.Request, respond func(*metadatarpc.Reply, error)) {
	current := s.owner.Load()
	if current == nil {
		s.Watcher.RequestRefresh()
		respond(newStatusReply(metadatarpc.StatusRetry), nil)
		return
	}
	(&inboundCall{owner: current, request: request, respond: respond}).dispatch()
}

// handleRelay passes a request on for a gateway that cannot reach its owner.
func (s *Server) handleRelay(relay *metadatarpc.RelayRequest, respond func(*metadatarpc.Reply, error)) {
	var target *clustermap.Member
	if current := s.Watcher.GetMap(); current != nil {
		target = current.FindMember(relay.Owner)
	}
	if target == nil {
		respond(nil, fmt.Errorf("relay to incarnation %s: %w", relay.Owner, rpc.ErrDisconnected))
		return
	}
	s.counters.relayed.Add(1)
	metadatarpc.Execute.WithLane(rpc.LaneData).Send(s.Endpoint, target.GetPeer(), metadatarpc.LaterAttemptTimeout, &relay.Request, respond)
}

func (c *inboundCall) dispatch() {
	request := c.request
	c.mapVersion = c.owner.Watcher.GetMap().Version
	switch {
	case c.owner.isOverloaded(request.Write != nil):
		c.owner.counters.overloaded.Add(1)
		c.finishWithOutcome(metadatarpc.Outcome{Status: metadatarpc.StatusOverloaded}, nil)
	case request.Write != nil:
		c.dispatchWrite()
	case request.Lookup != nil:
		c.dispatchLookup()
	case request.List != nil || request.PartList != nil || request.Scan != nil:
		timer := startAttemptTimer(c.owner.Endpoint.Runtime, request.Timeout)
		c.runCounted(c.owner.Endpoint.Runtime.Go, func() { c.executePageRead(timer) })
	default:
		c.respond(nil, errMalformedRequest)
	}
}

// runBlocking continues the call in a task that may wait for the backend or for a map.
func (c *inboundCall) runBlocking(task func()) { c.runCounted(c.owner.Endpoint.Runtime.GoOnLoop, task) }

func (c *inboundCall) runCounted(start func(func()), task func()) {
	c.owner.blockedCount.Add(1)
	start(func() {
		defer c.owner.blockedCount.Add(-1)
		task()
	})
}

// findKeyShard returns nil if the key's shard is not assigned to the owner.
func (c *inboundCall) findKeyShard() (*shard, uint64) {
	keyHash := clustermap.HashKey(c.request.Bucket, c.request.Key)
	return c.owner.findShardByHash(keyHash), keyHash
}

func (c *inboundCall) dispatchWrite() {
	if !isValidWrite(c.request.Write) {
		c.respond(nil, errMalformedRequest)
		return
	}
	target, keyHash := c.findKeyShard()
	if target == nil {
		c.finish(errNotServing)
		return
	}
	target.countRequest(&c.owner.counters.writes, c.request)
	if c.request.Write.Operation == metadatarpc.OperationPatch {
		c.dispatchPatch(target)
		return
	}
	target.submit(keyHash, submission{decide: c.decideWrite, finish: c.finishWithOutcome})
}

func (c *inboundCall) decideWrite(t *transaction) (metadatarpc.Outcome, error) {
	return decideWrite(t, c.request)
}

func (c *inboundCall) dispatchLookup() {
	target, keyHash := c.findKeyShard()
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
	indexKey := appendObjectKey(make([]byte, 0, bucketPrefixBytes+len(c.request.Key)), c.request.Bucket, c.request.Key)
	if value, found, ready := target.index.TryGet(indexKey); ready {
		c.confirmLookup(target, keyHash, current, value, found)
		return
	}
	c.runBlocking(func() {
		value, found, err := target.index.Get(indexKey)
		if err != nil {
			c.finish(err)
			return
		}
		c.confirmLookup(target, keyHash, current, value, found)
	})
}

func (c *inboundCall) confirmLookup(target *shard, keyHash uint64, current *clustermap.Map, value []byte, found bool) {
	// The bucket is checked after the read, since collection deletes the entries of a deleted bucket.
	switch {
	case findServableBucket(c.owner.Watcher.GetMap(), c.request.Bucket) == nil:
		c.reply.Status = metadatarpc.StatusBucketUnavailable
	case found && c.owner.retention.checkHit(current, c.request.Bucket, c.request.Key, value):
		c.reply.Status, c.reply.Object = metadatarpc.StatusOK, value
		c.reply.HotBody = c.owner.hotBodies.takeBody(keyHash, c.request.Lookup.Reader)
	default:
		c.reply.Status = metadatarpc.StatusNoSuchKey
	}
	if c.request.Lookup.IncludeWriter && c.reply.Status == metadatarpc.StatusOK {
		c.confirmWithWriter(target, keyHash)
		return
	}
	target.confirmRead(keyHash, c.finish)
}

// confirmWithWriter adds the access key ID that wrote c.reply.Object.
func (c *inboundCall) confirmWithWriter(target *shard, keyHash uint64) {
	var version object.Object
	_, err := version.UnmarshalMsg(c.reply.Object)
	if err != nil {
		c.finish(err)
		return
	}
	var isCached bool
	number := version.WriterNumber
	if c.reply.Writer, isCached = target.findCachedWriter(number); isCached {
		target.confirmRead(keyHash, c.finish)
		return
	}
	c.runBlocking(func() {
		if c.reply.Writer, err = target.readWriter(number); err != nil {
			c.finish(err)
			return
		}
		target.confirmRead(keyHash, c.finish)
	})
}

func (c *inboundCall) executePageRead(timer attemptTimer) {
	c.owner.counters.reads.Add(1)
	shards := c.request.Shards
	if c.request.PartList != nil {
		shards = []clustermap.ShardID{c.owner.Watcher.GetMap().GetShardID(c.request.Bucket, c.request.Key)}
	}
	if len(shards) == 0 {
		c.respond(nil, errMalformedRequest)
		return
	}
	c.finish(c.owner.readViews(shards, func(views []shardView) error {
		reply, err := c.readPage(views, timer)
		if err == nil {
			c.reply = *reply
		}
		return err
	}))
}

func (c *inboundCall) readPage(views []shardView, timer attemptTimer) (*metadatarpc.Reply, error) {
	request := c.request
	administrative := request.List != nil && request.List.Administrative
	switch {
	case request.Scan != nil:
		return readScanPage(views[0], request.Scan, timer)
	case administrative && views[0].clusterMap.Version < request.MapVersion:
		return nil, errNotServing
	case !administrative && findServableBucket(views[len(views)-1].clusterMap, request.Bucket) == nil:
		return newStatusReply(metadatarpc.StatusBucketUnavailable), nil
	case request.PartList != nil:
		return readPartPage(views[0], request)
	default:
		return readListPage(views, request, timer)
	}
}

func (c *inboundCall) finishWithOutcome(outcome metadatarpc.Outcome, err error) {
	c.reply.Outcome = outcome
	c.finish(err)
}

// finish sends the reply, or StatusRetry if err is set. If the sender has a
// newer map that might change the answer, it waits for that map and starts again.
func (c *inboundCall) finish(err error) {
	if err != nil {
		if !slices.ContainsFunc(expectedErrors, func(expected error) bool { return errors.Is(err, expected) }) {
			c.owner.logFailure("request failed", err)
		}
		c.reply = metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: metadatarpc.StatusRetry}}
	} else if c.request.Write == nil && isRevoked(c.owner.Watcher.GetMap(), c.request) {
		c.reply = metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: metadatarpc.StatusAccessRevoked}}
	}
	status := c.reply.Status
	dependsOnMap := errors.Is(err, errNotServing) || status == metadatarpc.StatusBucketUnavailable || status == metadatarpc.StatusVolumeRejected
	if dependsOnMap && !c.waitedForMap && c.mapVersion < c.request.MapVersion {
		c.waitedForMap = true
		c.runBlocking(func() {
			c.owner.Watcher.WaitForVersion(c.request.MapVersion, mapWaitTimeout)
			c.dispatch()
		})
		return
	}
	if errors.Is(err, errNotServing) && c.parkDuringHandoff() {
		return
	}
	c.reply.MapVersion = c.mapVersion
	c.respond(&c.reply, nil)
}
