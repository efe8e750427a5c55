package s3_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

func TestDecisions(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"self-copy": testSelfCopyKeepsConcurrentReplace, "upload condition": testListedUploadKeepsItsCondition,
		"replace ETag": testReplaceGetsItsMD5, "recreated bucket": testRetryOutlastsItsBucket, "parts with one ID": testPartsShareARequestID,
		"deleted writer": testWriterOutlastsItsAccessKey,
	})
}

func testSelfCopyKeepsConcurrentReplace(t *testing.T, f *fixture) {
	for round := range 8 {
		tag := f.requirePut("key", generateContent(round, 2<<20))
		results := runConcurrently(2, func(index int) string {
			if index == 0 {
				return getCode(f.copyObject("key", "key", func(input *s3.CopyObjectInput) { input.ChecksumAlgorithm = types.ChecksumAlgorithmSha256 }))
			}
			time.Sleep(time.Duration(round) * time.Millisecond)
			return getCode(f.putObject("key", []byte("replaced"), setIfMatch(tag)))
		})
		require.Equal(t, map[string]int{"OK": 2}, results)
		f.requireContent("key", []byte("replaced"))
	}
}

func testListedUploadKeepsItsCondition(t *testing.T, f *fixture) {
	setCondition := s3.WithAPIOptions(smithyhttp.SetHeaderValue("If-None-Match", "*"))
	mustSucceed(f.writer.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")}, setCondition))(t)
	upload := mustSucceed(f.reader.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: f.bucket}))(t).Uploads[0]
	part := mustSucceed(f.uploadPart(upload.UploadId, 1, []byte("loser")))(t)
	f.requirePut("key", []byte("winner"), setIfAbsent)
	require.Equal(t, "PreconditionFailed", getCode(f.completeUpload(&s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	})))
	f.requireContent("key", []byte("winner"))
}

func (f *fixture) uploadPart(uploadID *string, number int32, content []byte, edits ...func(*s3.Options)) (*s3.UploadPartOutput, error) {
	input := &s3.UploadPartInput{Bucket: f.bucket, Key: new("key"), UploadId: uploadID, PartNumber: &number, Body: bytes.NewReader(content)}
	return f.writer.UploadPart(f.t.Context(), input, edits...)
}

func testReplaceGetsItsMD5(t *testing.T, f *fixture) {
	first := f.requirePut("key", []byte("v=1"))
	second := f.requirePut("key", []byte("v=2"), setIfMatch(first))
	require.Equal(t, formatETag([]byte("v=2")), second)
	require.Regexp(t, `-1"$`, f.requirePut("key", []byte("v=1"), setIfMatch(second)))
	require.Equal(t, "PreconditionFailed", getCode(f.putObject("key", []byte("v=3"), setIfMatch(first))))
}

func testRetryOutlastsItsBucket(t *testing.T, f *fixture) {
	deleteKey := func() string {
		return getCode(f.writer.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")}, setRequestID("delete")))
	}
	f.requirePut("key", []byte("old"))
	require.Equal(t, "OK", deleteKey())
	mustSucceed(f.writer.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: f.bucket}))(t)
	require.Equal(t, "OK", deleteKey())
	mustSucceed(f.writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: f.bucket}))(t)
	f.requirePut("key", []byte("new"), setIfAbsent)
	require.Equal(t, "OK", deleteKey())
	f.requireContent("key", []byte("new"))
}

func testPartsShareARequestID(t *testing.T, f *fixture) {
	for range 2 {
		uploadID := mustSucceed(f.writer.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")}))(t).UploadId
		for number := range int32(2) {
			mustSucceed(f.uploadPart(uploadID, number+1, generateContent(int(number), 10), setRequestID("shared")))(t)
		}
		require.Equal(t, "IdempotencyParameterMismatch", getCode(f.uploadPart(uploadID, 1, []byte("other"), setRequestID("shared"))))
		require.Len(t, mustSucceed(f.reader.ListParts(t.Context(), &s3.ListPartsInput{Bucket: f.bucket, Key: new("key"), UploadId: uploadID}))(t).Parts, 2)
	}
}

func testWriterOutlastsItsAccessKey(t *testing.T, f *fixture) {
	runner, _ := f.createAccessKey("--write", *f.bucket)
	runner.requirePut("key", []byte("poisoned"))
	accessKeyID := *f.bucket
	mustSucceed(f.RunCommand("key", "delete", accessKeyID))(t)
	require.Regexp(t, `Writer +`+accessKeyID+"\n", mustSucceed(f.RunCommand("locate", *f.bucket, "key"))(t))
}
