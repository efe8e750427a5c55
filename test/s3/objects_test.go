package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestObjects(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"sizes and ranges": testSizesAndRanges, "metadata": testMetadata, "checksums": testChecksums, "conditions": testConditions,
		"payload hashes": testPayloadHashes, "copy": testCopy, "delete objects": testDeleteObjects, "presigned": testPresigned, "bucket": testBucket,
		"bucket with uploads": testBucketDeletionAbortsUploads, "lifecycle": testLifecycle, "lifecycle limits": testLifecycleLimits,
	})
}

func testSizesAndRanges(t *testing.T, f *fixture) {
	for _, size := range []int{0, 1, 8 << 10, 256<<10 + 1, 9<<20 + 3} {
		content, key := generateContent(size, size), fmt.Sprint(size)
		require.Equal(t, formatETag(content), f.requirePut(key, content))
		f.requireContent(key, content)
		require.EqualValues(t, size, *f.headObject(key).ContentLength)
		if size > 0 {
			input := &s3.GetObjectInput{Bucket: f.bucket, Key: &key, Range: new(fmt.Sprintf("bytes=%d-%d", size/3, size/2))}
			output := mustSucceed(f.reader.GetObject(t.Context(), input))(t)
			require.True(t, bytes.Equal(content[size/3:size/2+1], mustSucceed(io.ReadAll(output.Body))(t)))
		}
	}
}

func testMetadata(t *testing.T, f *fixture) {
	metadata := map[string]string{"mtime": "1700000000.5", "note": "two  spaces"}
	f.requirePut("key", nil, func(input *s3.PutObjectInput) {
		input.Metadata, input.ContentType, input.ContentEncoding, input.CacheControl = metadata, new("text/x-nix"), new("br"), new("max-age=5")
		input.StorageClass, input.ACL = types.StorageClassReducedRedundancy, types.ObjectCannedACLPrivate
	})
	head := f.headObject("key")
	require.Equal(t, metadata, head.Metadata)
	require.Equal(t, []string{"text/x-nix", "br", "max-age=5"}, []string{*head.ContentType, *head.ContentEncoding, *head.CacheControl})
	require.WithinDuration(t, time.Now(), *head.LastModified, time.Hour)
	require.Empty(t, mustSucceed(f.reader.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: new("key")}))(t).TagSet)
	require.Equal(t, "NotImplemented", getCode(f.putObject("secret", nil, func(input *s3.PutObjectInput) {
		input.ServerSideEncryption = types.ServerSideEncryptionAes256
	})))
	f.requireAbsent("secret")
}

func testChecksums(t *testing.T, f *fixture) {
	content := generateContent(1, 70_000)
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		f.requirePut("key", content, func(input *s3.PutObjectInput) { input.ChecksumAlgorithm = algorithm })
		output := mustSucceed(f.reader.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("key")}))(t)
		require.Equal(t, content, mustSucceed(io.ReadAll(output.Body))(t))
		validation, _ := s3.GetChecksumValidationMetadata(output.ResultMetadata)
		require.Equal(t, []string{string(algorithm)}, validation.AlgorithmsUsed)
	}
	for _, size := range []int{10, 3 << 20} {
		require.Equal(t, "BadDigest", getCode(f.putObject("corrupt", generateContent(2, size), func(input *s3.PutObjectInput) {
			input.ChecksumCRC32 = new("AAAAAA==")
		})))
		f.requireAbsent("corrupt")
	}
}

func testConditions(t *testing.T, f *fixture) {
	first, second := []byte("A"), []byte("B")
	original := f.requirePut("key", first, setIfAbsent)
	require.Equal(t, "PreconditionFailed", getCode(f.putObject("key", second, setIfAbsent)))
	current := f.requirePut("key", first, setIfMatch(f.requirePut("key", second, setIfMatch(original))))
	require.Regexp(t, `^"[0-9a-f]{32}-1"$`, current)
	require.Equal(t, "PreconditionFailed", getCode(f.putObject("key", second, setIfMatch(original))))
	require.Equal(t, "NotModified", getCode(f.reader.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("key"), IfNoneMatch: &current})))
	require.Equal(t, "PreconditionFailed", getCode(f.deleteObject("key", original)))
	require.Equal(t, "OK", getCode(f.deleteObject("key", current)))
	require.Equal(t, "OK", getCode(f.deleteObject("key", "")))
	f.requirePut("key", second, setIfAbsent)
}

func testCopy(t *testing.T, f *fixture) {
	const source = "source a+b%/é"
	encoded, content := url.QueryEscape(source), generateContent(1, 2<<20)
	tag := f.requirePut(source, content, func(input *s3.PutObjectInput) { input.Metadata = map[string]string{"color": "red"} })
	require.Equal(t, tag, *mustSucceed(f.copyObject(encoded, "copy", nil))(t).CopyObjectResult.ETag)
	f.requireContent("copy", content)
	require.Equal(t, "red", f.headObject("copy").Metadata["color"])
	for name, edit := range map[string]func(*s3.CopyObjectInput){
		"destination exists": func(input *s3.CopyObjectInput) { input.IfNoneMatch = new("*") },
		"destination tag":    func(input *s3.CopyObjectInput) { input.IfMatch = new("other") },
		"source tag":         func(input *s3.CopyObjectInput) { input.CopySourceIfMatch = new("other") },
		"source unchanged":   func(input *s3.CopyObjectInput) { input.CopySourceIfNoneMatch = &tag },
		"source modified":    func(input *s3.CopyObjectInput) { input.CopySourceIfUnmodifiedSince = new(time.Unix(1e9, 0)) },
	} {
		require.Equal(t, "PreconditionFailed", getCode(f.copyObject(encoded, "copy", edit)), name)
	}
	require.Equal(t, "NoSuchKey", getCode(f.copyObject("absent", "copy", nil)))
	require.Equal(t, "InvalidRequest", getCode(f.copyObject("copy", "copy", nil)))
	mustSucceed(f.copyObject("copy", "copy", func(input *s3.CopyObjectInput) {
		input.MetadataDirective, input.Metadata = types.MetadataDirectiveReplace, map[string]string{"color": "blue"}
	}))(t)
	require.Equal(t, "blue", f.headObject("copy").Metadata["color"])
	mustSucceed(f.deleteObject(source, ""))(t)
	f.requireContent("copy", content)
}

func testDeleteObjects(t *testing.T, f *fixture) {
	f.putKeys(998, func(index int) string { return fmt.Sprint("<&>", index) })
	objects := []types.ObjectIdentifier{{Key: new("absent"), ETag: new(formatETag(nil))}, {Key: new("kept"), ETag: new(formatETag(nil))}}
	f.requirePut("kept", []byte("content"))
	for index := range 998 {
		objects = append(objects, types.ObjectIdentifier{Key: new(fmt.Sprint("<&>", index)), ETag: []*string{nil, new(formatETag(nil))}[index%2]})
	}
	input := &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: objects}}
	for range 2 { // The second request repeats the first one's ID, and so its outcomes.
		output := mustSucceed(f.writer.DeleteObjects(t.Context(), input, setRequestID("batch")))(t)
		require.Len(t, output.Deleted, 998)
		require.Len(t, output.Errors, 2)
		require.Equal(t, []string{"NoSuchKey", "PreconditionFailed"}, []string{*output.Errors[0].Code, *output.Errors[1].Code})
		require.Equal(t, []string{"kept"}, f.listKeys(s3.ListObjectsV2Input{}))
	}
}

func testPresigned(t *testing.T, f *fixture) {
	presigner := s3.NewPresignClient(f.writer)
	put := mustSucceed(presigner.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("a b"), IfNoneMatch: new("*")}))(t)
	get := mustSucceed(presigner.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("a b")}))(t)
	sendRequest := func(method, target string, header http.Header, body []byte) string {
		request := mustSucceed(http.NewRequest(method, target, bytes.NewReader(body)))(t)
		request.Header = header
		response, err := f.writer.Options().HTTPClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return fmt.Sprintf("%d %.7s", response.StatusCode, mustSucceed(io.ReadAll(response.Body))(t))
	}
	require.Equal(t, "200 ", sendRequest(put.Method, put.URL, put.SignedHeader, []byte("content")))
	require.Contains(t, sendRequest(put.Method, put.URL, put.SignedHeader, []byte("other")), "412")
	require.Contains(t, sendRequest(put.Method, put.URL, http.Header{}, []byte("other")), "403")
	require.Equal(t, "200 content", sendRequest(get.Method, get.URL, get.SignedHeader, nil))
}

func testBucket(t *testing.T, f *fixture) {
	ctx := t.Context()
	require.Equal(t, "BucketAlreadyOwnedByYou", getCode(f.reader.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket})))
	require.Len(t, mustSucceed(f.reader.ListBuckets(ctx, &s3.ListBucketsInput{Prefix: f.bucket}))(t).Buckets, 1)
	require.Empty(t, mustSucceed(f.reader.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: f.bucket}))(t).LocationConstraint)
	require.Empty(t, mustSucceed(f.reader.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: f.bucket}))(t).Status)
	require.Equal(t, "ObjectLockConfigurationNotFoundError", getCode(f.reader.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: f.bucket})))
	f.requirePut("key", nil)
	require.Equal(t, "BucketNotEmpty", getCode(f.reader.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})))
	mustSucceed(f.deleteObject("key", ""))(t)
	mustSucceed(f.reader.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))(t)
	require.Equal(t, "NoSuchBucket", getCode(f.putObject("key", nil)))
	require.Equal(t, "NotFound", getCode(f.writer.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: f.bucket})))
}

func testBucketDeletionAbortsUploads(t *testing.T, f *fixture) {
	ctx := t.Context()
	completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("key")}, []byte("part"))
	mustSucceed(f.reader.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))(t)
	require.Equal(t, "NoSuchBucket", getCode(f.completeUpload(completion)))
	mustSucceed(f.reader.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket}))(t)
	require.Equal(t, "NoSuchUpload", getCode(f.completeUpload(completion)))
	require.Empty(t, mustSucceed(f.writer.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket}))(t).Uploads)
}

func (f *fixture) setLifecycleRules(rules ...types.LifecycleRule) {
	f.t.Helper()
	mustSucceed(f.writer.PutBucketLifecycleConfiguration(f.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	}))(f.t)
}

func testLifecycle(t *testing.T, f *fixture) {
	rule := types.LifecycleRule{
		ID: new("cache"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("cache/")},
		Expiration:                     &types.LifecycleExpiration{Days: new(int32(7))},
		AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))},
	}
	f.setLifecycleRules(rule)
	input := &s3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket}
	require.Equal(t, []types.LifecycleRule{rule}, mustSucceed(f.reader.GetBucketLifecycleConfiguration(t.Context(), input))(t).Rules)
	mustSucceed(f.writer.DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: f.bucket}))(t)
	require.Equal(t, "NoSuchLifecycleConfiguration", getCode(f.reader.GetBucketLifecycleConfiguration(t.Context(), input)))
}

func testLifecycleLimits(t *testing.T, f *fixture) {
	putRules := func(ruleCount, prefixBytes int) string {
		rule := types.LifecycleRule{
			Status: types.ExpirationStatusEnabled, Expiration: &types.LifecycleExpiration{Days: new(int32(7))},
			Filter: &types.LifecycleRuleFilter{Prefix: new(strings.Repeat("p", prefixBytes))},
		}
		return getCode(f.writer.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
			Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: slices.Repeat([]types.LifecycleRule{rule}, ruleCount)},
		}))
	}
	require.Equal(t, "OK", putRules(100, 1))
	require.Equal(t, "MalformedXML", putRules(101, 1))
	require.Equal(t, "InvalidRequest", putRules(5, 1000))
}
