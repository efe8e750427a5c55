package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// deleteHandler serves DeleteObject and DeleteObjects.
type deleteHandler struct {
	store   deleteStore
	runtime sched.Runtime
}

type deleteDocument struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deleteEntry `xml:"Object"`
}

type deleteEntry struct {
	Key                    string
	VersionID              string `xml:"VersionId"`
	ETag                   *string
	LastModifiedTime, Size unimplementedElement
}

func (h deleteHandler) deleteObject(r *request) error {
	write := r.getWrite()
	r.response.status = 204
	return h.store.DeleteObject(&write)
}

func (h deleteHandler) deleteObjects(r *request) error {
	var input deleteDocument
	if err := decodeBody(r, true, &input); err != nil {
		return err
	}
	if len(input.Objects) == 0 || len(input.Objects) > maxPageSize {
		return newDocumentError("Delete lists %d objects; it must list from 1 to %d.", len(input.Objects), maxPageSize)
	}
	results, err := h.deleteEntries(r, input.Objects)
	if err != nil {
		return err
	}
	body := r.response.startDocument("DeleteResult")
	for index, entry := range input.Objects {
		element := "Deleted"
		if results[index] != nil {
			element = "Error"
		} else if input.Quiet {
			continue
		}
		body.openElement(element)
		body.addText("Key", entry.Key)
		body.addOptionalText("VersionId", entry.VersionID)
		if results[index] != nil {
			body.addError(results[index])
		}
		body.closeElement(element)
	}
	body.closeElement("DeleteResult")
	return nil
}

// deleteEntries returns each entry's refusal, or nil. If any outcome is unknown the
// whole request fails, because SDKs retry a 503 with its request ID but never retry an entry.
func (h deleteHandler) deleteEntries(r *request, entries []deleteEntry) ([]*apiError, error) {
	caller := r.getCaller()
	// With an ID, only the entries show whether the request has outcomes in a deleted bucket (R15).
	if caller.IdempotencyKey == "" {
		if _, err := h.store.GetBucket(r.name.Bucket); err != nil {
			return nil, err
		}
	}
	if err := r.memory.grow(int64(min(len(entries), deleteConcurrency)) * deletionBytes); err != nil {
		return nil, err
	}
	results, batch := make([]*apiError, len(entries)), describeBatch(entries)
	var failed, isDecided, isBucketAbsent atomic.Bool
	isAdmitted := false
	deleteEntry := func(index int) error {
		if failed.Load() {
			return nil
		}
		write := object.Write{Caller: caller, Name: object.Name{Bucket: r.name.Bucket, Key: entries[index].Key}, IsAdmitted: isAdmitted}
		err := checkDeletion(r, &entries[index], &write)
		if err == nil {
			if !isAdmitted {
				write.Client, isAdmitted = &r.client, true
			}
			if err = h.store.DeleteBatchEntry(&write, batch[index]); errors.Is(err, object.ErrNoSuchBucket) {
				isBucketAbsent.Store(true)
			} else if write.Denial == nil || !errors.Is(err, write.Denial) {
				isDecided.Store(true)
			}
		}
		if err != nil {
			results[index] = convertError(err)
		}
		logDeletion(r, &entries[index], results[index])
		if results[index] != nil && results[index].status == http.StatusServiceUnavailable {
			failed.Store(true)
			return err
		}
		return nil
	}
	// The first valid entry runs alone, so a request that the flow control refuses starts no other.
	deleteFirstVariant := func(index int) error {
		if batch[index].VariantIndex > 0 {
			return nil
		}
		return deleteEntry(index)
	}
	next := 0
	for ; next < len(entries) && !isAdmitted; next++ {
		if err := deleteFirstVariant(next); err != nil {
			return nil, err
		}
	}
	err := sched.RunParallel(h.runtime, len(entries)-next, deleteConcurrency, func(offset int) error { return deleteFirstVariant(next + offset) })
	// A further condition on a key has an ID of its own, so only the key's first entry shows that the request's ID has named another list.
	for index := 0; index < len(entries) && err == nil; index++ {
		if batch[index].VariantIndex == 0 {
			continue
		}
		first := findFirstEntry(entries, entries[index].Key)
		if mismatch := convertError(object.ErrRequestMismatch); results[first] == mismatch {
			results[index] = mismatch
			logDeletion(r, &entries[index], mismatch)
		} else {
			err = deleteEntry(index)
		}
	}
	switch {
	case err != nil || isDecided.Load():
		return results, err
	case isBucketAbsent.Load():
		return nil, object.ErrNoSuchBucket
	}
	return results, r.denial
}

func findFirstEntry(entries []deleteEntry, key string) int {
	return slices.IndexFunc(entries, func(entry deleteEntry) bool { return entry.Key == key })
}

// describeBatch returns what distinguishes each entry from those of another request, and from the other entries of its key.
func describeBatch(entries []deleteEntry) []object.BatchEntry {
	batch, conditionsByKey, hash := make([]object.BatchEntry, len(entries)), map[string][]string{}, xxh3.New()
	for index, entry := range entries {
		condition := ""
		if entry.ETag != nil {
			condition = "=" + *entry.ETag
		}
		_, _ = fmt.Fprintf(hash, "%q%q", entry.Key, condition)
		if !slices.Contains(conditionsByKey[entry.Key], condition) {
			conditionsByKey[entry.Key] = append(conditionsByKey[entry.Key], condition)
		}
		batch[index].VariantIndex = slices.Index(conditionsByKey[entry.Key], condition)
	}
	fingerprint := hash.Sum64()
	for index := range batch {
		batch[index].Fingerprint = fingerprint
	}
	return batch
}

// checkDeletion validates entry, and sets the condition and the denial of write.
func checkDeletion(r *request, entry *deleteEntry, write *object.Write) error {
	if err := cmp.Or(validateKey(entry.Key), checkVersionID(entry.VersionID)); err != nil {
		return err
	}
	if !r.identity.accessKey.Permits(permitWrite, write.Bucket, write.Key) {
		if write.Denial = newGrantError(r.identity.accessKey, permitWrite, write.Name); write.IdempotencyKey == "" {
			return write.Denial
		}
	}
	if entry.ETag != nil {
		if *entry.ETag == "" || len(*entry.ETag) > maxKeyBytes {
			return newArgumentError("The ETag element must have from 1 to %d bytes.", maxKeyBytes)
		}
		write.Conditions.IfMatch = string(normalizeTagList([]byte(*entry.ETag), false))
		write.SentConditions = getSentConditions([2][]byte{[]byte(*entry.ETag)}, write.Conditions.IfMatch, "")
	}
	return nil
}
