package gateway_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
)

// replaceWithStaleETag returns an error if a replace succeeds with the ETag of stale, whose bytes "key" does not have.
func (f *fixture) replaceWithStaleETag(stale object.WriteResult) error {
	if _, err := f.PutObject(newPut("key", "third", "", ifMatch(stale))); err != nil {
		require.ErrorIs(f.t, err, object.ErrPreconditionFailed)
		return nil
	}
	return errors.New("a stale If-Match has replaced other bytes with the same MD5")
}

func TestCompletionRepeatsAnETagOfADeletedBucketOnlyWithIdenticalBytes(t *testing.T) {
	var violation error
	runFixture(t, func(f *fixture) {
		stale := f.uploadHashedPart("key", firstCollidingContent, ifAbsent)
		f.deleteKeyAndRecreateBucket(1)
		f.uploadHashedPart("key", secondCollidingContent, ifAbsent)
		violation = f.replaceWithStaleETag(stale)
	})
	knownissue.Check(t, 1752, violation)
}

// The body of newPut computes no SHA-256, so its version is like one from before object.DigestVersion.
func TestOtherBytesRepeatNoETagOfAVersionWithoutADigest(t *testing.T) {
	var violation error
	runFixture(t, func(f *fixture) {
		stale := f.requirePut(newPut("key", firstCollidingContent, "", ifAbsent))
		f.requirePut(newHashedPut("key", secondCollidingContent, unconditional))
		violation = f.replaceWithStaleETag(stale)
	})
	knownissue.Check(t, 1753, violation)
}
