package s3_test

import (
	"bytes"
	"encoding/base64"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tenure/internal/object/checksum"
)

func TestCompleteVerifiesACRCThatItsPartsLack(t *testing.T) {
	f := newFixture(t, startCluster(t, nil))
	contents := [][]byte{generateContent(1, partBytes), generateContent(2, partBytes+1), generateContent(3, 1000)}
	f.requirePut("source", contents[1])
	// The first part has no checksum, the second is a copy, and the third has a checksum of another kind and replaces an earlier part.
	uploadParts := func(key *string) *s3.CompleteMultipartUploadInput {
		id := mustSucceed(f.writer.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: key}))(t).UploadId
		uploadPart := func(number int32, content []byte, algorithm types.ChecksumAlgorithm) types.CompletedPart {
			input := &s3.UploadPartInput{Bucket: f.bucket, Key: key, UploadId: id, PartNumber: &number, Body: bytes.NewReader(content), ChecksumAlgorithm: algorithm}
			return types.CompletedPart{PartNumber: &number, ETag: mustSucceed(f.writer.UploadPart(t.Context(), input, func(options *s3.Options) {
				options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
			}))(t).ETag}
		}
		uploadPart(3, []byte("replaced"), "")
		copied := mustSucceed(f.writer.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{Bucket: f.bucket, Key: key, UploadId: id, PartNumber: aws.Int32(2), CopySource: new(*f.bucket + "/source")}))(t)
		parts := []types.CompletedPart{uploadPart(1, contents[0], ""), {PartNumber: aws.Int32(2), ETag: copied.CopyPartResult.ETag}, uploadPart(3, contents[2], "SHA256")}
		return &s3.CompleteMultipartUploadInput{Bucket: f.bucket, Key: key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}
	}
	for index, algorithm := range []string{checksum.CRC32, checksum.CRC32C, checksum.CRC64NVME} {
		completion := uploadParts(&algorithm)
		field := []**string{&completion.ChecksumCRC32, &completion.ChecksumCRC32C, &completion.ChecksumCRC64NVME}[index]
		hasher, _ := checksum.New(algorithm)
		for _, content := range contents {
			*field = new(base64.StdEncoding.EncodeToString(hasher.Sum(nil)))
			require.Equal(t, "BadDigest", getCode(f.completeUpload(completion)), algorithm)
			hasher.Write(content)
		}
		f.requireAbsent(algorithm)
		*field = new(base64.StdEncoding.EncodeToString(hasher.Sum(nil)))
		mustSucceed(f.completeUpload(completion))(t)
		f.requireContent(algorithm, slices.Concat(contents...))
		head := f.headObject(algorithm)
		require.Equal(t, *field, []*string{head.ChecksumCRC32, head.ChecksumCRC32C, head.ChecksumCRC64NVME}[index])
		require.Equal(t, types.ChecksumTypeFullObject, head.ChecksumType)
	}
}
