package metadata

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/object/checksum"
	"tenure/internal/platform/sched"
)

// outcomeReadConcurrency limits the backend reads of one group. After a takeover, most of its patches are retries.
const outcomeReadConcurrency = 64

// errPatchBaseChanged makes the gateways resend a group's patches.
var errPatchBaseChanged = errors.New("the version, the rules, the free quota or the volumes changed while patches were applied")

// patchGroup decides consecutive patches of one key with one body and one log record (R29).
// It is a single decision in the key's order, in three steps:
//
//  1. captureBase, under the shard's mutex, reads the current version and the bucket.
//  2. prepareGroup, without the mutex, finds the retries, applies the other patches, and stores the
//     body. Other writes of the key wait meanwhile. Reads of the key, and all other keys, do not.
//  3. stageGroup, under the mutex, checks what step 1 read again, and stages the version and every outcome.
type patchGroup struct {
	patchTarget
	document *cachedDocument
	members  []patchMember
	// decided is notified once the group no longer uses document.
	decided sched.Signal
	// isAdmitted is like that of inboundCall.
	isAdmitted bool

	// Step 1 sets these. stored is the key's index entry, and base is the version that conditions see. Both may be nil.
	stored, base *object.Object
	settings     *clustermap.Bucket
	clusterMap   *clustermap.Map

	// Step 2 sets these. last is the member that wrote version, or nil if no patch was applied.
	isPrepared   bool
	last         *patchMember
	version      object.Object
	appliedCount uint64
	storedBytes  int64
	// isBucketUnavailable is set if that status answers every member.
	isBucketUnavailable bool
}

// patchMember is one attempt of a patch request.
type patchMember struct {
	call *inboundCall
	*metadatarpc.Write
	outcome metadatarpc.Outcome
	// isNew is set if the group decides the request, and so records outcome.
	isNew bool
	// isAnswered is set if answerRetries has taken over call.
	isAnswered bool
	// isDeferred is set if the group has done too much work to apply the patch, which then joins a later group.
	isDeferred bool
	// original is the earlier member of the group that has the same request ID, if any.
	original *patchMember
}

func newPatchGroup(target patchTarget, document *cachedDocument, calls []*inboundCall) *patchGroup {
	group := &patchGroup{
		patchTarget: target, document: document, members: make([]patchMember, len(calls)), decided: target.shard.owner.Endpoint.Runtime.NewSignal(),
	}
	for index, call := range calls {
		group.members[index] = patchMember{call: call, Write: call.request.Write}
	}
	return group
}

// reserveMemory implements submission. Each member has its own reservation.
func (*patchGroup) reserveMemory() bool { return true }

// decide implements submission.
func (g *patchGroup) decide(t *transaction) (err error) {
	switch bucket, o := findServableBucket(t.clusterMap, g.bucket), t.shard.owner; {
	case bucket == nil:
		g.isBucketUnavailable = true
	case g.isPrepared:
		err = g.stageGroup(t, bucket)
	case o.log.IsOverloaded() || !g.isAdmitted && !o.admitUnflushedWrite():
		err = errOverloaded
	default:
		g.isAdmitted = true
		err = g.captureBase(t, bucket)
	}
	if !errors.Is(err, errNeedsRead) {
		if g.last != nil { // The request lives until the commit, but only the budget of document covers this body.
			g.last.HotBody = nil
		}
		g.decided.Notify()
	}
	return err
}

func (g *patchGroup) captureBase(t *transaction, bucket *clustermap.Bucket) (err error) {
	if g.stored, g.base, err = g.loadVersions(t); err != nil {
		return err
	}
	g.settings, g.clusterMap = bucket, t.clusterMap
	return t.runBlocking(g.prepareGroup)
}

func (g *patchGroup) loadVersions(t *transaction) (stored, visible *object.Object, err error) {
	stored, err = t.loadObject(g.bucket, g.key)
	return stored, t.hideCovered(g.bucket, g.key, stored), err
}

func (g *patchGroup) prepareGroup() error {
	if err := g.findRetries(); err != nil {
		return err
	}
	g.answerRetries()
	var err error = object.ErrInsufficientStorage
	if g.shard.owner.getBackendSpaceLevel() == backend.SpaceSufficient {
		err = g.computeVersion()
	}
	if err == nil && g.last != nil {
		// The body has its synced copies before a record points to it (P1).
		g.storedBytes = g.version.Size
		g.version.Pieces, err = g.shard.owner.writeBody(g.last.HotBody, g.clusterMap.GetVolatileClass(g.settings.ID))
	}
	if err != nil {
		g.abandonNewRequests(err)
	}
	g.isPrepared = true
	return nil
}

// answerRetries answers the members that findRetries has settled, under R5. They need not wait for the group's body or record.
func (g *patchGroup) answerRetries() {
	var retries []*patchMember
	for index := range g.members {
		if member := &g.members[index]; !member.isNew && member.original == nil {
			member.isAnswered, retries = true, append(retries, member)
		}
	}
	if len(retries) == 0 {
		return
	}
	g.shard.confirmRead(clustermap.HashKey(g.bucket, g.key), func(err error) {
		g.shard.owner.Endpoint.Runtime.Go(func() {
			for _, member := range retries {
				member.call.finishWithOutcome(member.outcome, err)
			}
		})
	})
}

func (m *patchMember) leaveUndecided(status metadatarpc.Status) {
	m.isNew, m.outcome = false, metadatarpc.Outcome{Status: status}
}

// abandonNewRequests leaves them undecided after a failure of storage. A refusal that follows an applied
// patch may depend on it, so it is sent again. One that precedes every applied patch stands.
func (g *patchGroup) abandonNewRequests(cause error) {
	status := metadatarpc.StatusStorageFull
	if !errors.Is(cause, object.ErrInsufficientStorage) {
		status = g.shard.owner.recordRequestError(cause)
	}
	g.last, g.version = nil, object.Object{}
	followsAppliedPatch := false
	for index := range g.members {
		member := &g.members[index]
		switch isRefused := member.outcome.Status > metadatarpc.StatusOK; {
		case !member.isNew:
		case !isRefused:
			followsAppliedPatch = true
			member.leaveUndecided(status)
		case followsAppliedPatch:
			member.leaveUndecided(metadatarpc.StatusRetry)
		}
	}
}

// findRetries sets the outcome of the members that are too old (R16), or whose request has an outcome (R15).
// Only decisions on this key write those outcomes, so they do not change while the group holds the key.
func (g *patchGroup) findRetries() error {
	owner, originals := g.shard.owner, make(map[object.RequestID]*patchMember, len(g.members))
	var unread []*patchMember
	var indexKey []byte
	for index := range g.members {
		member := &g.members[index]
		id := member.Object.Creator.ID
		if owner.isStampExpired(member.Stamp, g.clusterMap.ClusterTime) {
			member.outcome.Status = metadatarpc.StatusStampExpired
			continue
		}
		if member.original = originals[id]; member.original != nil {
			continue
		}
		originals[id], member.isNew, indexKey = member, true, appendOutcomeKey(indexKey[:0], id)
		if g.stored != nil && g.stored.Creator.ID == id {
			g.replayOutcome(member, getCreatorOutcome(g.stored))
		} else if _, found, ready := g.shard.index.TryGet(indexKey); found || !ready {
			unread = append(unread, member)
		}
	}
	return sched.RunParallel(owner.Endpoint.Runtime, len(unread), outcomeReadConcurrency, func(index int) error {
		return g.readOutcome(unread[index])
	})
}

func (g *patchGroup) readOutcome(member *patchMember) error {
	indexKey := appendOutcomeKey(nil, member.Object.Creator.ID)
	value, found, err := g.shard.index.Get(indexKey)
	if !found {
		return err
	}
	var recorded storedOutcome
	if err := recorded.unmarshalStored(value); err != nil {
		return wrapDecodeError(indexKey, err)
	}
	g.replayOutcome(member, recorded)
	return nil
}

func (g *patchGroup) replayOutcome(member *patchMember, recorded storedOutcome) {
	member.isNew = false
	if recorded.Fingerprint != member.Object.Creator.Fingerprint {
		member.outcome = metadatarpc.Outcome{Status: metadatarpc.StatusRequestMismatch}
		return
	}
	member.outcome = recorded.Outcome
	g.shard.owner.counters.replayed.Add(1)
}

// computeVersion applies the patches and encodes the result.
func (g *patchGroup) computeVersion() error {
	slots := g.shard.owner.computationSlots
	slots.Acquire(1, sched.Forever)
	defer slots.Release(1)
	if err := g.applyPatches(); err != nil || g.last == nil {
		return err
	}
	return g.encodeBody()
}

// applyPatches decides each new request in order. The version after a patch has an opaque ETag, since it has no body.
func (g *patchGroup) applyPatches() error {
	owner := g.shard.owner
	write := clientWrite{bucket: g.settings, key: g.key, current: g.base}
	freeBytes, isSizeKnown := owner.retention.quotas.getFreeBytes(g.settings)
	if !isSizeKnown {
		freeBytes = -object.MaxDocumentBytes
	}
	meter := &patchMeter{document: g.document, slots: owner.computationSlots}
	for index := range g.members {
		member := &g.members[index]
		if !member.isNew {
			continue
		}
		if member.isDeferred = meter.isGroupExhausted(); member.isDeferred {
			member.leaveUndecided(metadatarpc.StatusRetry)
			continue
		}
		if isRevoked(g.clusterMap, member.call.request) {
			member.outcome.Status = metadatarpc.StatusAccessRevoked
			continue
		}
		if write.Write, member.outcome.Status = member.Write, metadatarpc.StatusNoSuchKey; g.base != nil {
			member.outcome.Status = write.checkConditions()
		}
		if member.outcome.Status != metadatarpc.StatusOK {
			continue
		}
		if g.last == nil {
			if err := g.document.load(g.base, owner); err != nil {
				return err
			}
			meter.expansionBytes = cmp.Or(meter.expansionBytes, g.document.memoryBytes)
		}
		// Like any write, a patch needs quota only if it adds bytes to the version before it.
		quotaBytes := max(write.current.Size, g.base.Size+min(freeBytes, object.MaxDocumentBytes))
		if refusal := g.document.applyPatch(member.Details.Patch, quotaBytes, meter); refusal != nil {
			if errors.Is(refusal, object.ErrOverloaded) {
				member.leaveUndecided(owner.recordRequestError(errOverloaded))
				continue
			}
			member.outcome.Status, _ = metadatarpc.FindRefusal(refusal)
			member.outcome.Message = refusal.Message
			if member.outcome.Status == metadatarpc.StatusQuotaExceeded && (!isSizeKnown || owner.retention.quotas.deferRefusal(owner.Endpoint.Runtime.Now())) {
				member.leaveUndecided(metadatarpc.StatusRetry)
			}
			continue
		}
		g.version.Size = int64(g.document.parsed.GetSize())
		g.version.ETag = object.DeriveOpaqueETag(write.current.ETag, object.ETag{}, member.Object.Creator.ID)
		member.outcome.Result.ETag, g.last, write.current = g.version.ETag, member, &g.version
		g.appliedCount++
	}
	return nil
}

// encodeBody sets the body of the last applied patch, and all of version but its pieces.
func (g *patchGroup) encodeBody() error {
	text, err := g.document.encode()
	if err != nil {
		return err
	}
	g.last.HotBody = text
	contentTag := object.ETag{Digest: md5.Sum(text)}
	if g.shard.owner.Endpoint.GetClusterVersion().IsActive(object.DigestVersion) { // R45
		g.version.ContentDigest = object.TruncateSHA256(sha256.Sum256(text))
	}
	g.version.Size, g.version.Attributes.Headers = int64(len(text)), updateFileHeaders(g.base.Attributes.Headers, g.shard.owner.Endpoint.Runtime.GetWallTime(), contentTag.Digest)
	algorithm := g.base.Attributes.Checksum.Algorithm
	if hash, isSupported := checksum.New(algorithm); isSupported {
		hash.Write(text)
		g.version.Attributes.Checksum = object.Checksum{Algorithm: algorithm, Value: hash.Sum(nil)}
	}
	// The last patch gets the MD5, unless that would make an If-Match true that was refused after it.
	if !slices.ContainsFunc(g.members, func(member patchMember) bool {
		return member.outcome.Status == metadatarpc.StatusPreconditionFailed && contentTag.Matches(member.Conditions.IfMatch)
	}) {
		g.version.ETag = contentTag
	}
	return nil
}

func (g *patchGroup) stageGroup(t *transaction, bucket *clustermap.Bucket) error {
	_, current, err := g.loadVersions(t)
	if err != nil {
		return err
	}
	if !g.isStillValid(t, bucket, current) {
		return errPatchBaseChanged
	}
	write := clientWrite{transaction: t, bucket: bucket, key: g.key, current: current}
	if g.last != nil {
		write.Write, write.authorization = g.last.Write, g.last.call.request.Authorization
		if g.last.outcome, err = write.stageVersion(g.version); err != nil {
			return err
		}
		if isAdmitted, err := write.admitGrowth(); !isAdmitted {
			return cmp.Or(err, errPatchBaseChanged) // Other keys have used the free quota since step 2.
		}
		g.document.version = metadatarpc.VersionID{Creator: g.last.Object.Creator, ETag: g.last.outcome.Result.ETag}
		t.shard.owner.counters.patches.Add(g.appliedCount)
		t.shard.owner.counters.patchGroups.Add(1)
	}
	for index := range g.members {
		if member := &g.members[index]; member.isNew && member != g.last {
			if write.Write = member.Write; member.outcome.Status == metadatarpc.StatusOK {
				member.outcome.Result.ModifiedAt = g.last.outcome.Result.ModifiedAt
			}
			write.recordOutcome(member.outcome)
		}
	}
	return nil
}

// isStillValid reports whether the decisions of step 2 hold in the state of t.
func (g *patchGroup) isStillValid(t *transaction, bucket *clustermap.Bucket, current *object.Object) bool {
	hasSameBase := current == g.base || current != nil && g.base != nil && metadatarpc.GetVersionID(current) == metadatarpc.GetVersionID(g.base)
	// An outcome that step 2 did not find may have expired, if its request is too old by now (R16).
	hasExpiredStamp := slices.ContainsFunc(g.members, func(member patchMember) bool {
		return member.isNew && t.shard.owner.isStampExpired(member.Stamp, t.clusterMap.ClusterTime)
	})
	hasSameRules := slices.Equal(bucket.WriteRules, g.settings.WriteRules) && bucket.Limits.QuotaBytes == g.settings.Limits.QuotaBytes &&
		t.clusterMap.RevokedAt == g.clusterMap.RevokedAt
	return hasSameBase && !hasExpiredStamp && hasSameRules && t.acceptsPieces(g.version.Pieces, bucket.Limits.GetCopyCount())
}

// finish answers in a goroutine of its own, so that a large group does not delay the other waiters of its batch.
func (g *patchGroup) finish(err error) {
	g.decided.Notify()
	g.shard.owner.Endpoint.Runtime.Go(func() {
		for index := range g.members {
			member := &g.members[index]
			switch {
			case member.isAnswered:
			case err != nil || g.isBucketUnavailable:
				member.call.finishWithOutcome(metadatarpc.Outcome{Status: metadatarpc.StatusBucketUnavailable}, err)
			case member.isDeferred:
				member.call.dispatchAgain()
			case member.original != nil:
				g.replayDuplicate(member, member.original)
				fallthrough
			default:
				member.call.finishWithOutcome(member.outcome, nil)
			}
		}
	})
}

// replayDuplicate gives member the outcome of original, an attempt with the same request ID.
func (g *patchGroup) replayDuplicate(member, original *patchMember) {
	// After a mismatch, the recorded fingerprint may be that of member.
	if status := original.outcome.Status; status == metadatarpc.StatusRequestMismatch || !status.IsFinal() {
		member.outcome.Status = metadatarpc.StatusRetry
		return
	}
	g.replayOutcome(member, storedOutcome{Fingerprint: original.Object.Creator.Fingerprint, Outcome: original.outcome})
}

func (g *patchGroup) getWaiter() commitlog.Waiter { return g.finish }
