package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func TestMinioClient(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"payload forms": testMinioPayloads, "conditions": testMinioConditions, "listing and removal": testMinioListing,
		"identical copies": testMinioIdenticalCopies,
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

// bazel-remote refreshes an entry with ComposeObject, which is a multipart copy, and never aborts the upload.
func testMinioIdenticalCopies(t *testing.T, f *fixture) {
	client := f.newMinioClient(false)
	mustSucceed(f.RunCommand("rule", "set", *f.bucket, "create-only"))(t)
	for _, size := range []int{1000, 2*partBytes + 1} {
		key, content, options := fmt.Sprint(size), generateContent(1, size), minio.PutObjectOptions{PartSize: partBytes}
		created := mustSucceed(client.PutObject(t.Context(), *f.bucket, key, bytes.NewReader(content), int64(size), options))(t)
		source := minio.CopySrcOptions{Bucket: *f.bucket, Object: key}
		destination := minio.CopyDestOptions{Bucket: *f.bucket, Object: key, ReplaceMetadata: true}
		require.Equal(t, created.ETag, mustSucceed(client.ComposeObject(t.Context(), destination, source))(t).ETag)
		require.Equal(t, created.ETag, mustSucceed(client.PutObject(t.Context(), *f.bucket, key, bytes.NewReader(content), int64(size), options))(t).ETag)
		destination.UserMetadata = map[string]string{"Content-Type": "application/octet-stream"}
		require.Equal(t, created.ETag, mustSucceed(client.CopyObject(t.Context(), destination, source))(t).ETag)
		require.Empty(t, mustSucceed(f.reader.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: f.bucket, Prefix: &key}))(t).Uploads)

		destination.UserMetadata = map[string]string{"a": "b"}
		_, err := client.ComposeObject(t.Context(), destination, source)
		require.Equal(t, "AccessDenied", minio.ToErrorResponse(err).Code)
		changed := slices.Concat(content[:size-1], []byte{content[size-1] + 1})
		_, err = client.PutObject(t.Context(), *f.bucket, key, bytes.NewReader(changed), int64(size), options)
		require.Equal(t, "AccessDenied", minio.ToErrorResponse(err).Code)
		f.requireContent(key, content)
	}
}
