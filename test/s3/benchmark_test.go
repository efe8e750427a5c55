package s3_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// timeOperation times the function that prepare returns for each iteration.
func timeOperation(b *testing.B, name string, prepare func(iteration int) func()) {
	b.Run(name, func(b *testing.B) {
		for iteration := 0; b.Loop(); iteration++ {
			b.StopTimer()
			operation := prepare(iteration)
			b.StartTimer()
			operation()
		}
	})
}

// BenchmarkOperations times each operation from one SDK client, on small and large inputs. Run it with -benchtime 5x.
func BenchmarkOperations(b *testing.B) {
	f := newFixture(b, startCluster(b, nil))
	f.WaitForBalance()
	timeRepeated := func(name string, operation func()) { timeOperation(b, name, func(int) func() { return operation }) }
	for _, size := range []int{8 << 10, 32 << 20} {
		content, key := generateContent(1, size), fmt.Sprint(size)
		suffix := fmt.Sprintf("/bytes=%d", size)
		f.requirePut(key, content)
		timeRepeated("PutObject"+suffix, func() { f.requirePut(key, content) })
		timeRepeated("GetObject"+suffix, func() { f.requireContent(key, content) })
		timeRepeated("HeadObject"+suffix, func() { f.headObject(key) })
		timeRepeated("CopyObject"+suffix, func() { mustSucceed(f.copyObject(key, "copy", nil))(b) })
		timeRepeated("CopyOntoItself"+suffix, func() { mustSucceed(f.refreshObject(key))(b) })
		timeOperation(b, "DeleteObject"+suffix, func(int) func() {
			f.requirePut("deleted", content)
			return func() { mustSucceed(f.deleteObject("deleted", ""))(b) }
		})
		timeOperation(b, "CompleteMultipartUpload"+suffix, func(int) func() {
			completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: new("multipart")}, slices.Collect(slices.Chunk(content, partBytes))...)
			return func() { mustSucceed(f.completeUpload(completion))(b) }
		})
	}
	for _, count := range []int{1, 1000} {
		suffix, prefix := fmt.Sprintf("/keys=%d", count), fmt.Sprintf("tree-%d/", count)
		formatKey := func(index int) string { return fmt.Sprintf("%s%d/leaf", prefix, index) }
		f.putKeys(count, formatKey)
		timeRepeated("ListObjectsV2"+suffix, func() { f.listKeys(s3.ListObjectsV2Input{Prefix: &prefix}) })
		timeRepeated("ListCommonPrefixes"+suffix, func() { f.listKeys(s3.ListObjectsV2Input{Prefix: &prefix, Delimiter: new("/")}) })
		timeOperation(b, "DeleteObjects"+suffix, func(int) func() {
			f.putKeys(count, formatKey)
			input := &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{}}
			for index := range count {
				input.Delete.Objects = append(input.Delete.Objects, types.ObjectIdentifier{Key: new(formatKey(index))})
			}
			return func() { mustSucceed(f.writer.DeleteObjects(b.Context(), input))(b) }
		})
		completion := f.uploadParts(s3.CreateMultipartUploadInput{Key: &prefix}, make([][]byte, count)...)
		timeRepeated(fmt.Sprintf("ListParts/parts=%d", count), func() {
			mustSucceed(f.reader.ListParts(b.Context(), &s3.ListPartsInput{Bucket: f.bucket, Key: completion.Key, UploadId: completion.UploadId}))(b)
		})
	}
	timeOperation(b, "CreateAndDeleteBucket", func(iteration int) func() {
		name := new(fmt.Sprintf("empty-%d", iteration))
		return func() {
			mustSucceed(f.writer.CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: name}))(b)
			mustSucceed(f.writer.DeleteBucket(b.Context(), &s3.DeleteBucketInput{Bucket: name}))(b)
		}
	})
}
