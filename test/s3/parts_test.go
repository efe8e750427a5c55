package s3_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	managertypes "github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager/types"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

func TestReadByPartNumber(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"multipart": testPartsOfMultipartObject, "single part": testPartsOfSinglePartObject, "numbering": testPartNumbering,
		"refusals": testPartRefusals, "transfer manager": testTransferManager,
	})
}

// partResponse is what a read by part number returns besides the content.
type partResponse struct {
	status       int
	contentRange string
	partCount    int32
	sha256       string
}

func formatSHA256(content []byte) string {
	digest := sha256.Sum256(content)
	return base64.StdEncoding.EncodeToString(digest[:])
}

// requirePart checks GetObject and HeadObject of one part. The SDK verifies any checksum that GetObject returns.
func (f *fixture) requirePart(key string, number int32, expectedContent []byte, expected partResponse) {
	f.t.Helper()
	get := mustSucceed(f.reader.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key, PartNumber: &number, ChecksumMode: types.ChecksumModeEnabled}))(f.t)
	defer get.Body.Close()
	require.True(f.t, bytes.Equal(expectedContent, mustSucceed(io.ReadAll(get.Body))(f.t)), "part %d of key %q has other content", number, key)
	status := awsmiddleware.GetRawResponse(get.ResultMetadata).(*smithyhttp.Response).StatusCode
	require.Equal(f.t, expected, partResponse{status, aws.ToString(get.ContentRange), aws.ToInt32(get.PartsCount), aws.ToString(get.ChecksumSHA256)})

	head := mustSucceed(f.reader.HeadObject(f.t.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: &key, PartNumber: &number, ChecksumMode: types.ChecksumModeEnabled}))(f.t)
	status = awsmiddleware.GetRawResponse(head.ResultMetadata).(*smithyhttp.Response).StatusCode
	require.Equal(f.t, expected, partResponse{status, aws.ToString(head.ContentRange), aws.ToInt32(head.PartsCount), aws.ToString(head.ChecksumSHA256)})
	require.EqualValues(f.t, len(expectedContent), *head.ContentLength)
	require.Equal(f.t, *f.headObject(key).ETag, *head.ETag)
}

func (f *fixture) getPartCode(key string, number int32, byteRange *string) string {
	return getCode(f.reader.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key, PartNumber: &number, Range: byteRange}))
}

func testPartsOfMultipartObject(t *testing.T, f *fixture) {
	contents := [][]byte{generateContent(1, partBytes+7), generateContent(2, partBytes), generateContent(3, 1000)}
	size := len(slices.Concat(contents...))
	for _, algorithm := range []types.ChecksumAlgorithm{"", "CRC64NVME", "SHA256"} {
		mustSucceed(f.completeUpload(f.uploadParts(s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: algorithm}, contents...)))(t)
		// A copy onto itself keeps the parts.
		mustSucceed(f.refreshObject("key"))(t)
		offset := 0
		for index, content := range contents {
			expected := partResponse{status: http.StatusPartialContent, contentRange: fmt.Sprintf("bytes %d-%d/%d", offset, offset+len(content)-1, size), partCount: 3}
			if algorithm == "SHA256" {
				expected.sha256 = formatSHA256(content)
			}
			f.requirePart("key", int32(index+1), content, expected)
			offset += len(content)
		}
		require.Equal(t, "InvalidPartNumber", f.getPartCode("key", 4, nil))
		require.Nil(t, f.headObject("key").PartsCount)
	}

	mustSucceed(f.copyObject("key", "copy", nil))(t)
	whole := slices.Concat(contents...)
	f.requirePart("copy", 1, whole, partResponse{http.StatusPartialContent, fmt.Sprintf("bytes 0-%d/%d", size-1, size), 0, formatSHA256(whole)})
}

func testPartsOfSinglePartObject(t *testing.T, f *fixture) {
	content := []byte("0123456789")
	mustSucceed(f.completeUpload(f.uploadParts(s3.CreateMultipartUploadInput{Key: new("key")}, content)))(t)
	f.requirePart("key", 1, content, partResponse{http.StatusPartialContent, "bytes 0-9/10", 1, ""})
	f.requirePut("key", content, func(input *s3.PutObjectInput) { input.ChecksumAlgorithm = "SHA256" })
	f.requirePart("key", 1, content, partResponse{http.StatusPartialContent, "bytes 0-9/10", 0, formatSHA256(content)})
	require.Equal(t, "InvalidPartNumber", f.getPartCode("key", 2, nil))
	f.requirePut("key", nil)
	f.requirePart("key", 1, nil, partResponse{status: http.StatusOK})
}

// testPartNumbering completes an upload with its parts 2 and 4, of which the last is empty.
func testPartNumbering(t *testing.T, f *fixture) {
	content := generateContent(1, partBytes)
	start := s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: "CRC64NVME"}
	completion := f.uploadParts(start, []byte("unlisted"), content, []byte("unlisted"), nil)
	uploaded := completion.MultipartUpload.Parts
	completion.MultipartUpload.Parts = []types.CompletedPart{uploaded[1], uploaded[3]}
	mustSucceed(f.completeUpload(completion))(t)
	f.requirePart("key", 1, content, partResponse{http.StatusPartialContent, fmt.Sprintf("bytes 0-%d/%d", partBytes-1, partBytes), 2, ""})
	f.requirePart("key", 2, nil, partResponse{status: http.StatusOK, partCount: 2})
	require.Equal(t, "InvalidPartNumber", f.getPartCode("key", 4, nil))
}

func testPartRefusals(t *testing.T, f *fixture) {
	require.Equal(t, "NoSuchKey", f.getPartCode("key", 1, nil))
	mustSucceed(f.completeUpload(f.uploadParts(s3.CreateMultipartUploadInput{Key: new("key")}, []byte("content"))))(t)
	require.Equal(t, "InvalidRequest", f.getPartCode("key", 1, new("bytes=0-1")))
	require.Equal(t, "InvalidArgument", f.getPartCode("key", 0, nil))
	require.Equal(t, "InvalidArgument", f.getPartCode("key", 10001, nil))
	input := &s3.HeadObjectInput{Bucket: f.bucket, Key: new("key"), PartNumber: aws.Int32(2)}
	require.Equal(t, "RequestedRangeNotSatisfiable", getCode(f.reader.HeadObject(t.Context(), input)))
	input.PartNumber, input.IfMatch = aws.Int32(1), new(formatETag(nil))
	require.Equal(t, "PreconditionFailed", getCode(f.reader.HeadObject(t.Context(), input)))
}

func testTransferManager(t *testing.T, f *fixture) {
	manager := transfermanager.New(f.reader, func(options *transfermanager.Options) {
		options.PartSizeBytes, options.MultipartUploadThreshold, options.GetObjectType = partBytes, partBytes, managertypes.GetObjectParts
	})
	for size, partCount := range map[int]int32{1000: 0, 2*partBytes + 1000: 3} {
		content := generateContent(1, size)
		mustSucceed(manager.UploadObject(t.Context(), &transfermanager.UploadObjectInput{Bucket: f.bucket, Key: new("key"), Body: bytes.NewReader(content)}))(t)
		head := mustSucceed(f.reader.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: new("key"), PartNumber: aws.Int32(1)}))(t)
		require.Equal(t, partCount, aws.ToInt32(head.PartsCount))

		destination := managertypes.NewWriteAtBuffer(nil)
		mustSucceed(manager.DownloadObject(t.Context(), &transfermanager.DownloadObjectInput{Bucket: f.bucket, Key: new("key"), WriterAt: destination}))(t)
		require.True(t, bytes.Equal(content, destination.Bytes()), "DownloadObject of %d bytes returned other content", size)
		stream := mustSucceed(manager.GetObject(t.Context(), &transfermanager.GetObjectInput{Bucket: f.bucket, Key: new("key")}))(t)
		require.True(t, bytes.Equal(content, mustSucceed(io.ReadAll(stream.Body))(t)), "GetObject of %d bytes returned other content", size)
	}
}
