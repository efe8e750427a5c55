package metadata

import (
	"errors"
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/rpc"
)

const mapWaitTimeout = time.Second

var errMalformedRequest = errors.New("request names no valid operation or shard")

// exchange is one request on its way through an owner.
type exchange struct {
	owner   *owner
	request *metadatarpc.Request
	respond func(*metadatarpc.Reply, error)
	// mapVersion is no newer than the map that the answer was computed from.
	mapVersion clustermap.Version
	// waitedForMap is set once the owner has tried to reach the sender's map version.
	waitedForMap bool
	reply        metadatarpc.Reply
}

// handleRequest runs on a transport goroutine, and never blocks.
func (s *Server) handleRequest(request *metadatarpc.Request, respond func(*metadatarpc.Reply, error)) {
	current := s.owner.Load()
	if current == nil {
		s.Watcher.RequestRefresh()
		respond(newStatusReply(metadatarpc.StatusRetry), nil)
		return
	}
	(&exchange{owner: current, request: request, respond: respond}).dispatch()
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

func (e *exchange) dispatch() {
	request := e.request
	e.mapVersion = e.owner.Watcher.GetMap().Version
	switch {
	case e.owner.isOverloaded(request.Write != nil):
		e.owner.counters.refused.Add(1)
		e.finishWithOutcome(metadatarpc.Outcome{Status: metadatarpc.StatusOverloaded}, nil)
	case request.Write != nil:
		e.dispatchWrite()
	case request.Lookup != nil:
		e.dispatchLookup()
	case request.List != nil || request.PartList != nil || request.Scan != nil:
		e.runBlocking(e.executePageRead)
	default:
		e.respond(nil, errMalformedRequest)
	}
}

func (e *exchange) runBlocking(task func()) {
	e.owner.blockedCount.Add(1)
	e.owner.Endpoint.Runtime.Go(func() {
		defer e.owner.blockedCount.Add(-1)
		task()
	})
}

// findKeyShard returns nil if the key's shard is not assigned to the owner.
func (e *exchange) findKeyShard() (*shard, uint64) {
	keyHash := clustermap.HashKey(e.request.Bucket, e.request.Key)
	return e.owner.findShardByHash(keyHash), keyHash
}

func (e *exchange) dispatchWrite() {
	write := e.request.Write
	if write.Operation < metadatarpc.OperationPut || write.Operation > metadatarpc.OperationAbortUpload ||
		write.Operation > metadatarpc.OperationDelete && write.Details == nil {
		e.respond(nil, errMalformedRequest)
		return
	}
	target, keyHash := e.findKeyShard()
	if target == nil {
		e.finish(errNotServing)
		return
	}
	e.owner.countRequest(&e.owner.counters.writes, e.request)
	target.submit(keyHash, submission{decide: e.decideWrite, finish: e.finishWithOutcome})
}

func (e *exchange) decideWrite(t *transaction) (metadatarpc.Outcome, error) {
	return decideWrite(t, e.request)
}

func (e *exchange) dispatchLookup() {
	target, keyHash := e.findKeyShard()
	if target == nil || target.getState() != stateServing {
		e.finish(errNotServing)
		return
	}
	e.owner.countRequest(&e.owner.counters.reads, e.request)
	indexKey := appendObjectKey(make([]byte, 0, bucketPrefixBytes+len(e.request.Key)), e.request.Bucket, e.request.Key)
	if value, found, ready := target.index.TryGet(indexKey); ready {
		e.confirmLookup(target, keyHash, value, found)
		return
	}
	e.runBlocking(func() {
		value, found, err := target.index.Get(indexKey)
		if err != nil {
			e.finish(err)
			return
		}
		e.confirmLookup(target, keyHash, value, found)
	})
}

func (e *exchange) confirmLookup(target *shard, keyHash uint64, value []byte, found bool) {
	// The bucket is checked after the read, since collection deletes the entries of a deleted bucket.
	switch {
	case findServableBucket(e.owner.Watcher.GetMap(), e.request.Bucket) == nil:
		e.reply.Status = metadatarpc.StatusBucketUnavailable
	case found:
		e.reply.Status, e.reply.Object = metadatarpc.StatusOK, value
	default:
		e.reply.Status = metadatarpc.StatusNoSuchKey
	}
	target.confirmRead(keyHash, e.finish)
}

func (e *exchange) executePageRead() {
	e.owner.counters.reads.Add(1)
	shards := e.request.Shards
	if e.request.PartList != nil {
		shards = []clustermap.ShardID{e.owner.Watcher.GetMap().GetShardID(e.request.Bucket, e.request.Key)}
	}
	if len(shards) == 0 {
		e.respond(nil, errMalformedRequest)
		return
	}
	e.finish(e.owner.readViews(shards, func(views []shardView) error {
		reply, err := e.readPage(views)
		if err == nil {
			e.reply = *reply
		}
		return err
	}))
}

func (e *exchange) readPage(views []shardView) (*metadatarpc.Reply, error) {
	request := e.request
	administrative := request.List != nil && request.List.Administrative
	switch {
	case request.Scan != nil:
		return readScanPage(views[0], request.Scan)
	case administrative && views[0].clusterMap.Version < request.MapVersion:
		return nil, errNotServing
	case !administrative && findServableBucket(views[len(views)-1].clusterMap, request.Bucket) == nil:
		return newStatusReply(metadatarpc.StatusBucketUnavailable), nil
	case request.PartList != nil:
		return readPartPage(views[0], request)
	default:
		return readListPage(e.owner.Endpoint.Runtime, views, request)
	}
}

func (e *exchange) finishWithOutcome(outcome metadatarpc.Outcome, err error) {
	e.reply.Outcome = outcome
	e.finish(err)
}

// finish sends the reply, or StatusRetry if err is set. If the sender has a
// newer map that might change the answer, it waits for that map and starts again.
func (e *exchange) finish(err error) {
	if err != nil {
		if !errors.Is(err, errNotServing) && !errors.Is(err, commitlog.ErrFenced) {
			e.owner.logFailure("request failed", err)
		}
		e.reply = metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: metadatarpc.StatusRetry}}
	}
	status := e.reply.Status
	dependsOnMap := errors.Is(err, errNotServing) || status == metadatarpc.StatusBucketUnavailable || status == metadatarpc.StatusVolumeRejected
	if dependsOnMap && !e.waitedForMap && e.mapVersion < e.request.MapVersion {
		e.waitedForMap = true
		e.runBlocking(func() {
			e.owner.Watcher.WaitForVersion(e.request.MapVersion, mapWaitTimeout)
			e.dispatch()
		})
		return
	}
	e.reply.MapVersion = e.mapVersion
	e.respond(&e.reply, nil)
}
