package reports_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/admin"
	"tenure/internal/object"
)

func TestStatusAndMetricsNameTheLimitOfBuckets(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1}).start()
	const workerCount, maxCount = 50, controllerrpc.MaxBucketCount
	createBuckets := func(first, end int) {
		var group sync.WaitGroup
		for worker := range workerCount {
			group.Go(func() {
				for index := first + worker; index < end; index += workerCount {
					assert.NoError(t, f.GetAdminClient().ControllerClient.CreateBucket(object.Caller{}, fmt.Sprint("bucket-", index)))
				}
			})
		}
		group.Wait()
	}
	createBuckets(1, maxCount*9/10)
	f.requireValues("metadata", bounds{
		`tenure_limit_used{limit="buckets"}`: expectExactly(maxCount * 9 / 10), `tenure_limit_maximum{limit="buckets"}`: expectExactly(maxCount),
		`tenure_limit_used{limit="backend_servers"}`: expectExactly(3),
	})
	output, err := f.RunCommand("status")
	require.NoError(t, err)
	require.Regexp(t, `Warning +the cluster uses 90% of its limit of \d+ buckets`, output)

	createBuckets(maxCount*9/10, maxCount)
	require.Contains(t, f.waitForProblem(admin.KindLimitReached).FormatProblems(), "buckets")
	_, err = f.RunCommand("status", "--wait", "10s")
	require.NoError(t, err)
}
