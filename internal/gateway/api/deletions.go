package api

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	// deletionConcurrency is the count of keys that one request deletes at a time.
	deletionConcurrency = 1000
	// deletionBytes covers the stack and the messages of one key's deletion in progress.
	deletionBytes = 16 << 10
)

// Deletion is one entry of DeleteObjects.
type Deletion struct {
	Key string
	// SentIfMatch is the condition as the client sent it, or nil. IfMatch is its normalized form.
	SentIfMatch *string
	IfMatch     string
	// Err is the entry's refusal, or nil. A front end sets it for an invalid entry, which is then only part of the request's fingerprint.
	Err error
}

// deletionBatch is one call of DeleteObjects.
type deletionBatch struct {
	request   *Request
	caller    object.Caller
	bucket    string
	deletions []Deletion
	entries   []object.BatchEntry
	report    func(index int)
	// isAdmitted is set once an entry has been sent. Entries run concurrently only after that.
	isAdmitted                           bool
	hasFailed, isDecided, isBucketAbsent atomic.Bool
}

// DeleteObjects sets the Err of each of deletions, and then calls report with its index, possibly concurrently. If
// any outcome is unknown the whole request fails, because clients retry a request with its ID, but never an entry.
func (r *Request) DeleteObjects(bucket string, deletions []Deletion, report func(index int)) error {
	batch := &deletionBatch{request: r, bucket: bucket, deletions: deletions, entries: describeEntries(deletions), report: report}
	if err := r.authorizeCaller(&batch.caller, clustermap.PermitBucket, object.Name{Bucket: bucket}); err != nil {
		return err
	}
	// With an ID, only the entries show whether the request has outcomes in a deleted bucket (R15).
	if r.ID == "" {
		if _, err := r.service.store.GetBucket(bucket); err != nil {
			return err
		}
	}
	if err := r.Memory.Grow(int64(min(len(deletions), deletionConcurrency)) * deletionBytes); err != nil {
		return err
	}
	switch err := batch.deleteEntries(); {
	case err != nil || batch.isDecided.Load():
		return err
	case batch.isBucketAbsent.Load():
		return object.ErrNoSuchBucket
	}
	return batch.caller.Denial
}

func (b *deletionBatch) deleteEntries() error {
	// The first valid entry runs alone, so a request that the flow control refuses starts no other.
	next := 0
	for ; next < len(b.deletions) && !b.isAdmitted; next++ {
		if err := b.deleteFirstVariant(next); err != nil {
			return err
		}
	}
	runtime := b.request.service.runtime
	err := sched.RunParallel(runtime, len(b.deletions)-next, deletionConcurrency, func(offset int) error { return b.deleteFirstVariant(next + offset) })
	// A further condition on a key has an ID of its own, so only the key's first entry shows that the request's ID has named another list.
	for index := 0; index < len(b.deletions) && err == nil; index++ {
		if b.entries[index].VariantIndex == 0 {
			continue
		}
		first := slices.IndexFunc(b.deletions, func(deletion Deletion) bool { return deletion.Key == b.deletions[index].Key })
		if errors.Is(b.deletions[first].Err, object.ErrRequestMismatch) {
			b.deletions[index].Err = object.ErrRequestMismatch
		}
		err = b.deleteEntry(index)
	}
	return err
}

func (b *deletionBatch) deleteFirstVariant(index int) error {
	if b.entries[index].VariantIndex > 0 {
		return nil
	}
	return b.deleteEntry(index)
}

// deleteEntry returns an error only if the entry's outcome is unknown.
func (b *deletionBatch) deleteEntry(index int) error {
	if b.hasFailed.Load() {
		return nil
	}
	defer b.report(index)
	r, deletion := b.request, &b.deletions[index]
	write := object.Write{Caller: b.caller, Name: object.Name{Bucket: b.bucket, Key: deletion.Key}, IsAdmitted: b.isAdmitted}
	if deletion.Err == nil && !r.principal.HasGrant(clustermap.PermitWrite, b.bucket, deletion.Key) {
		write.Denial, deletion.Err = r.deferDenial(r.newDenial(clustermap.PermitWrite, write.Name))
	}
	if deletion.Err != nil {
		return nil //nolint:nilerr // It is the entry's refusal.
	}
	if write.Conditions.IfMatch = deletion.IfMatch; deletion.SentIfMatch != nil && *deletion.SentIfMatch != deletion.IfMatch {
		write.SentConditions.IfMatch = *deletion.SentIfMatch
	}
	if !b.isAdmitted {
		write.Client, b.isAdmitted = r.Client, true
	}
	switch deletion.Err = r.service.store.DeleteBatchEntry(&write, b.entries[index]); {
	case write.Denial != nil && errors.Is(deletion.Err, write.Denial):
	case errors.Is(deletion.Err, object.ErrNoSuchBucket):
		b.isBucketAbsent.Store(true)
	case isDefinite(deletion.Err):
		b.isDecided.Store(true)
	default:
		b.hasFailed.Store(true)
		return deletion.Err
	}
	return nil
}

// isDefinite reports whether err is a success, or proves that its attempt had no effect.
func isDefinite(err error) bool {
	_, isRefusal := metadatarpc.FindRefusal(err)
	return err == nil || isRefusal || errors.Is(err, object.ErrInsufficientStorage)
}

// describeEntries returns what distinguishes each entry from those of another request, and from the other entries of its key. Outcomes store it.
func describeEntries(deletions []Deletion) []object.BatchEntry {
	entries, conditionsByKey, hash := make([]object.BatchEntry, len(deletions)), map[string][]string{}, xxh3.New()
	for index, deletion := range deletions {
		condition := ""
		if deletion.SentIfMatch != nil {
			condition = "=" + *deletion.SentIfMatch
		}
		_, _ = fmt.Fprintf(hash, "%q%q", deletion.Key, condition)
		if !slices.Contains(conditionsByKey[deletion.Key], condition) {
			conditionsByKey[deletion.Key] = append(conditionsByKey[deletion.Key], condition)
		}
		entries[index].VariantIndex = slices.Index(conditionsByKey[deletion.Key], condition)
	}
	fingerprint := hash.Sum64()
	for index := range entries {
		entries[index].Fingerprint = fingerprint
	}
	return entries
}
