package s3_test

import (
	"crypto/md5"
	"fmt"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestMultipart(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"checksums": testMultipartChecksums, "validation": testMultipartValidation, "copy": testMultipartCopy,
		"listings": testMultipartListings, "conditions": testMultipartConditions, "chained ETags": testMultipartChainedETags,
	})
}

func testMultipartChecksums(t *testing.T, f *fixture) {
	first, second := generateContent(1, partBytes), generateContent(2, 1000)
	firstMD5, secondMD5 := md5.Sum(first), md5.Sum(second)
	for _, start := range []s3.CreateMultipartUploadInput{
		{},
		{ChecksumAlgorithm: "CRC32", ChecksumType: types.ChecksumTypeFullObject},
		{ChecksumAlgorithm: "CRC64NVME", ChecksumType: types.ChecksumTypeFullObject},
		{ChecksumAlgorithm: "SHA256", ChecksumType: types.ChecksumTypeComposite},
	} {
		start.Key, start.ContentType = new("key"), new("a/b")
		completion := f.uploadParts(start, first, second)
		completion.MpuObjectSize = aws.Int64(partBytes + 1000)
		output := mustSucceed(f.completeUpload(completion))(t)
		require.Equal(t, fmt.Sprintf(`"%x-2"`, md5.Sum(append(firstMD5[:], secondMD5[:]...))), *output.ETag)
		f.requireContent("key", slices.Concat(first, second))
		head := f.headObject("key")
		require.Equal(t, []any{"a/b", start.ChecksumType, output.ChecksumSHA256}, []any{*head.ContentType, head.ChecksumType, head.ChecksumSHA256})
	}
}

func testMultipartValidation(t *testing.T, f *fixture) {
	start := s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: "CRC32", ChecksumType: types.ChecksumTypeFullObject}
	completion := f.uploadParts(start, []byte("first"), []byte("second"))
	require.Equal(t, "EntityTooSmall", getCode(f.completeUpload(completion)))
	completion.MultipartUpload.Parts = completion.MultipartUpload.Parts[1:]
	incorrect := *completion
	incorrect.ChecksumCRC32 = new("AAAAAQ==")
	require.Equal(t, "BadDigest", getCode(f.completeUpload(&incorrect)))
	incorrect.ChecksumCRC32, incorrect.MultipartUpload = nil, &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: new("other")}}}
	require.Equal(t, "InvalidPart", getCode(f.completeUpload(&incorrect)))
	f.requireAbsent("key")
	mustSucceed(f.writer.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: start.Key, UploadId: completion.UploadId}))(t)
	require.Equal(t, "NoSuchUpload", getCode(f.completeUpload(completion)))
}

func testMultipartCopy(t *testing.T, f *fixture) {
	content := generateContent(1, partBytes+100)
	tag := f.requirePut("source", content)
	completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("key")})
	input := &s3.UploadPartCopyInput{Bucket: f.bucket, Key: completion.Key, UploadId: completion.UploadId, CopySource: new(*f.bucket + "/source"), CopySourceIfMatch: &tag}
	for index, sourceRange := range []*string{nil, new("bytes=10-19")} {
		input.PartNumber, input.CopySourceRange = aws.Int32(int32(index+1)), sourceRange
		result := mustSucceed(f.writer.UploadPartCopy(t.Context(), input))(t).CopyPartResult
		completion.MultipartUpload.Parts = append(completion.MultipartUpload.Parts, types.CompletedPart{PartNumber: input.PartNumber, ETag: result.ETag})
	}
	input.CopySourceRange = new("bytes=0-99999999")
	require.Equal(t, "InvalidArgument", getCode(f.writer.UploadPartCopy(t.Context(), input)))
	mustSucceed(f.completeUpload(completion))(t)
	f.requireContent("key", slices.Concat(content, content[10:20]))
}

func testMultipartListings(t *testing.T, f *fixture) {
	var expected, listed []string
	var completion *s3.CompleteMultipartUploadInput
	for _, key := range []string{"a", "a", "a", "b/c"} {
		completion = f.uploadParts(s3.CreateMultipartUploadInput{Key: &key}, []byte("1"), []byte("22"), []byte("333"))
		expected = append(expected, key+" "+*completion.UploadId)
	}
	for paginator := s3.NewListMultipartUploadsPaginator(f.reader, &s3.ListMultipartUploadsInput{Bucket: f.bucket, MaxUploads: aws.Int32(2)}); paginator.HasMorePages(); {
		for _, upload := range mustSucceed(paginator.NextPage(t.Context()))(t).Uploads {
			listed = append(listed, *upload.Key+" "+*upload.UploadId)
		}
	}
	require.ElementsMatch(t, expected, listed)
	require.Empty(t, f.listKeys(s3.ListObjectsV2Input{}))
	var sizes []int64
	input := &s3.ListPartsInput{Bucket: f.bucket, Key: completion.Key, UploadId: completion.UploadId, MaxParts: aws.Int32(2)}
	for paginator := s3.NewListPartsPaginator(f.reader, input); paginator.HasMorePages(); {
		for _, part := range mustSucceed(paginator.NextPage(t.Context()))(t).Parts {
			sizes = append(sizes, *part.Size)
		}
	}
	require.Equal(t, []int64{1, 2, 3}, sizes)
}

func testMultipartConditions(t *testing.T, f *fixture) {
	content := generateContent(1, partBytes)
	completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("key")}, content, content[:1])
	completion.IfMatch = new(formatETag(nil))
	require.Equal(t, "NoSuchKey", getCode(f.completeUpload(completion)))
	tag := f.requirePut("key", []byte("written since the upload began"))
	require.Equal(t, "PreconditionFailed", getCode(f.completeUpload(completion)))
	completion.IfMatch, completion.IfNoneMatch = nil, new("*")
	require.Equal(t, "PreconditionFailed", getCode(f.completeUpload(completion)))
	completion.IfMatch, completion.IfNoneMatch = &tag, nil
	first := mustSucceed(f.completeUpload(completion, setRequestID("completion")))(t)
	f.requireContent("key", append(content, content[0]))
	require.Equal(t, *first.ETag, *mustSucceed(f.completeUpload(completion, setRequestID("completion")))(t).ETag)

	// A client that sends no request ID also gets the first result, while that version is current.
	completion = f.uploadParts(s3.CreateMultipartUploadInput{Key: new("other")}, content[:10])
	first = mustSucceed(f.completeUpload(completion))(t)
	require.Equal(t, *first.ETag, *mustSucceed(f.completeUpload(completion))(t).ETag)
}

func testMultipartChainedETags(t *testing.T, f *fixture) {
	first, second := generateContent(1, partBytes), generateContent(2, 1000)
	start := s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: "SHA256"}
	initial := mustSucceed(f.completeUpload(f.uploadParts(start, first, second)))(t)
	tags := []string{*initial.ETag}
	requireNewTag := func(tag string) {
		require.Regexp(t, `^"[0-9a-f]{32}-2"$`, tag)
		require.NotContains(t, tags, tag)
		tags = append(tags, tag)
		head := f.headObject("key")
		require.Equal(t, []string{tag, *initial.ChecksumSHA256}, []string{*head.ETag, *head.ChecksumSHA256})
	}
	for range 2 {
		completion := f.uploadParts(start, first, second)
		completion.IfMatch = &tags[len(tags)-1]
		requireNewTag(*mustSucceed(f.completeUpload(completion))(t).ETag)
	}
	requireNewTag(*mustSucceed(f.copyObject("key", "key", func(input *s3.CopyObjectInput) {
		input.MetadataDirective, input.IfMatch = types.MetadataDirectiveReplace, &tags[len(tags)-1]
	}))(t).CopyObjectResult.ETag)
	require.Equal(t, "PreconditionFailed", getCode(f.putObject("key", nil, setIfMatch(tags[0]))))
	require.Equal(t, formatETag(nil), f.requirePut("key", nil, setIfMatch(tags[len(tags)-1])))
}
