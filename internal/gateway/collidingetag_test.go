package gateway_test

import (
	"crypto/md5"
	"crypto/sha256"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

// These texts have the same MD5.
const (
	firstCollidingContent  = "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"
	secondCollidingContent = "TEXTCOLLBYfGiJUETHQ4hEcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"
)

// newHashedPut is newPut with a body that computes its SHA-256, as those of the front ends do.
func newHashedPut(key, content string, conditions object.Conditions) *object.PutInput {
	put := newBlobPut(key, content, "")
	put.Conditions = conditions
	return put
}

func (f *fixture) uploadHashedPart(key, content string, conditions object.Conditions) object.WriteResult {
	completion := f.uploadParts(key, content)
	part := newPart(key, content, "", completion.UploadID, 1)
	part.Body, completion.Conditions = hashedBody{part.Body.(stringBody)}, conditions
	f.requireResult(f.UploadPart(part))
	return f.requireResult(f.CompleteUpload(completion))
}

func (f *fixture) copyContent(key, content string) object.WriteResult {
	f.requirePut(newPut("source", content, "", unconditional))
	return f.copySource(key)
}

func (f *fixture) copySource(key string) object.WriteResult {
	return f.requireResult(f.CopyObject(&object.CopyInput{Write: *newWrite(key, "", unconditional), Source: object.CopySource{Name: getName("source")}}))
}

func (f *fixture) deleteKey(key string) {
	require.NoError(f.t, f.DeleteObject(newWrite(key, "", unconditional)))
}

// contentWriters store content under "key" without naming an ETag.
var contentWriters = map[string]func(f *fixture, content string) object.WriteResult{
	"put": func(f *fixture, content string) object.WriteResult {
		return f.requirePut(newHashedPut("key", content, unconditional))
	},
	"large put": func(f *fixture, content string) object.WriteResult {
		return f.requirePut(newHashedPut("key", content+strings.Repeat("x", 2<<20), unconditional))
	},
	"copy": func(f *fixture, content string) object.WriteResult { return f.copyContent("key", content) },
	"copy of a version with a digest": func(f *fixture, content string) object.WriteResult {
		f.requirePut(newHashedPut("source", content, unconditional))
		return f.copySource("key")
	},
	"upload": func(f *fixture, content string) object.WriteResult {
		return f.uploadHashedPart("key", content, unconditional)
	},
}

// stepsBetweenWrites run between two writes of "key".
var stepsBetweenWrites = map[string]func(*fixture){
	"nothing":   func(*fixture) {},
	"delete":    func(f *fixture) { f.deleteKey("key") },
	"overwrite": func(f *fixture) { f.requirePut(newHashedPut("key", "other", unconditional)) },
	"delete, flush and takeover": func(f *fixture) {
		f.deleteKey("key")
		f.Sleep(3 * time.Second)
		f.takeOver("key")
	},
	"copy onto itself": func(f *fixture) {
		for _, algorithm := range []string{"", "CRC32"} {
			input := &object.CopyInput{Write: *newWrite("key", "", unconditional), Source: object.CopySource{Name: getName("key")}, ChecksumAlgorithm: algorithm}
			f.requireResult(f.CopyObject(input))
		}
	},
}

func runRepeatedWriteTests(t *testing.T, secondContent string, check func(f *fixture, first, second object.WriteResult)) {
	for writerName, writeContent := range contentWriters {
		for stepName, runStep := range stepsBetweenWrites {
			t.Run(writerName+"/"+stepName, func(t *testing.T) {
				runFixture(t, func(f *fixture) {
					first := writeContent(f, firstCollidingContent)
					runStep(f)
					check(f, first, writeContent(f, secondContent))
				})
			})
		}
	}
}

// Bug 1314.
func TestStaleIfMatchFailsAgainstOtherBytesWithTheSameMD5(t *testing.T) {
	runRepeatedWriteTests(t, secondCollidingContent, func(f *fixture, first, second object.WriteResult) {
		f.requirePutError(object.ErrPreconditionFailed, newPut("key", "third", "", ifMatch(first)))
		f.requirePut(newPut("key", "third", "", ifMatch(second)))
	})
}

func TestWriteOfIdenticalBytesKeepsItsMD5(t *testing.T) {
	runRepeatedWriteTests(t, firstCollidingContent, func(f *fixture, first, second object.WriteResult) {
		require.Equal(f.t, first.ETag, second.ETag)
	})
}

func TestVersionOfAReplaceOrAPatchHasADigest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		replaced := f.requirePut(newHashedPut("key", firstCollidingContent, ifMatch(f.requirePut(newPut("key", "A", "", ifAbsent)))))
		require.NotEqual(t, replaced.ETag, f.requirePut(newHashedPut("key", secondCollidingContent, unconditional)).ETag)

		f.requirePut(newPut("document", "[]", "", ifAbsent))
		patched, imitation := f.requireResult(f.appendElement("document", 1)), newPut("document", "[2]", "", unconditional)
		imitation.Body = imitatingBody{hashedBody{imitation.Body.(stringBody)}, patched.ETag}
		require.NotEqual(t, patched.ETag, f.requirePut(imitation).ETag)
		require.Equal(t, patched.ETag, f.requirePut(newHashedPut("document", "[1]", unconditional)).ETag)
	})
}

func TestCopyHashesOnlyWhatItsSourceHasNoDigestOf(t *testing.T) {
	runFixture(t, func(f *fixture) {
		getDigest := func(content string) object.ContentDigest {
			return object.TruncateSHA256(sha256.Sum256([]byte(content)))
		}
		// Only a copy that computes no SHA-256 has the digest that this source reports.
		source := newPut("source", "content", "", unconditional)
		source.Body = presetSHA256Body{hashedBody{source.Body.(stringBody)}, sha256.Sum256([]byte("preset"))}
		f.requirePut(source)
		f.copySource("whole")
		require.Equal(t, getDigest("preset"), f.requireContent("whole", "content").ContentDigest)

		completion := f.uploadParts("range", "con")
		part := &object.PartCopyInput{Write: *newWrite("range", "", unconditional), Source: object.CopySource{Name: getName("source"), Length: 3}}
		part.PartName = object.PartName{UploadID: completion.UploadID, PartNumber: 1}
		f.requireResult(f.UploadPartCopy(part))
		f.requireResult(f.CompleteUpload(completion))
		f.uploadHashedPart("source", "con", unconditional)
		require.Equal(t, f.requireContent("source", "con").ContentDigest, f.requireContent("range", "con").ContentDigest)

		f.copySource("multipart")
		require.Equal(t, getDigest("con"), f.requireContent("multipart", "con").ContentDigest)
	})
}

// presetSHA256Body reports sum as its SHA-256.
type presetSHA256Body struct {
	hashedBody
	sum [sha256.Size]byte
}

func (b presetSHA256Body) GetSHA256() [sha256.Size]byte { return b.sum }

// imitatingBody has the SHA-256 of its bytes, and claims the MD5 in tag.
type imitatingBody struct {
	hashedBody
	tag object.ETag
}

func (b imitatingBody) GetDigests() ([md5.Size]byte, object.Checksum) {
	return b.tag.Digest, object.Checksum{}
}

// A version from before object.DigestVersion shows no difference, and clients verify the MD5 of an upload that repeats it.
func TestWriteOverAVersionWithoutADigestKeepsItsMD5(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for _, stepName := range []string{"nothing", "delete"} {
			first := f.requirePut(newPut("key", stepName, "", unconditional))
			stepsBetweenWrites[stepName](f)
			require.Equal(t, first.ETag, f.requirePut(newHashedPut("key", stepName, unconditional)).ETag)
		}
	})
}
