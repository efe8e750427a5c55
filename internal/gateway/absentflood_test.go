package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/gateway"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
	"tenure/internal/platform/sched"
)

// busyController refuses each placeholder after a second, and counts its concurrent calls.
type busyController struct {
	gateway.BucketAdministrator
	runtime                 sched.Runtime
	callCount, maxCallCount int
}

func (c *busyController) OpenPlaceholder(string) error {
	c.callCount++
	c.maxCallCount = max(c.maxCallCount, c.callCount)
	c.runtime.Sleep(time.Second)
	c.callCount--
	return object.ErrUnavailable
}

// The gateway's own map shows that the controller will refuse each call.
func TestWritesToAbsentBucketsMakeFewConcurrentCallsToTheController(t *testing.T) {
	const writeCount = 1000
	var violation error
	runFixture(t, func(f *fixture) {
		f.editDraft(func(draft *clustermap.Draft) {
			for index := range controllerrpc.MaxPlaceholderCount {
				require.True(t, draft.OpenPlaceholder(fmt.Sprint("earlier-", index), true))
			}
		})
		controller := &busyController{runtime: f.process}
		dependencies := gateway.Dependencies{Endpoint: f.process.GetEndpoint(), Watcher: f.watcher, Data: f.data, Buckets: controller}
		store := gateway.New(dependencies, gateway.GetDefaultOptions())
		require.NoError(t, sched.RunParallel(f.process, writeCount, writeCount, func(index int) error {
			f.process.Sleep(time.Duration(index) * time.Millisecond)
			put := newPut("key", "A", fmt.Sprint(index), unconditional)
			put.Bucket = fmt.Sprint("absent-", index)
			require.Error(t, getError(store.PutObject(put)))
			return nil
		}))
		if controller.maxCallCount > writeCount/4 {
			violation = fmt.Errorf("%d writes of one access key made %d concurrent calls to the controller", writeCount, controller.maxCallCount)
		}
	})
	knownissue.Check(t, 1380, violation)
}
