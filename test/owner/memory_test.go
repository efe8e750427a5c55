package owner_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
	"tenure/internal/tools/s3client"
)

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
	sendToEachDocument := func(concurrency int, build func(key string) *s3client.Request) {
		require.NoError(t, sched.RunParallel(sched.NewSystem(), documentCount, concurrency, func(index int) error {
			var response s3client.Response
			if err := client.Do(t.Context(), build(fmt.Sprint(index)), &response); err != nil || response.Status == http.StatusOK {
				return err
			}
			return response.GetError()
		}))
	}
	sendToEachDocument(4, func(key string) *s3client.Request {
		return &s3client.Request{Method: http.MethodPut, Key: key, Body: document}
	})
	sendToEachDocument(documentCount, func(key string) *s3client.Request {
		return s3client.NewPatch(key, []byte(`[{"op":"add","path":"/a","value":1}]`))
	})

	process, err := procfs.NewProc(cluster.GetProcesses(config.RoleMetadata)[0].GetPID())
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	t.Logf("the owner's peak resident memory is %d MiB", status.VmHWM>>20)
	require.Less(t, status.VmHWM, uint64(limitBytes))
}
