package s3_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

func TestSlowUploadsDoNotStarveFastOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, nil), func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	// The declared sizes exceed the budgets of small bodies and of large ones.
	const sentBytes, smallBytes = 48 << 10, 256 << 10
	var connections []net.Conn
	startedAt := time.Now()
	for index := range 1700 {
		size := smallBytes
		if index >= 1100 {
			size = 2 << 20
		}
		text := fmt.Sprintf("Content-Length: %d\r\n\r\n%s", size, strings.Repeat("a", sentBytes))
		connections = append(connections, f.startRawPut(fmt.Sprint("slow-", index), "HTTP/1.1", text))
	}
	// It arrives behind the connections that are not yet accepted.
	requireBurstServed(t, startedAt, 1, func(int) string { return getCode(f.putObject("fast", generateContent(0, 8<<10))) })
	f.waitForRequestsInFlight(len(connections))
	for index, size := range []int{8 << 10, smallBytes, 2 << 20} {
		f.requirePut("fast", generateContent(index, size))
		f.requireContent("fast", generateContent(index, size))
	}
	mustSucceed(connections[0].Write([]byte(strings.Repeat("a", smallBytes-sentBytes))))(t)
	require.Equal(t, 200, readRawStatus(t, connections[0]))
	f.requireContent("slow-0", []byte(strings.Repeat("a", smallBytes)))
}

func TestMemoryLimitLowersTheBudgets(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WrapCommand: func(_ config.Node, command []string) []string {
		return append([]string{"env", "GOMEMLIMIT=512MiB"}, command...)
	}})
	require.Contains(t, cluster.GetProcesses(config.RoleGateway)[0].ReadLogTail(100), `"budget_bytes":201326592`)
	f := newFixture(t, cluster)
	f.requirePut("key", generateContent(1, 20<<20))
	f.requireContent("key", generateContent(1, 20<<20))
}
