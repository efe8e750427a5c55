package space_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
	"tenure/internal/tools/s3client"
)

// BenchmarkReclaim deletes 90% of 4 GB from a cluster with the default settings,
// and logs the disk use for five minutes. It needs 10 GB of disk.
func BenchmarkReclaim(b *testing.B) {
	const objectCount, objectBytes, liveCopyBytes = 500_000, 8000, 2 * 400_000_000
	cluster := clustertest.Start(b, localcluster.Options{})
	client := cluster.NewClient(bucketName)
	require.NoError(b, client.EnsureBucket(b.Context()))
	sendRequests := func(method string, isSelected func(number int) bool) {
		require.NoError(b, sched.RunParallel(sched.NewSystem(), objectCount, 256, func(number int) error {
			if !isSelected(number) {
				return nil
			}
			request := &s3client.Request{Method: method, Key: fmt.Sprint(number), EndpointIndex: number}
			if method == http.MethodPut {
				request.Body = generateBody(request.Key, objectBytes)
			}
			var response s3client.Response
			if err := client.Do(b.Context(), request, &response); err != nil {
				return err
			}
			if response.Status >= 300 || method == http.MethodGet && !bytes.Equal(response.Body, generateBody(request.Key, objectBytes)) {
				return fmt.Errorf("%s key %q: status=%d with %d bytes", method, request.Key, response.Status, len(response.Body))
			}
			return nil
		}))
	}
	sendRequests(http.MethodPut, func(int) bool { return true })
	sendRequests(http.MethodDelete, func(number int) bool { return number%10 != 0 })
	var ratio float64
	for start := time.Now(); time.Since(start) < 5*time.Minute; time.Sleep(10 * time.Second) {
		storageBytes := getDiskBytes(cluster, config.RoleStorage)
		ratio = float64(storageBytes) / liveCopyBytes
		b.Logf("%3.0f s: storage %d MB (%.2f of the live copies), backend %d MB",
			time.Since(start).Seconds(), storageBytes/1e6, ratio, getDiskBytes(cluster, config.RoleBackend)/1e6)
	}
	sendRequests(http.MethodGet, func(number int) bool { return number%10 == 0 })
	b.ReportMetric(ratio, "stored/live")
}
