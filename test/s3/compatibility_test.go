package s3_test

import (
	"bytes"
	"encoding/base64"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestCompatibility(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"the server computes the checksums of parts": testComputedPartChecksums,
		"the transition size is echoed":              testTransitionSize,
		"rules beyond the limit are refused": func(t *testing.T, f *fixture) {
			rules := slices.Repeat([]types.LifecycleRule{newExpirationRule(strings.Repeat("p", 1000))}, 5)
			_, err := f.writer.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
				Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
			})
			require.Equal(t, "InvalidRequest", getCode(0, err))
			require.ErrorContains(t, err, "4096")
		},
		"a bucket has an ACL": func(t *testing.T, f *fixture) {
			grants := mustSucceed(f.reader.GetBucketAcl(t.Context(), &s3.GetBucketAclInput{Bucket: f.bucket}))(t).Grants
			require.Len(t, grants, 1)
			require.Equal(t, types.TypeCanonicalUser, grants[0].Grantee.Type)
			require.Equal(t, "NoSuchBucket", getCode(f.reader.GetBucketAcl(t.Context(), &s3.GetBucketAclInput{Bucket: new("absent")})))
		},
	})
}

func newExpirationRule(prefix string) types.LifecycleRule {
	return types.LifecycleRule{Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: &prefix}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(1)}}
}

func testTransitionSize(t *testing.T, f *fixture) {
	for requested, expected := range map[types.TransitionDefaultMinimumObjectSize]string{"": "all_storage_classes_128K", "varies_by_storage_class": "varies_by_storage_class"} {
		written := mustSucceed(f.writer.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
			Bucket: f.bucket, TransitionDefaultMinimumObjectSize: requested,
			LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{newExpirationRule("a")}},
		}))(t)
		read := mustSucceed(f.reader.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket}))(t)
		require.EqualValues(t, expected, written.TransitionDefaultMinimumObjectSize)
		require.EqualValues(t, expected, read.TransitionDefaultMinimumObjectSize)
	}
}

func testComputedPartChecksums(t *testing.T, f *fixture) {
	content, key := generateContent(1, partBytes+10), new("key")
	digest := crc32.NewIEEE()
	digest.Write(content)
	expected := base64.StdEncoding.EncodeToString(digest.Sum(nil))
	uploadID := mustSucceed(f.writer.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: "full_object",
	}))(t).UploadId
	completed := &types.CompletedMultipartUpload{}
	for index, part := range [][]byte{content[:partBytes], content[partBytes:]} {
		input := &s3.UploadPartInput{Bucket: f.bucket, Key: key, UploadId: uploadID, PartNumber: aws.Int32(int32(index + 1)), Body: bytes.NewReader(part)}
		output := mustSucceed(f.writer.UploadPart(t.Context(), input, func(options *s3.Options) {
			options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		}))(t)
		require.NotNil(t, output.ChecksumCRC32)
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: input.PartNumber, ETag: output.ETag})
	}
	require.Equal(t, "InvalidRequest", getCode(f.writer.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: f.bucket, Key: key, UploadId: uploadID, PartNumber: aws.Int32(1), Body: bytes.NewReader(content[:1]), ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
	})))
	output := mustSucceed(f.completeUpload(&s3.CompleteMultipartUploadInput{Bucket: f.bucket, Key: key, UploadId: uploadID, MultipartUpload: completed, ChecksumCRC32: &expected}))(t)
	require.Equal(t, "http://"+f.GetEndpoints()[0]+"/"+*f.bucket+"/key", *output.Location)
	require.Equal(t, expected, *f.headObject("key").ChecksumCRC32)
	f.requireContent("key", content)
}
