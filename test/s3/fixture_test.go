// Package s3_test runs aws-sdk-go-v2 and minio-go against real clusters.
package s3_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/node/config"
)

const partBytes = 5 << 20

// fixture is one bucket. Writes go through one gateway and reads through the other.
type fixture struct {
	*clustertest.Cluster
	t              testing.TB
	bucket         *string
	writer, reader *s3.Client
}

func startCluster(t testing.TB, configure func(*config.Config)) *clustertest.Cluster {
	return clustertest.Start(t, localcluster.Options{Configure: configure})
}

func newFixture(t testing.TB, cluster *clustertest.Cluster, edits ...func(*s3.Options)) *fixture {
	f := &fixture{Cluster: cluster, t: t, bucket: new(fmt.Sprintf("bucket-%x", md5.Sum([]byte(t.Name()))))}
	f.writer, f.reader = sdktest.NewClient(cluster, 0, edits...), sdktest.NewClient(cluster, 1, edits...)
	mustSucceed(f.writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: f.bucket}))(t)
	return f
}

// runScenarios gives each scenario its own bucket in one cluster.
func runScenarios(t *testing.T, scenarios map[string]func(*testing.T, *fixture)) {
	t.Parallel()
	cluster := startCluster(t, nil)
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(t, newFixture(t, cluster))
		})
	}
}

// mustSucceed takes the results of a call, and returns a function that fails the test on an error.
func mustSucceed[Output any](output Output, err error) func(testing.TB) Output {
	return func(t testing.TB) Output {
		t.Helper()
		require.NoError(t, err)
		return output
	}
}

// getCode returns the S3 error code of a call, or "OK".
func getCode[Output any](_ Output, err error) string {
	if failure, ok := errors.AsType[smithy.APIError](err); ok {
		return failure.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return "OK"
}

func generateContent(seed, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(content)
	return content
}

func formatETag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }

// runConcurrently starts count calls at once, and returns how often each result occurred.
func runConcurrently(count int, call func(index int) string) map[string]int {
	var group sync.WaitGroup
	results, counts := make([]string, count), map[string]int{}
	for index := range count {
		group.Go(func() { results[index] = call(index) })
	}
	group.Wait()
	for _, result := range results {
		counts[result]++
	}
	return counts
}

func (f *fixture) selectClient(index int) *s3.Client {
	return []*s3.Client{f.writer, f.reader}[index%2]
}

type putEdit = func(*s3.PutObjectInput)

func setIfAbsent(input *s3.PutObjectInput) { input.IfNoneMatch = new("*") }

func setIfMatch(tag string) putEdit { return func(input *s3.PutObjectInput) { input.IfMatch = &tag } }

func (f *fixture) putThrough(client *s3.Client, key string, content []byte, edits ...putEdit) (*s3.PutObjectOutput, error) {
	input := &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: bytes.NewReader(content)}
	for _, edit := range edits {
		edit(input)
	}
	return client.PutObject(f.t.Context(), input)
}

func (f *fixture) putObject(key string, content []byte, edits ...putEdit) (*s3.PutObjectOutput, error) {
	return f.putThrough(f.writer, key, content, edits...)
}

func (f *fixture) requirePut(key string, content []byte, edits ...putEdit) (tag string) {
	f.t.Helper()
	return *mustSucceed(f.putObject(key, content, edits...))(f.t).ETag
}

func (f *fixture) putKeys(count int, formatKey func(index int) string) {
	var nextIndex atomic.Int64
	require.Equal(f.t, map[string]int{"OK": 8}, runConcurrently(8, func(int) string {
		for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
			if code := getCode(f.putObject(formatKey(index), nil)); code != "OK" {
				return code
			}
		}
		return "OK"
	}))
}

// readObject has the SDK verify the stored checksum.
func (f *fixture) readObject(key string) ([]byte, error) {
	output, err := f.reader.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key})
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

func (f *fixture) requireContent(key string, expected []byte) {
	f.t.Helper()
	require.True(f.t, bytes.Equal(expected, mustSucceed(f.readObject(key))(f.t)), "key %q has other content", key)
}

func (f *fixture) requireAbsent(key string) {
	f.t.Helper()
	require.Equal(f.t, "NoSuchKey", getCode(f.readObject(key)))
}

func (f *fixture) headObject(key string) *s3.HeadObjectOutput {
	f.t.Helper()
	return mustSucceed(f.reader.HeadObject(f.t.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: &key, ChecksumMode: types.ChecksumModeEnabled}))(f.t)
}

// deleteObject is unconditional if ifMatch is empty.
func (f *fixture) deleteObject(key, ifMatch string) (*s3.DeleteObjectOutput, error) {
	input := &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key}
	if ifMatch != "" {
		input.IfMatch = &ifMatch
	}
	return f.writer.DeleteObject(f.t.Context(), input)
}

func (f *fixture) copyObject(source, key string, edit func(*s3.CopyObjectInput)) (*s3.CopyObjectOutput, error) {
	input := &s3.CopyObjectInput{Bucket: f.bucket, Key: &key, CopySource: new(*f.bucket + "/" + source)}
	if edit != nil {
		edit(input)
	}
	return f.writer.CopyObject(f.t.Context(), input)
}

func (f *fixture) refreshObject(key string) (*s3.CopyObjectOutput, error) {
	return f.copyObject(key, key, func(input *s3.CopyObjectInput) { input.MetadataDirective = types.MetadataDirectiveReplace })
}

// uploadParts starts an upload, stores its parts, and returns the request that completes it.
func (f *fixture) uploadParts(start s3.CreateMultipartUploadInput, contents ...[]byte) *s3.CompleteMultipartUploadInput {
	f.t.Helper()
	start.Bucket = f.bucket
	uploadID := mustSucceed(f.writer.CreateMultipartUpload(f.t.Context(), &start))(f.t).UploadId
	completed := &types.CompletedMultipartUpload{}
	for index, content := range contents {
		number := aws.Int32(int32(index + 1))
		part := mustSucceed(f.selectClient(index).UploadPart(f.t.Context(), &s3.UploadPartInput{
			Bucket: f.bucket, Key: start.Key, UploadId: uploadID, PartNumber: number, Body: bytes.NewReader(content), ChecksumAlgorithm: start.ChecksumAlgorithm,
		}))(f.t)
		completed.Parts = append(completed.Parts, types.CompletedPart{
			PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32, ChecksumCRC64NVME: part.ChecksumCRC64NVME, ChecksumSHA256: part.ChecksumSHA256,
		})
	}
	return &s3.CompleteMultipartUploadInput{Bucket: f.bucket, Key: start.Key, UploadId: uploadID, MultipartUpload: completed}
}

func (f *fixture) completeUpload(input *s3.CompleteMultipartUploadInput, edits ...func(*s3.Options)) (*s3.CompleteMultipartUploadOutput, error) {
	return f.writer.CompleteMultipartUpload(f.t.Context(), input, edits...)
}
