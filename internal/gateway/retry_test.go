package gateway_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// format1Requests holds the request IDs and fingerprints that a format-1 gateway computed for the calls of TestFormat1OutcomesAreReplayed.
var format1Requests = map[string]struct {
	id          string
	fingerprint uint64
}{
	"put":             {"b936677f0bfc3ddcbcd8a90479a25240", 0xbc665a16c2002a58},
	"put-part":        {"fd736cff759257e126c3fadbaf883ffb", 0x7bfd87af32352352},
	"copy":            {"ad3dd0f79d4f8aa1e2dc859331fe1e6a", 0x6558351ef93848b},
	"copy-part":       {"a20c12d8d215d7b449eb68cfb2077cb2", 0x6752f3ef525e2511},
	"delete":          {"90a791c82b379cc8ba94972f6849038c", 0xd8386c6e4dc840aa},
	"create-upload":   {"0ed8929c93e092c6aea17b59dd225b2c", 0xd8386c6e4dc840aa},
	"complete-upload": {"0f6e037159539435f75f8b74342f9485", 0xb5687d9dfef14814},
	"abort-upload":    {"42c5a90995c77b3c3bb48ba4b51a7a9e", 0xc0bfd5c42413503f},
}

// sendFormat1Request sends write to the owner of "key" as the request format1Requests[operation].
func (f *fixture) sendFormat1Request(operation string, write metadatarpc.Write) {
	f.publishMap(func(next *clustermap.Map) { next.Buckets[0].ETagHistoryStart = max(next.ClusterTime, 1) }) // The upgrade is now.
	request := format1Requests[operation]
	_, err := hex.Decode(write.Object.Creator.ID[:], []byte(request.id))
	require.NoError(f.t, err)
	write.Object.Creator.Fingerprint = request.fingerprint
	router := metadataclient.NewRouter(f.process.GetEndpoint(), f.watcher)
	_, err = router.Call(f.watcher.GetMap().GetShardID(1, "key"), &metadatarpc.Request{Bucket: 1, Key: "key", Write: &write}, f.process.Now()+time.Second)
	require.NoError(f.t, err)
}

func TestFormat1OutcomesAreReplayed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		plain, guarded := *newWrite("key", "id", unconditional), *newWrite("key", "id", ifAbsent)
		source, part := object.CopySource{Name: getName("source")}, object.PartName{UploadID: "upload", PartNumber: 2}
		completion := &object.CompleteInput{Write: guarded, UploadID: "upload", Parts: []object.CompletedPart{{Number: 2, ETag: "tag"}}}
		for _, retry := range []struct {
			operation string
			send      func() error
		}{
			{"put", func() error { return getError(f.PutObject(newPut("key", "A", "id", ifAbsent))) }},
			{"put-part", func() error { return getError(f.UploadPart(newPart("key", "A", "id", "upload", 2))) }},
			{"copy", func() error {
				return getError(f.CopyObject(&object.CopyInput{Write: guarded, Source: source, KeepSourceHeaders: true}))
			}},
			{"copy-part", func() error {
				return getError(f.UploadPartCopy(&object.PartCopyInput{Write: plain, PartName: part, Source: source}))
			}},
			{"delete", func() error { return f.DeleteObject(&plain) }},
			{"create-upload", func() error { return getError(f.CreateUpload(&guarded, object.Attributes{})) }},
			{"complete-upload", func() error { return getError(f.CompleteUpload(completion)) }},
			{"abort-upload", func() error { return f.AbortUpload(&plain, "upload") }},
		} {
			// No call gets this status from a new decision.
			details := &metadatarpc.WriteDetails{Status: metadatarpc.StatusTooLarge}
			f.sendFormat1Request(retry.operation, metadatarpc.Write{Operation: metadatarpc.OperationRecordStatus, Details: details})
			require.ErrorIs(t, retry.send(), object.ErrTooLarge, retry.operation)
		}
		require.ErrorIs(t, getError(f.UploadPart(newPart("key", "A", "id", "upload", 3))), object.ErrNoSuchUpload, "another part is another request")
	})
}

func TestFormat1OutcomeIsFoundThroughoutTheRetryWindow(t *testing.T) {
	runFixture(t, func(f *fixture) {
		details := &metadatarpc.WriteDetails{Status: metadatarpc.StatusTooLarge}
		f.sendFormat1Request("abort-upload", metadatarpc.Write{Operation: metadatarpc.OperationRecordStatus, Details: details})
		retry := func() error { return f.AbortUpload(newWrite("key", "id", unconditional), "upload") }
		f.advanceTime(gateway.GetDefaultOptions().RetryWindow)
		require.ErrorIs(t, retry(), object.ErrTooLarge)
		f.publishMap(func(next *clustermap.Map) { next.Buckets[0].ETagHistoryStart = 0 })
		require.ErrorIs(t, retry(), object.ErrTooLarge, "the controller has not yet dated the upgrade")
		f.publishMap(func(next *clustermap.Map) { next.Buckets[0].ETagHistoryStart = clustermap.CompleteETagHistory })
		require.ErrorIs(t, retry(), object.ErrNoSuchUpload, "a bucket of a later format is not searched")
	})
}

func TestRetryOfFormat1CreateUploadKeepsItsCondition(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.sendFormat1Request("create-upload", metadatarpc.Write{Operation: metadatarpc.OperationCreateUpload, Details: &metadatarpc.WriteDetails{UploadID: "upload"}})
		const uploadID = "upload"
		for range 2 {
			answeredID, err := f.CreateUpload(newWrite("key", "id", ifAbsent), object.Attributes{})
			require.NoError(t, err)
			require.Equal(t, uploadID+".Cio", answeredID)
		}
		require.ErrorIs(t, getError(f.CreateUpload(newWrite("key", "id", unconditional), object.Attributes{})), object.ErrRequestMismatch)
		parts := []object.CompletedPart{{Number: 1, ETag: f.requireResult(f.UploadPart(newPart("key", "A", "", uploadID, 1))).ETag.String()}}
		f.requirePut(newPut("key", "winner", "", ifAbsent))
		_, err := f.CompleteUpload(&object.CompleteInput{Write: *newWrite("key", "", unconditional), UploadID: uploadID, Parts: parts})
		require.ErrorIs(t, err, object.ErrPreconditionFailed)
	})
}

// editDraft publishes the result of the controller's transitions in edit.
func (f *fixture) editDraft(edit func(*clustermap.Draft)) {
	draft := clustermap.NewDraft(f.watcher.GetMap())
	draft.NextBucketID = max(draft.NextBucketID, 2)
	edit(draft)
	f.publishMap(func(next *clustermap.Map) {
		next.Buckets, next.NextBucketID, next.Outcomes = draft.Buckets, draft.NextBucketID, draft.Outcomes
	})
}

func (f *fixture) removeBucket(requestID string) {
	f.editDraft(func(draft *clustermap.Draft) {
		bucket := *draft.FindBucketByName(bucketName)
		bucket.Condemned, bucket.Deletion = true, clustermap.Request{ID: requestID}
		draft.UpdateBucket(bucket)
		draft.RemoveBucket(bucket.ID)
	})
}

func (f *fixture) addBucket() {
	f.editDraft(func(draft *clustermap.Draft) { draft.CreateBucket(bucketName, 0) })
}

func TestOutcomesOutlastTheirBucket(t *testing.T) {
	runFixture(t, func(f *fixture) {
		keys := []string{"a", "b", "c", "d", "e", "f"} // Some of them change their shard with the bucket ID.
		created := map[string]object.WriteResult{}
		sendAll := func() {
			for _, key := range keys {
				result := f.requirePut(newPut(key, "old", "create", ifAbsent))
				if first, isRetry := created[key]; isRetry {
					require.Equal(t, first, result)
				}
				created[key] = result
				f.requirePutError(object.ErrRequestMismatch, newPut(key, "other", "create", ifAbsent))
				require.NoError(t, f.DeleteObject(newWrite(key, "delete", unconditional)))
			}
		}
		sendAll()
		f.removeBucket("first")
		sendAll()
		f.requirePutError(object.ErrNoSuchBucket, newPut("a", "old", "unknown", ifAbsent))
		f.addBucket()
		f.removeBucket("second")
		f.addBucket()
		for _, key := range keys {
			f.requirePut(newPut(key, "new", "new create", ifAbsent))
		}
		sendAll()
		for _, key := range keys {
			f.requireContent(key, "new")
		}

		f.editDraft(func(draft *clustermap.Draft) {
			draft.ExpireOutcomes(draft.ClusterTime.Add(5*time.Minute) + 1) // A placeholder is dated at the end of its term.
			draft.UpdateBucketHistories()
			require.Empty(t, draft.FindBucketByName(bucketName).Predecessors)
		})
	})
}

func TestRetryThatSpansABucketDeletionGetsItsOutcome(t *testing.T) {
	runFixture(t, func(f *fixture) {
		created := f.requirePut(newPut("key", "old", "create", ifAbsent))
		require.NoError(t, f.DeleteObject(newWrite("key", "", unconditional)))
		f.data.afterWrite = func() {
			f.removeBucket("deletion")
			f.addBucket()
		}
		require.Equal(t, created, f.requirePut(newPut("key", "old", "create", ifAbsent)))
		f.requireAbsent("key")
	})
}
