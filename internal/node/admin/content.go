package admin

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// blobConcurrency is the number of blobs of one shard that CheckBlobs reads at a time.
const blobConcurrency = 16

// BlobReport is the result of CheckBlobs.
type BlobReport struct {
	// BlobCount counts all objects in the scope, and ReadCount those that no gateway had checked.
	BlobCount, ReadCount int64
	// WrongKeys is sorted.
	WrongKeys []string
}

// CheckBlobs finds the objects under prefix whose keys do not end with their SHA-256, and in Bazel's cache only blobs.
// It covers each version that exists throughout the call.
func (c *Client) CheckBlobs(bucketName, prefix string) (report BlobReport, err error) {
	bucket, current, err := c.FindBucket(bucketName)
	if err != nil {
		return report, err
	}
	var mutex sync.Mutex
	err = sched.RunParallel(c.Endpoint.Runtime, len(current.Shards), shardConcurrency, func(shard int) error {
		partial, err := c.checkShardBlobs(clustermap.ShardID(shard), bucket, prefix)
		mutex.Lock()
		defer mutex.Unlock()
		report = BlobReport{report.BlobCount + partial.BlobCount, report.ReadCount + partial.ReadCount, append(report.WrongKeys, partial.WrongKeys...)}
		return err
	})
	slices.Sort(report.WrongKeys)
	return report, err
}

func (c *Client) checkShardBlobs(shard clustermap.ShardID, bucket *clustermap.Bucket, prefix string) (report BlobReport, err error) {
	for page := (&metadatarpc.Page{Truncated: true}); page.Truncated; {
		reply, err := c.callOwner(shard, &metadatarpc.Request{Shards: []clustermap.ShardID{shard}, Scan: &metadatarpc.Scan{Cursor: page.Cursor, Limit: scanPageSize}})
		if err != nil {
			return report, err
		}
		page = reply.Page
		blobs := slices.DeleteFunc(page.Entries, func(entry metadatarpc.Entry) bool {
			isOtherBazelKey := bucket.IsBazelCache(entry.Key) && !bucket.IsContentAddressed(entry.Key)
			return entry.Bucket != bucket.ID || entry.UploadID != "" || !strings.HasPrefix(entry.Key, prefix) || isOtherBazelKey
		})
		report.BlobCount += int64(len(blobs))
		blobs = slices.DeleteFunc(blobs, func(entry metadatarpc.Entry) bool { return entry.Object.ContentCheck == object.ContentMatches })
		report.ReadCount += int64(len(blobs))
		isWrong := make([]bool, len(blobs))
		err = sched.RunParallel(c.Endpoint.Runtime, len(blobs), blobConcurrency, func(index int) (err error) {
			isWrong[index], err = c.isWrongBlob(shard, &blobs[index])
			return err
		})
		for index := range blobs {
			if isWrong[index] {
				report.WrongKeys = append(report.WrongKeys, blobs[index].Key)
			}
		}
		if err != nil {
			return report, err
		}
	}
	return report, nil
}

// isWrongBlob looks the key up again if its bytes cannot be read, since they may have been deleted or relocated after the scan.
func (c *Client) isWrongBlob(shard clustermap.ShardID, blob *metadatarpc.Entry) (bool, error) {
	if !object.IsContentAddress(blob.Key) {
		return true, nil
	}
	digest, err := c.computeSHA256(&blob.Object)
	if err != nil {
		var reply *metadatarpc.Reply
		var current object.Object
		reply, err = c.callOwner(shard, &metadatarpc.Request{Bucket: blob.Bucket, Key: blob.Key, Lookup: &metadatarpc.Lookup{}})
		if errors.Is(err, object.ErrNoSuchKey) {
			return false, nil
		} else if err == nil {
			err = current.UnmarshalStored(reply.Object)
		}
		if err == nil {
			digest, err = c.computeSHA256(&current)
		}
	}
	if err != nil {
		return false, fmt.Errorf("read key=%q (see 'tenure fsck'): %w", blob.Key, err)
	}
	return object.CheckContent(blob.Key, digest) != object.ContentMatches, nil
}

func (c *Client) computeSHA256(version *object.Object) (digest [sha256.Size]byte, err error) {
	hash := sha256.New()
	if version.Size > 0 {
		reader, err := c.Data.Open(version.Pieces, 0, version.Size)
		if err != nil {
			return digest, err
		}
		defer reader.Close()
		if _, err := io.Copy(hash, reader); err != nil {
			return digest, err
		}
	}
	return [sha256.Size]byte(hash.Sum(nil)), nil
}
