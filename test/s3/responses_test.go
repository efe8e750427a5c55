package s3_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestResponsesHaveTheFieldsOfAWS(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){"expiration": testExpirationHeaders, "checksum types": testChecksumTypes, "lifecycle": testLifecycleRoundTrip})
}

func testExpirationHeaders(t *testing.T, f *fixture) {
	short, long, disabled := newExpirationRule("logs/"), newExpirationRule(""), newExpirationRule("")
	short.ID, short.AbortIncompleteMultipartUpload = new("old logs"), &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: aws.Int32(2)}
	long.ID, long.Expiration.Days, disabled.Status = new("all"), aws.Int32(1<<31-1), types.ExpirationStatusDisabled
	require.Nil(t, mustSucceed(f.putObject("logs/a", nil))(t).Expiration)
	mustSucceed(f.writer.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{disabled, long, short}},
	}))(t)
	requireExpiration := func(key string, actual *string) {
		head := mustSucceed(f.writer.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: &key}))(t)
		expected := fmt.Sprintf(`expiry-date="%s", rule-id="old%%20logs"`, head.LastModified.Add(24*time.Hour).Format(http.TimeFormat))
		require.Equal(t, []string{expected, expected}, []string{aws.ToString(head.Expiration), aws.ToString(actual)})
	}
	requireExpiration("logs/a", mustSucceed(f.putObject("logs/a", nil))(t).Expiration)
	requireExpiration("logs/b", mustSucceed(f.copyObject("logs/a", "logs/b", nil))(t).Expiration)
	completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("logs/c")}, []byte("part"))
	listed := mustSucceed(f.writer.ListParts(t.Context(), &s3.ListPartsInput{Bucket: f.bucket, Key: completion.Key, UploadId: completion.UploadId}))(t)
	require.Equal(t, "old logs", aws.ToString(listed.AbortRuleId))
	require.WithinDuration(t, time.Now().Add(48*time.Hour), *listed.AbortDate, time.Hour)
	requireExpiration("logs/c", mustSucceed(f.completeUpload(completion))(t).Expiration)
	require.Equal(t, `expiry-date="Fri, 31 Dec 9999 23:59:59 GMT", rule-id="all"`, *mustSucceed(f.putObject("other", nil))(t).Expiration)
}

func testChecksumTypes(t *testing.T, f *fixture) {
	contents := [][]byte{generateContent(1, partBytes), []byte("last")}
	for _, test := range []struct {
		algorithm    types.ChecksumAlgorithm
		checksumType types.ChecksumType
		partCount    int
		hasChecksum  bool
	}{{"CRC32", "COMPOSITE", 2, true}, {"CRC32", "FULL_OBJECT", 1, true}, {"CRC32", "FULL_OBJECT", 2, false}} {
		completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: test.algorithm, ChecksumType: test.checksumType}, contents[:test.partCount]...)
		uploads := mustSucceed(f.reader.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: f.bucket}))(t)
		require.Equal(t, []any{test.algorithm, test.checksumType, completion.UploadId}, []any{uploads.Uploads[0].ChecksumAlgorithm, uploads.Uploads[0].ChecksumType, uploads.NextUploadIdMarker})
		mustSucceed(f.completeUpload(completion))(t)
		listed := mustSucceed(f.reader.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket}))(t).Contents[0]
		require.Equal(t, []any{[]types.ChecksumAlgorithm{test.algorithm}, test.checksumType}, []any{listed.ChecksumAlgorithm, listed.ChecksumType})
		part := mustSucceed(f.reader.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: new("key"), PartNumber: aws.Int32(1), ChecksumMode: types.ChecksumModeEnabled}))(t)
		require.Equal(t, test.checksumType, part.ChecksumType)
		if require.Equal(t, test.hasChecksum, part.ChecksumCRC32 != nil); test.hasChecksum {
			require.Equal(t, completion.MultipartUpload.Parts[0].ChecksumCRC32, part.ChecksumCRC32)
		}
	}
}

func testLifecycleRoundTrip(t *testing.T, f *fixture) {
	rules := []types.LifecycleRule{newExpirationRule(""), newExpirationRule("a\r<é"), newExpirationRule(""), newExpirationRule(""), newExpirationRule(""), newExpirationRule("")}
	rules[2].Filter.Prefix = nil
	rules[3].Filter, rules[3].Prefix = nil, new("legacy/") //nolint:staticcheck // s3cmd still sends the deprecated form.
	rules[4].Filter, rules[4].Prefix = nil, new("")        //nolint:staticcheck // As above.
	rules[5].Expiration = &types.LifecycleExpiration{ExpiredObjectDeleteMarker: new(false)}
	rules[5].AbortIncompleteMultipartUpload = &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: aws.Int32(1)}
	for index, id := range []string{"rule-1", strings.Repeat("é", 255), " a ", "b", "c"} {
		rules[index+1].ID = &id
	}
	mustSucceed(f.writer.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	}))(t)
	rules[0].ID = new("rule-2")
	require.Equal(t, rules, mustSucceed(f.reader.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket}))(t).Rules)
}
