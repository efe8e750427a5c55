package owner_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
	"tenure/internal/tools/s3client"
)

// sendToEachDocument requires that every request succeeds, and that one does so in each maxProgressInterval.
// Their total duration depends on the machine: the owner's memory admits one document at a time, and parsing it takes CPU time.
func sendToEachDocument(t *testing.T, client *s3client.Client, documentCount, concurrency int, build func(key string) *s3client.Request) {
	const maxProgressInterval = 15 * time.Second
	results := make(chan error, documentCount)
	go func() {
		_ = sched.RunParallel(sched.NewSystem(), documentCount, concurrency, func(index int) error {
			request, response := build(fmt.Sprint(index)), s3client.Response{}
			request.Timeout = time.Duration(documentCount) * maxProgressInterval
			err := client.Do(t.Context(), request, &response)
			if err == nil && response.Status != http.StatusOK {
				err = response.GetError()
			}
			results <- err
			return err
		})
	}()
	for finishedCount := range documentCount {
		select {
		case err := <-results:
			require.NoError(t, err)
		case <-time.After(maxProgressInterval):
			t.Fatalf("no request finished for %v, after %d of %d", maxProgressInterval, finishedCount, documentCount)
		}
	}
}

func TestLargePatchedDocumentsStayWithinTheMemoryLimit(t *testing.T) {
	const documentCount, memberCount, limitBytes = 40, 120_000, 384 << 20
	if testing.Short() {
		t.Skip("the test stores 600 MB")
	}
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1, WrapCommand: func(node config.Node, command []string) []string {
		if node.Role != config.RoleMetadata {
			return command
		}
		return append([]string{"env", fmt.Sprint("GOMEMLIMIT=", limitBytes)}, command...)
	}})
	members := make([]string, memberCount)
	for index := range members {
		members[index] = fmt.Sprintf(`"version-%07d":"abcdefghijk"`, index)
	}
	client, document := cluster.NewClient("bucket"), []byte("{"+strings.Join(members, ",")+"}")
	sendToEachDocument(t, client, documentCount, 4, func(key string) *s3client.Request {
		return &s3client.Request{Method: http.MethodPut, Key: key, Body: document}
	})
	sendToEachDocument(t, client, documentCount, documentCount, func(key string) *s3client.Request {
		return s3client.NewPatch(key, []byte(`[{"op":"add","path":"/a","value":1}]`))
	})

	process, err := procfs.NewProc(cluster.GetProcesses(config.RoleMetadata)[0].GetPID())
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	t.Logf("the owner's peak resident memory is %d MiB", status.VmHWM>>20)
	require.Less(t, status.VmHWM, uint64(limitBytes))
	statistics, err := process.Stat()
	require.NoError(t, err)
	t.Logf("the owner's CPU time is %.1f s", statistics.CPUTime())
	require.Less(t, statistics.CPUTime(), s3client.GetDefaultOptions().Timeout.Seconds(), "one core must apply all patches within a client's timeout")
}
