package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/object/pipeline"
	"tenure/internal/platform/flow"
)

const (
	// maxUploadAttempts limits how often a body is moved because its volume was condemned before the commit.
	maxUploadAttempts = 3
	// outcomeQueryConcurrency limits the deleted buckets that one request consults at a time.
	outcomeQueryConcurrency = 32
)

// pendingWrite is a write and its envelope, in one allocation.
type pendingWrite struct {
	metadatarpc.Write
	putState
	name object.Name
	// request.Bucket is the ID that name.Bucket last resolved to.
	request metadatarpc.Request
	reply   metadatarpc.Reply
	// deletedBuckets lists the earlier IDs of name.Bucket in which an attempt of this request may have been decided.
	deletedBuckets []clustermap.BucketID
	// predecessors is the Predecessors of the bucket when a put began, in which its key may have had its ETag (R28).
	predecessors []clustermap.BucketID
	// searchedBuckets is the list of deleted buckets in which searchPredecessorsEarly has found no outcome.
	searchedBuckets []clustermap.BucketID
	// includesFormat1 is set if a gateway of format 1 may have sent an earlier attempt.
	includesFormat1 bool
	// format1 is then set if format 1, which normalized no parameter, gave the request other fingerprints than formats 2 and 3.
	format1 fingerprintPair
	hashing bodyHashing
	// discardCause is set if the body was not stored. See omitBody.
	discardCause error
	permit       flow.Permit
	// admissionWait is the part of requestTimeout that the wait for the permit has used.
	admissionWait time.Duration
	// storageWait is the part of requestTimeout that storing a small body has used.
	storageWait time.Duration
	// storingGates is set while a small body is stored, which began at storingSince. pieceStorage then gets its pointer.
	storingGates *ownerGates
	storingSince time.Duration
	pieceStorage [1]object.Piece
	// turn is set for a pipelined write, and turnWait is the part of requestTimeout that sendInTurn has used.
	turn     *pipeline.Turn
	turnWait time.Duration
	// mayBeRetry is set if the request's ID comes from its client.
	mayBeRetry bool
	// isBucketAbsent is set if the bucket did not exist when the write began.
	isBucketAbsent bool
	// needsCRCs is set for a part whose upload names no checksum algorithm.
	needsCRCs bool
	// denial is the Denial of the request's Caller.
	denial error
	// expiresAt is the ExpiresAt of that Caller.
	expiresAt int64
	// receivesBody is set if the gateway receives a body after the authorization.
	receivesBody bool
	// startProgress is the StartProgress of a completion, until its first comparison has called it.
	startProgress func()
}

// isRefused reports whether write is certain to store nothing, so that its body is read only for its fingerprint.
func (write *pendingWrite) isRefused() bool {
	return write.denial != nil || write.isBucketAbsent
}

// getDeadline returns the deadline of a wait that begins at now.
func (write *pendingWrite) getDeadline(now time.Duration) time.Duration {
	return now + requestTimeout - write.admissionWait - write.storageWait - write.turnWait
}

// getShard returns the shard of the write's key in the bucket that it was admitted for.
func (write *pendingWrite) getShard() *shardDestinations {
	return (*shardDestinations)(write.permit.Destination.(*writeDestination))
}

// ensureDetails returns write.Details, which it allocates if they are nil.
func (write *pendingWrite) ensureDetails() *metadatarpc.WriteDetails {
	if write.Details == nil {
		write.Details = new(metadatarpc.WriteDetails)
	}
	return write.Details
}

// setRefusal makes the owner record status instead of applying write, unless the request has an outcome.
func (write *pendingWrite) setRefusal(status metadatarpc.Status) {
	write.Operation, write.ensureDetails().Status = metadatarpc.OperationRecordStatus, status
}

// recycleWrite releases the permit. Nothing may refer to write afterwards: rpc has encoded each of its calls.
func (g *Gateway) recycleWrite(write *pendingWrite) {
	write.permit.Release()
	*write = pendingWrite{}
	g.pendingWrites.Put(write)
}

// beginWrite stamps a request with its ID and the cluster time of its arrival (R16), and admits it. The caller must
// release the write's permit. bodyBytes is the size of the body that the request has sent or will send.
func (g *Gateway) beginWrite(input *object.Write, operation metadatarpc.Operation, scope requestScope, bodyBytes int64) (*pendingWrite, error) {
	write := g.pendingWrites.GetOrNew()
	*write = pendingWrite{name: input.Name, mayBeRetry: input.IdempotencyKey != "", denial: input.Denial, Write: metadatarpc.Write{
		Operation: operation, AccessKeyID: input.AccessKeyID, Administrator: input.Administrator, Conditions: input.Conditions,
	}}
	write.request.Key, write.request.Write, write.request.Client, write.request.Authorization = input.Key, &write.Write, input.Client, input.Authorization
	write.request.ReplyStorage = &write.reply
	write.expiresAt, write.receivesBody = input.ExpiresAt, operation == metadatarpc.OperationPut || operation == metadatarpc.OperationPutPart
	write.Object.Creator.ID = g.deriveRequestID(input, scope)
	if scope.part.UploadID != "" {
		write.Details = &metadatarpc.WriteDetails{UploadID: scope.part.UploadID, PartNumber: scope.part.PartNumber}
	}
	bucket, err := g.resolveBucket(input.Bucket)
	if err != nil && (!write.mayBeRetry || !errors.Is(err, object.ErrNoSuchBucket)) {
		return nil, err
	}
	current := g.watcher.GetMap()
	write.Stamp, write.BegunAt = input.GetStamp(current), current.ClusterTime
	if bucket == nil {
		write.isBucketAbsent = true
	} else if write.request.Bucket = bucket.ID; write.mayBeRetry {
		write.deletedBuckets = bucket.Predecessors
	}
	if bucket != nil && operation == metadatarpc.OperationPut {
		write.predecessors = bucket.Predecessors
	}
	if write.mayBeRetry && g.mayHoldFormat1Outcome(current, bucket, write.Stamp) {
		g.includeFormat1(write, input, scope)
	}
	if err := g.admitWrite(write, input.IsAdmitted, bodyBytes); err != nil {
		g.recycleWrite(write)
		return nil, err
	}
	return write, nil
}

func (g *Gateway) admitWrite(write *pendingWrite, isAdmitted bool, bodyBytes int64) error {
	write.request.Permit, write.permit = &write.permit, flow.Permit{
		Destination: (*writeDestination)(g.admission.findShard(write.request.Bucket, write.name.Key)),
		Tenant:      flow.Tenant{AccessKey: write.AccessKeyID, Bucket: write.name.Bucket},
		Cost:        computeBodyCost(bodyBytes) + max(len(write.deletedBuckets), len(write.predecessors)),
	}
	if write.isRefused() { // Otherwise a sender could take a share for each name that it invents.
		write.permit.Tenant.Bucket = ""
	} else if write.Operation == metadatarpc.OperationPatch {
		write.permit.Tenant.Document = write.name.Key
	}
	if isAdmitted {
		return g.continueRequest(&write.permit, write.request.Client)
	}
	if bodyBytes == object.UnknownSize {
		bodyBytes = maxBufferedBytes
	}
	err := g.admitRequest(&write.permit, write.request.Client, 1+int(bodyBytes/bodyBytesPerCost))
	write.admissionWait = write.permit.GetWaitTime()
	return err
}

// commitWrite returns the outcome of write. It never deletes the write's pieces (R17).
// A put first runs it with mustNotWait, so a step that may wait must return errMustWait then.
func (g *Gateway) commitWrite(write *pendingWrite) (metadatarpc.Outcome, error) {
	// With hasFirstResult, the write was sent before the expiry.
	if write.receivesBody && write.denial == nil && !write.hasFirstResult && g.IsExpired(write.AccessKeyID, write.request.Authorization, write.expiresAt) {
		write.denial = object.ErrCredentialsExpired
	}
	if write.mustNotWait && (write.turn != nil || write.isRefused()) {
		return metadatarpc.Outcome{}, errMustWait
	}
	if write.turn != nil {
		if reply, err := g.sendInTurn(write); err != nil {
			return metadatarpc.Outcome{}, err
		} else if reply != nil {
			return reply.Outcome, reply.Status.GetError()
		}
	}
	if write.denial != nil { // Owners trust the gateway's authorization, so they must not get the write itself.
		return g.replayOutcome(write, write.denial)
	}
	if write.isBucketAbsent {
		write.setRefusal(metadatarpc.StatusNoSuchCopyBucket)
	}
	outcome, err := g.commitPointer(write)
	if outcome.Status == metadatarpc.StatusNeedsContentCheck {
		outcome, err = g.commitCheckedContent(write)
	}
	if outcome.Status == metadatarpc.StatusNeedsComparison {
		return g.commitComparedPut(write)
	}
	return outcome, err
}

// commitPointer sends write to its owner, and moves its body while the owner rejects the volume.
func (g *Gateway) commitPointer(write *pendingWrite) (metadatarpc.Outcome, error) {
	for attempt := 1; ; attempt++ {
		reply, err := g.sendWrite(write)
		if err != nil {
			return metadatarpc.Outcome{}, err
		}
		if reply.Status == metadatarpc.StatusStampExpired {
			g.watcher.RequestRefresh()
		}
		if reply.Status == metadatarpc.StatusVolumeRejected && write.discardCause != nil {
			return metadatarpc.Outcome{}, write.discardCause
		}
		if reply.Status != metadatarpc.StatusVolumeRejected || attempt == maxUploadAttempts {
			return reply.Outcome, reply.Status.GetError()
		}
		if err := g.movePieces(write, reply.MapVersion); err != nil {
			return metadatarpc.Outcome{}, fmt.Errorf("%w: move the body out of a condemned volume: %w", object.ErrUnavailable, err)
		}
	}
}

// sendWrite returns the outcome that a deleted bucket of the same name holds for write (R15), or else the reply of its key's owner.
func (g *Gateway) sendWrite(write *pendingWrite) (reply *metadatarpc.Reply, err error) {
	if write.format1 != (fingerprintPair{}) {
		if write.mustNotWait {
			return nil, errMustWait
		}
		if reply, err := g.findFormat1Outcome(write); reply != nil || err != nil {
			return reply, err
		}
	}
	for deadline := write.getDeadline(g.endpoint.Runtime.Now()); ; {
		if write.hasFirstResult {
			reply, err, deadline, write.hasFirstResult = &write.reply, write.firstErr, write.sentDeadline, false
		} else {
			reply, err = g.sendToCurrentBucket(write, deadline)
		}
		if err != nil || reply.Status != metadatarpc.StatusBucketUnavailable {
			return reply, err
		}
		if err := g.waitForBucketChange(write.name.Bucket, deadline); err != nil {
			return nil, err
		}
	}
}

// sendToCurrentBucket is one attempt of sendWrite.
func (g *Gateway) sendToCurrentBucket(write *pendingWrite, deadline time.Duration) (*metadatarpc.Reply, error) {
	if bucket := g.bucketIndex.FindBucket(g.watcher.GetMap(), write.name.Bucket); bucket != nil && bucket.ID == write.request.Bucket {
		return g.sendToBucket(write, deadline)
	} else if write.mustNotWait {
		return nil, errMustWait
	}
	bucket, err := g.resolveBucket(write.name.Bucket)
	if errors.Is(err, object.ErrNoSuchBucket) {
		return g.refuseAbsentBucket(write, deadline)
	} else if err != nil {
		return nil, err
	}
	if bucket.ID != write.request.Bucket {
		g.rebindWrite(write, bucket.ID)
	}
	return g.sendToBucket(write, deadline)
}

// sendToBucket sends write in the bucket that it is bound to.
func (g *Gateway) sendToBucket(write *pendingWrite, deadline time.Duration) (*metadatarpc.Reply, error) {
	if reply, err := g.findEarlierOutcome(write, deadline); reply != nil || err != nil {
		return reply, err
	}
	if write.mustNotWait {
		return nil, errReadyToSend
	}
	return g.router.Call(g.watcher.GetMap().GetShardID(write.request.Bucket, write.name.Key), &write.request, deadline)
}

// replayOutcome returns the outcome of write, or else cause. It decides and records nothing.
func (g *Gateway) replayOutcome(write *pendingWrite, cause error) (metadatarpc.Outcome, error) {
	query := *write
	query.Operation, query.request.Write, query.request.Permit = metadatarpc.OperationFindOutcome, &query.Write, nil
	query.Position, query.request.HandleSend = nil, nil // No later write of a pipeline may be sent behind a query.
	reply, err := g.sendWrite(&query)
	switch {
	case errors.Is(err, object.ErrNoSuchBucket) || err == nil && reply.Status == metadatarpc.StatusUndecided:
		return metadatarpc.Outcome{Status: metadatarpc.StatusUndecided}, cause
	case err != nil:
		return metadatarpc.Outcome{}, err
	}
	return reply.Outcome, reply.Status.GetError()
}

// rebindWrite directs write to bucket, after the bucket that it was directed to has been deleted.
func (g *Gateway) rebindWrite(write *pendingWrite, bucket clustermap.BucketID) {
	ids := slices.Concat(write.deletedBuckets, g.watcher.GetMap().ListDeletedBuckets(write.name.Bucket), []clustermap.BucketID{write.request.Bucket})
	ids = slices.DeleteFunc(ids, func(id clustermap.BucketID) bool { return id == clustermap.NoBucket || id == bucket })
	slices.Sort(ids)
	write.deletedBuckets, write.request.Bucket = slices.Compact(ids), bucket
}

// movePieces uploads the body again from its first copy, since the client's stream is consumed (R19).
func (g *Gateway) movePieces(write *pendingWrite, ownerVersion clustermap.Version) error {
	g.watcher.WaitForVersion(ownerVersion, requestTimeout)
	memory, err := g.reserveReaders(write, 1, write.Object.Size)
	if err != nil {
		return err
	}
	defer memory.release()
	reader, err := g.data.Open(write.Object.Pieces, 0, write.Object.Size)
	if err != nil {
		return err
	}
	defer reader.Close()
	pieces, err := g.data.Write(reader, write.Object.Size, g.selectVolumeClass(write))
	if err == nil {
		write.Object.Pieces = pieces
	}
	return err
}
