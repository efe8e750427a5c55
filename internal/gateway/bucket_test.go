package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway"
	"tenure/internal/object"
)

// creationCounter counts the CreateBucket requests that reach the controller.
type creationCounter struct {
	gateway.BucketAdministrator
	callCount int
	fixture   *fixture
}

func (c *creationCounter) OpenPlaceholder(name string) error {
	c.fixture.editDraft(func(draft *clustermap.Draft) { draft.OpenPlaceholder(name, true) })
	return nil
}

func (c *creationCounter) CreateBucket(object.Caller, string) error {
	c.callCount++
	return nil
}

func TestRefusedCreateBucketIsReplayedWithoutTheController(t *testing.T) {
	runFixture(t, func(f *fixture) {
		refused, accepted := object.Caller{IdempotencyKey: "refused"}, object.Caller{IdempotencyKey: "accepted"}
		require.ErrorIs(t, f.CreateBucket(refused, bucketName), object.ErrBucketExists)
		f.publishMap(func(next *clustermap.Map) { next.Buckets = nil })
		require.ErrorIs(t, f.CreateBucket(refused, bucketName), object.ErrBucketExists, "a retry must not create a deleted bucket")
		require.Zero(t, f.buckets.callCount)

		require.NoError(t, f.CreateBucket(accepted, bucketName))
		f.publishMap(func(next *clustermap.Map) { next.Buckets = []clustermap.Bucket{{ID: 2, Name: bucketName}} })
		require.NoError(t, f.CreateBucket(accepted, bucketName), "a retry must not be refused for its own bucket")
		require.Equal(t, 2, f.buckets.callCount)
	})
}
