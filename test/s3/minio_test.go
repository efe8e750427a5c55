package s3_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func TestMinioClient(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"payload forms": testMinioPayloads, "conditions": testMinioConditions, "listing and removal": testMinioListing,
	})
}

func (f *fixture) newMinioClient(hasTrailers bool) *minio.Client {
	return mustSucceed(minio.New(f.GetEndpoints()[0], &minio.Options{
		Creds: credentials.NewStaticV4(f.Config.S3.AccessKey, f.Config.S3.SecretKey, ""), TrailingHeaders: hasTrailers, Transport: &http.Transport{},
	}))(f.t)
}

func testMinioPayloads(t *testing.T, f *fixture) {
	client := f.newMinioClient(true)
	for name, options := range map[string]minio.PutObjectOptions{
		"default":          {},
		"Content-MD5":      {SendContentMd5: true},
		"signed trailer":   {Checksum: minio.ChecksumCRC32C},
		"full-object":      {Checksum: minio.ChecksumCRC64NVME},
		"unsigned trailer": {Checksum: minio.ChecksumSHA256, DisableContentSha256: true},
	} {
		for _, size := range []int{0, 100_000, partBytes + 1} {
			content := generateContent(len(name), size)
			options.PartSize = partBytes
			_, err := client.PutObject(t.Context(), *f.bucket, name, bytes.NewReader(content), int64(size), options)
			require.NoError(t, err, "%s, %d bytes", name, size)
			f.requireContent(name, content)
			object := mustSucceed(client.GetObject(t.Context(), *f.bucket, name, minio.GetObjectOptions{}))(t)
			require.True(t, bytes.Equal(content, mustSucceed(io.ReadAll(object))(t)))
			require.Empty(t, mustSucceed(object.Stat())(t).Metadata.Get("Content-Encoding"))
		}
	}
}

func testMinioConditions(t *testing.T, f *fixture) {
	client := f.newMinioClient(false)
	// An unknown length selects a multipart upload.
	for key, size := range map[string]int64{"single": 1000, "multipart": partBytes + 1, "streamed": -1} {
		putObject := func(seed int, options minio.PutObjectOptions) (minio.UploadInfo, error) {
			options.PartSize = partBytes
			return client.PutObject(t.Context(), *f.bucket, key, bytes.NewReader(generateContent(seed, int(max(size, 1000)))), size, options)
		}
		var ifAbsent, ifMatch minio.PutObjectOptions
		ifAbsent.SetMatchETagExcept("*")
		ifMatch.SetMatchETag(mustSucceed(putObject(1, ifAbsent))(t).ETag)
		mustSucceed(putObject(2, ifMatch))(t)
		for _, options := range []minio.PutObjectOptions{ifAbsent, ifMatch} {
			_, err := putObject(3, options)
			require.Equal(t, "PreconditionFailed", minio.ToErrorResponse(err).Code, key)
		}
		f.requireContent(key, generateContent(2, int(max(size, 1000))))
	}
}

func testMinioListing(t *testing.T, f *fixture) {
	client, expected := f.newMinioClient(false), f.putTree()
	mustSucceed(client.CopyObject(t.Context(), minio.CopyDestOptions{Bucket: *f.bucket, Object: "ü +"}, minio.CopySrcOptions{Bucket: *f.bucket, Object: "é"}))(t)
	for _, options := range []minio.ListObjectsOptions{{}, {UseV1: true}, {WithVersions: true}} {
		var keys []string
		options.Recursive, options.MaxKeys = true, 3
		for entry := range client.ListObjects(t.Context(), *f.bucket, options) {
			require.NoError(t, entry.Err)
			keys = append(keys, entry.Key)
		}
		require.Equal(t, append(expected, "ü +"), keys)
	}
	entries := client.ListObjects(t.Context(), *f.bucket, minio.ListObjectsOptions{Recursive: true, WithVersions: true})
	for failure := range client.RemoveObjects(t.Context(), *f.bucket, entries, minio.RemoveObjectsOptions{}) {
		require.NoError(t, failure.Err)
	}
	require.NoError(t, client.RemoveBucket(t.Context(), *f.bucket))
	require.False(t, mustSucceed(client.BucketExists(t.Context(), *f.bucket))(t))
}
