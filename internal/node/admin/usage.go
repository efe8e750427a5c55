package admin

import (
	"cmp"
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/metadata/collector"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

const (
	// usageTimeout limits the wait for the counts of shards that are being moved.
	usageTimeout      = 10 * time.Second
	usageCallTimeout  = time.Second
	usagePollInterval = 100 * time.Millisecond
	// maxListedObjectCount is the number of objects that MeasureBucket lists.
	maxListedObjectCount = 10_000
)

// ReadUsage returns the usage of every bucket. It is incomplete if some shard stays uncounted for usageTimeout.
func (c *Client) ReadUsage() (*collector.Usage, error) {
	runtime := c.Endpoint.Runtime
	for deadline := runtime.Now() + usageTimeout; ; runtime.Sleep(usagePollInterval) {
		current, err := c.ReadMap()
		if err != nil {
			return nil, err
		}
		usage, err := collector.ReadUsage(c.Endpoint, c.Watcher, usageCallTimeout)
		switch isLate := runtime.Now() >= deadline; {
		case err == nil && len(usage.Buckets) == len(current.Buckets) && (usage.IsComplete || isLate):
			return usage, nil
		case isLate && err == nil:
			return nil, fmt.Errorf("the controller has not counted the buckets within %v; see 'tenure status'", usageTimeout)
		case isLate:
			return nil, fmt.Errorf("read the usage from the controller (see 'tenure status'): %w", err)
		}
	}
}

// MeasureBucket returns the number and the total size of a bucket's objects. It lists them if there are few, because the
// counts of ReadUsage are a second old, and so could call a bucket empty that is not.
func (c *Client) MeasureBucket(id clustermap.BucketID) (objectCount, byteCount int64, err error) {
	request := metadatarpc.Request{Bucket: id, List: &metadatarpc.List{Administrative: true}}
	lister := metadataclient.NewRouter(c.Endpoint, c.Watcher).NewLister(request, metadataclient.DefaultSkipLimit)
	for objectCount < maxListedObjectCount {
		round, err := lister.ReadRound(maxListedObjectCount/10, c.Endpoint.Runtime.Now()+ownerTimeout)
		if round == nil {
			return 0, 0, fmt.Errorf("count the objects of the bucket: %w", cmp.Or[error](err, object.ErrUnavailable))
		}
		for _, entry := range round.Entries {
			objectCount, byteCount = objectCount+1, byteCount+entry.Size
		}
		if round.IsLast {
			return objectCount, byteCount, nil
		}
	}
	usage, err := c.ReadUsage()
	if err != nil {
		return 0, 0, err
	}
	for _, bucket := range usage.Buckets {
		if bucket.ID == id {
			objectCount, byteCount = max(objectCount, bucket.ObjectCount), max(byteCount, bucket.ObjectBytes)
		}
	}
	return objectCount, byteCount, nil
}
