// Package admin inspects a running cluster, for the administration commands and the status page.
package admin

import (
	"fmt"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/cluster/clustermap"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node/config"
	"tenure/internal/node/role"
	"tenure/internal/storage/extent"
)

// ownerTimeout is how long a request to an owner is retried. It exceeds the 10 s of P5.
const ownerTimeout = 15 * time.Second

// Client is an administrator's access to a cluster.
type Client struct {
	role.Environment
	role.Follower
	Settings  *config.Config
	Placement *placement.Placement
	Data      *extent.Client
	// CheckBackend fails unless the witnesses or a metadata server confirm that the backend disks are current (R32).
	CheckBackend func() error
	// committedLayout is from the latest SetBackendDrain. Backend servers report it only once they have stored it.
	committedLayout *backendrpc.Layout
}

// ReadMap returns the latest published map.
func (c *Client) ReadMap() (*clustermap.Map, error) {
	current, err := c.Watcher.Refresh()
	if err != nil {
		return nil, fmt.Errorf("read the cluster map (is the cluster running? see 'tenure status'): %w", err)
	}
	return current, nil
}

// ReadConfirmedMap is ReadMap for a command that answers from the map alone, and so would not notice a rollback of the backend.
func (c *Client) ReadConfirmedMap() (*clustermap.Map, error) {
	if _, err := c.ReadMap(); err != nil {
		return nil, err
	}
	if err := c.CheckBackend(); err != nil {
		return nil, fmt.Errorf("confirm the cluster map (see 'tenure status'): %w", err)
	}
	return c.ReadMap()
}

// FindBucket returns the bucket with the given name, and the latest map.
func (c *Client) FindBucket(name string) (*clustermap.Bucket, *clustermap.Map, error) {
	current, err := c.ReadMap()
	if err == nil && current.FindBucketByName(name) == nil {
		current, err = c.ReadConfirmedMap()
	}
	if err != nil {
		return nil, nil, err
	}
	bucket := current.FindBucketByName(name)
	if bucket == nil {
		return nil, nil, fmt.Errorf("bucket %q does not exist", name)
	}
	return bucket, current, nil
}

func (c *Client) callOwner(shard clustermap.ShardID, request *metadatarpc.Request) (*metadatarpc.Reply, error) {
	reply, err := metadataclient.NewRouter(c.Endpoint, c.Watcher).Call(shard, request, c.Endpoint.Runtime.Now()+ownerTimeout)
	if err == nil {
		err = reply.Status.GetError()
	}
	if err != nil {
		return nil, fmt.Errorf("shard %d: %w", shard, err)
	}
	return reply, nil
}
