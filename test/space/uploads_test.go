package space_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/sdktest"
)

func TestAbandonedUploadsCannotMakeACacheExceedItsSize(t *testing.T) {
	const partBytes, cacheBytes, uploadCount = 256 << 10, 4 << 20, 40
	t.Parallel()
	s := startStore(t, "")
	s.runCommand("bucket", "set", bucketName, "--yes", "--cache-size", "4MiB", "--cache-min-age", "1s")
	active, oldest := s.startUpload("active", partBytes), s.startUpload("oldest", partBytes)
	addActivePart := func() {
		_, err := s.client.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: active.Bucket, Key: active.Key, UploadId: active.UploadId, PartNumber: new(int32(2)), Body: bytes.NewReader(nil),
		})
		require.NoError(t, err, "the first upload stays while it receives parts")
	}
	for number := range uploadCount {
		s.startUpload(fmt.Sprint(number), partBytes)
		addActivePart()
		time.Sleep(64 * time.Millisecond) // This is the width of a slot, whose uploads are removed together.
	}
	var remainingBytes int64
	s.waitUntil("the cache is within its size, and its usage equals a listing", func() bool {
		addActivePart()
		listing, err := s.client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: active.Bucket})
		require.NoError(t, err)
		remainingBytes = int64(len(listing.Uploads)) * partBytes
		return remainingBytes <= cacheBytes && s.readUsage().UploadBytes == remainingBytes
	})
	require.Greater(t, remainingBytes, int64(cacheBytes/2))
	_, err := s.client.CompleteMultipartUpload(t.Context(), oldest)
	require.ErrorContains(t, err, "NoSuchUpload")
	completed, err := s.client.CompleteMultipartUpload(t.Context(), active)
	require.NoError(t, err)
	require.NoError(t, s.verifyObject("active", partBytes, *completed.ETag))
}

func TestIdleUploadStaysInACacheThatHasRoom(t *testing.T) {
	const partBytes = 256 << 10
	t.Parallel()
	s := startStore(t, "")
	s.runCommand("bucket", "set", bucketName, "--yes", "--cache-size", "4MiB", "--cache-min-age", "1s", "--expire-after", "1s")
	idle := s.startUpload("idle", partBytes)
	for range 2 { // The second round lasts for several scans of the uploads, after a cutoff has passed the part.
		etag, err := s.putObject("expiring", partBytes)
		require.NoError(t, err)
		// The object is counted for about a second, which a slow poll can miss.
		s.waitUntil("the object is counted or deleted", func() bool {
			return s.readUsage().Objects == 1 || sdktest.GetStatusCode(s.verifyObject("expiring", partBytes, etag)) == http.StatusNotFound
		})
		s.waitUntil("the object has expired", func() bool { return s.readUsage().Objects == 0 })
	}
	_, err := s.client.CompleteMultipartUpload(t.Context(), idle)
	require.NoError(t, err)
}
