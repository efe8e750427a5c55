package clustertest

import (
	"context"
	"sync"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/node"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// NewClient returns a client with the administrator's credentials, and creates bucket unless it exists.
func (c *Cluster) NewClient(bucket string) *s3client.Client {
	c.t.Helper()
	options := s3client.GetDefaultOptions()
	options.Endpoints, options.Bucket = c.GetEndpoints(), bucket
	options.AccessKey, options.SecretKey = c.Config.S3.AccessKey, c.Config.S3.SecretKey
	client, err := s3client.New(options)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	require.NoError(c.t, client.EnsureBucket(c.t.Context()))
	return client
}

// GetAdminClient returns a client for the status, the locations of keys, and fsck.
func (c *Cluster) GetAdminClient() *admin.Client {
	c.t.Helper()
	c.connectOnce.Do(func() {
		client, closeClient, err := node.ConnectAdmin(context.Background(), c.Config)
		require.NoError(c.t, err)
		c.t.Cleanup(closeClient)
		c.adminClient = client
	})
	return c.adminClient
}

// ResetAdminClient makes GetAdminClient connect again. A client that has read a map never follows another history (R32).
func (c *Cluster) ResetAdminClient() { c.connectOnce = sync.Once{} }

// WaitForHealth returns the status once it lists no problem other than recent refusals and stalls.
func (c *Cluster) WaitForHealth() (status *admin.Status) {
	c.t.Helper()
	c.WaitForState("the cluster has no problem", func() (bool, any) {
		status = c.GetAdminClient().ReadStatus()
		hasLastingProblem := status.FindProblem(admin.KindConfigurationMismatch) != nil || status.FindProblem(admin.KindOwnerSlow) != nil
		return status.IsSettled() && !hasLastingProblem, status.Problems
	})
	return status
}

// WaitForMap returns the latest published map once it satisfies predicate.
func (c *Cluster) WaitForMap(predicate func(*clustermap.Map) bool) (current *clustermap.Map) {
	c.t.Helper()
	c.WaitForState("a published map satisfies the predicate", func() (bool, any) {
		var err error
		current, err = c.GetAdminClient().ReadMap()
		return err == nil && predicate(current), err
	})
	return current
}

// WaitForBalance waits until every running metadata server is a member, and those that are not dedicated serve equal shares of the shards.
func (c *Cluster) WaitForBalance() *clustermap.Map {
	c.t.Helper()
	return c.WaitForMap(func(current *clustermap.Map) bool {
		shardCounts, runningCount := map[string]int{}, 0
		for _, shard := range current.Shards {
			owner := current.FindMember(shard.Owner)
			if owner == nil || shard.Releasing || shard.Source.Kind != clustermap.SourceOpened {
				return false
			}
			shardCounts[owner.Name]++
		}
		for _, process := range c.GetProcesses(config.RoleMetadata) {
			if process.IsRunning() {
				runningCount++
			}
		}
		ownerCount := runningCount - clustermaptest.CountDedicated(current)
		for name, count := range shardCounts {
			if !c.FindProcess(name).IsRunning() || count > (len(current.Shards)+ownerCount-1)/max(ownerCount, 1) {
				return false
			}
		}
		return len(shardCounts) == min(ownerCount, len(current.Shards))
	})
}

// FindController returns the metadata server that the latest map names as the controller.
func (c *Cluster) FindController() *localcluster.Process {
	c.t.Helper()
	return c.findMember(func(current *clustermap.Map) clustermap.IncarnationID { return current.Controller })
}

// FindOwner returns the metadata server that the latest map names as the owner of key.
func (c *Cluster) FindOwner(bucket, key string) *localcluster.Process {
	c.t.Helper()
	return c.findMember(func(current *clustermap.Map) clustermap.IncarnationID {
		found := current.FindBucketByName(bucket)
		require.NotNil(c.t, found, "bucket %q does not exist", bucket)
		return current.Shards[current.GetShardID(found.ID, key)].Owner
	})
}

func (c *Cluster) findMember(selectIncarnation func(*clustermap.Map) clustermap.IncarnationID) *localcluster.Process {
	c.t.Helper()
	current := c.WaitForMap(func(current *clustermap.Map) bool { return current.FindMember(selectIncarnation(current)) != nil })
	return c.FindProcess(current.FindMember(selectIncarnation(current)).Name)
}
