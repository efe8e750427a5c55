package s3_test

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestGetObjectAttributes(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){"single part": testAttributesOfSinglePartObject, "multipart": testAttributesOfMultipartObject})
}

func (f *fixture) newAttributesInput() *s3.GetObjectAttributesInput {
	return &s3.GetObjectAttributesInput{Bucket: f.bucket, Key: new("key"), ObjectAttributes: types.ObjectAttributes("").Values()}
}

func testAttributesOfSinglePartObject(t *testing.T, f *fixture) {
	input, content := f.newAttributesInput(), []byte("content")
	require.Equal(t, "NoSuchKey", getCode(f.reader.GetObjectAttributes(t.Context(), input)))
	tag := f.requirePut("key", content, func(input *s3.PutObjectInput) { input.ChecksumAlgorithm = "SHA256" })
	output := mustSucceed(f.reader.GetObjectAttributes(t.Context(), input))(t)
	require.Equal(t, strings.Trim(tag, `"`), *output.ETag)
	require.Equal(t, &types.Checksum{ChecksumSHA256: new(formatSHA256(content)), ChecksumType: types.ChecksumTypeFullObject}, output.Checksum)
	require.Equal(t, types.StorageClassStandard, output.StorageClass)
	require.Equal(t, f.headObject("key").LastModified, output.LastModified)
	require.Nil(t, output.ObjectParts)

	input.ObjectAttributes = []types.ObjectAttributes{types.ObjectAttributesObjectSize}
	output = mustSucceed(f.reader.GetObjectAttributes(t.Context(), input))(t)
	require.EqualValues(t, len(content), *output.ObjectSize)
	require.Nil(t, output.ETag)
	require.Nil(t, output.Checksum)
	input.ObjectAttributes = []types.ObjectAttributes{"Unknown"}
	require.Equal(t, "InvalidArgument", getCode(f.reader.GetObjectAttributes(t.Context(), input)))
}

func testAttributesOfMultipartObject(t *testing.T, f *fixture) {
	contents := [][]byte{generateContent(1, partBytes), generateContent(2, 1000)}
	completed := mustSucceed(f.completeUpload(f.uploadParts(s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: "SHA256"}, contents...)))(t)
	input := f.newAttributesInput()
	input.MaxParts = aws.Int32(1)
	for index, content := range contents {
		output := mustSucceed(f.reader.GetObjectAttributes(t.Context(), input))(t)
		require.Equal(t, &types.Checksum{ChecksumSHA256: new(strings.TrimSuffix(*completed.ChecksumSHA256, "-2")), ChecksumType: types.ChecksumTypeComposite}, output.Checksum)
		page := output.ObjectParts
		require.Equal(t, []types.ObjectPart{{PartNumber: new(int32(index + 1)), Size: new(int64(len(content))), ChecksumSHA256: new(formatSHA256(content))}}, page.Parts)
		require.EqualValues(t, 2, *page.TotalPartsCount)
		require.Equal(t, index == 0, *page.IsTruncated)
		input.PartNumberMarker = page.NextPartNumberMarker
	}
	input.PartNumberMarker = new("9")
	require.Empty(t, mustSucceed(f.reader.GetObjectAttributes(t.Context(), input))(t).ObjectParts.Parts)
	input.PartNumberMarker = new("-1")
	require.Equal(t, "InvalidArgument", getCode(f.reader.GetObjectAttributes(t.Context(), input)))
}
