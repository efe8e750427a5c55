package storage_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagetest"
)

// A drain ends once its server reports no volume. A disk that cannot delete one must not prevent that.
func TestServerReportsARemovedVolumeUntilItsDeletionEnds(t *testing.T) {
	for _, deletionErr := range []error{nil, errors.New("permission denied")} {
		extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
			volume, server := c.AddVolume(0, 1), c.Servers[0]
			c.Write(1 << 10)
			server.Hook = func(operation storagetest.Operation) error {
				if operation != storagetest.OperationMetadata {
					return nil
				}
				server.Process.Sleep(2 * time.Second)
				return deletionErr
			}
			c.RemoveVolume(volume)
			c.Sleep(time.Second)
			require.Equal(t, 1, server.GetStatus(false).ListedVolumeCount)
			c.Sleep(10 * time.Second)
			require.Zero(t, server.GetStatus(false).ListedVolumeCount)
			require.Equal(t, deletionErr != nil, server.MayHoldReplicas())
		})
	}
}
