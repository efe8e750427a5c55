package archiverestore

import (
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/object"
)

// writePredictor tells a dry run which writes the target's rules and quota would refuse.
type writePredictor struct {
	bucket *clustermap.Bucket
	mutex  sync.Mutex
	// freeBytes is what the quota has left after the writes so far.
	freeBytes int64
}

func newWritePredictor(client *admin.Client, bucketName string) (*writePredictor, error) {
	bucket, _, err := client.FindBucket(bucketName)
	if err != nil || bucket.Limits.QuotaBytes == 0 {
		return &writePredictor{bucket: bucket}, err
	}
	_, usedBytes, err := client.MeasureBucket(bucket.ID)
	return &writePredictor{bucket: bucket, freeBytes: bucket.Limits.QuotaBytes - usedBytes}, err
}

// predictRefusal returns the error of a conditional write of o, or nil. p is nil if the target does not exist.
func (p *writePredictor) predictRefusal(ctx context.Context, o *archivedObject) error {
	if p == nil {
		return nil
	}
	growthBytes := o.version.Size
	if o.current != nil {
		if slices.ContainsFunc(p.bucket.WriteRules, func(rule clustermap.WriteRule) bool { return rule.FindKind(o.name.Key).ForbidsOverwrites() }) {
			return object.ErrCreateOnly
		}
		growthBytes -= o.current.Size
	}
	if p.bucket.IsContentAddressed(o.name.Key) {
		if err := o.checkContentAddress(ctx); err != nil {
			return err
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bucket.Limits.QuotaBytes > 0 && growthBytes > max(0, p.freeBytes) {
		return object.ErrQuotaExceeded
	}
	p.freeBytes -= growthBytes
	return nil
}

// checkContentAddress reads the archived body unless a gateway has compared it with the key.
func (o *archivedObject) checkContentAddress(ctx context.Context) error {
	if o.version.ContentCheck == object.ContentMatches {
		return nil
	}
	body, err := o.openRange(ctx, 0, o.version.Size)
	digest := sha256.New()
	if err == nil {
		_, err = io.Copy(digest, body)
	}
	if err == nil && object.CheckContent(o.name.Key, [sha256.Size]byte(digest.Sum(nil))) != object.ContentMatches {
		return object.ErrContentMismatch
	}
	return err
}
