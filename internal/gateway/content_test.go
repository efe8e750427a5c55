package gateway_test

import (
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/object"
)

// hashedBody is a stringBody of a front end that computes the SHA-256.
type hashedBody struct{ stringBody }

func (hashedBody) RequireSHA256() {}

func (b hashedBody) GetSHA256() [sha256.Size]byte { return sha256.Sum256([]byte(b.content)) }

func getBlobKey(content string) string { return fmt.Sprintf("cas/%x", sha256.Sum256([]byte(content))) }

func newBlobPut(key, content, requestID string) *object.PutInput {
	put := newPut(key, content, requestID, unconditional)
	put.Body = hashedBody{put.Body.(stringBody)}
	return put
}

func (f *fixture) setContentRule() {
	f.publishDraft(func(draft *clustermap.Draft) {
		bucket := draft.Buckets[0]
		bucket.WriteRules = []clustermap.WriteRule{{Prefix: "cas/", Kind: clustermap.RuleContentAddressed}}
		draft.UpdateBucket(bucket)
	})
}

func TestGatewayWithAStaleMapStoresNoWrongBlob(t *testing.T) {
	runFixture(t, func(f *fixture) {
		stale, key := f.watcher.GetMap(), getBlobKey("right")
		f.setContentRule()
		f.Gateway = f.newGateway(clustermaptest.NewWatcher(f.process, stale))
		f.requirePutError(object.ErrContentMismatch, newBlobPut(key, "wrong", ""))
		f.requireAbsent(key)
		f.requirePut(newBlobPut(key, "right", ""))
		f.requireContent(key, "right")
	})
}

func TestRepeatOfACheckedBlobReadsNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setContentRule()
		key := getBlobKey("blob")
		f.data.beforeOpen = func() { t.Error("a body was read from storage") }
		first, repeat := f.requirePut(newBlobPut(key, "blob", "")), newBlobPut(key, "blob", "")
		repeat.Headers = []object.Header{{Name: "content-type", Value: "text/plain"}}
		require.Equal(t, first, f.requirePut(repeat))
		f.data.beforeOpen = nil
		require.Empty(t, f.requireContent(key, "blob").Attributes.Headers)
	})
}

func TestRetryOfAWriteFromBeforeTheContentRuleGetsItsOutcome(t *testing.T) {
	runFixture(t, func(f *fixture) {
		key := getBlobKey("right")
		first := f.requirePut(newBlobPut(key, "wrong", "request"))
		f.setContentRule()
		require.Equal(t, first, f.requirePut(newBlobPut(key, "wrong", "request")))
		f.requirePutError(object.ErrContentMismatch, newBlobPut(key, "wrong", "another request"))
	})
}

// collidingBody claims the MD5 of other bytes.
type collidingBody struct {
	stringBody
	imitated string
}

func (b collidingBody) GetDigests() ([16]byte, object.Checksum) {
	return md5.Sum([]byte(b.imitated)), object.Checksum{}
}

func TestBlobFromBeforeTheContentRuleIsCompared(t *testing.T) {
	runFixture(t, func(f *fixture) {
		poisoned, intact := newPut(getBlobKey("right"), "wrong", "", unconditional), getBlobKey("intact")
		poisoned.Body = collidingBody{poisoned.Body.(stringBody), "right"}
		f.requirePut(poisoned)
		f.requirePut(newBlobPut(intact, "intact", ""))
		f.setContentRule()
		f.requirePutError(object.ErrCreateOnly, newBlobPut(poisoned.Key, "right", ""))
		f.requirePut(newBlobPut(intact, "intact", ""))
		require.Equal(t, object.ContentMatches, f.requireContent(intact, "intact").ContentCheck)
	})
}

func TestPartThatIsReplacedDuringTheContentCheckIsCheckedAgain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setContentRule()
		key := getBlobKey("right")
		completion := f.uploadParts(key, "right")
		f.data.beforeOpen = func() {
			replacement := newPart(key, "wrong", "", completion.UploadID, 1)
			replacement.Body = collidingBody{stringBody{strings.NewReader("wrong"), "wrong"}, "right"}
			f.requireResult(f.UploadPart(replacement))
		}
		require.ErrorIs(t, getError(f.CompleteUpload(completion)), object.ErrContentMismatch)
		f.requireAbsent(key)
	})
}
