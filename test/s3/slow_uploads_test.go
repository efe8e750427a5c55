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
	// A burst that would exceed maxBurstWait is refused from 0.6 s (docs/overload.md).
	const minRefusalTime = 600 * time.Millisecond
	type answer struct {
		index, status int
		receivedAt    time.Time
	}
	connections := make([]net.Conn, 1700)
	answers, startedAt := make(chan answer, len(connections)), time.Now()
	startUpload := func(index int) {
		size := smallBytes
		if index >= 1100 {
			size = 2 << 20
		}
		text := fmt.Sprintf("Content-Length: %d\r\n\r\n%s", size, strings.Repeat("a", sentBytes))
		connection := f.startRawPut(fmt.Sprint("slow-", index), "HTTP/1.1", text)
		connections[index] = connection
		go func() {
			received := answer{index: index}
			_, _ = fmt.Fscanf(connection, "HTTP/1.1 %d", &received.status) // The status stays 0 if the connection is closed.
			received.receivedAt = time.Now()
			answers <- received
		}()
	}
	for index := range connections {
		startUpload(index)
	}
	// It arrives behind the connections that are not yet accepted.
	requireBurstServed(t, startedAt, 1, func(int) string { return getCode(f.putObject("fast", generateContent(0, 8<<10))) })
	// On a crowded machine their burst lasts longer than maxBurstWait, and some uploads are refused. Those start again.
	for f.getRequestsInFlight() != fmt.Sprint(len(connections)) || len(answers) > 0 {
		require.Less(t, time.Since(startedAt), clustertest.ReadyTimeout)
		for time.Sleep(20 * time.Millisecond); len(answers) > 0; {
			refused := <-answers
			require.Equal(t, 503, refused.status, "index=%d", refused.index)
			require.Greater(t, refused.receivedAt.Sub(startedAt), minRefusalTime, "index=%d was refused before any burst can be", refused.index)
			require.Greater(t, time.Since(startedAt), maxBurstWait, "a burst below the documented wait was refused")
			startUpload(refused.index)
		}
	}
	for index, size := range []int{8 << 10, smallBytes, 2 << 20} {
		f.requirePut("fast", generateContent(index, size))
		f.requireContent("fast", generateContent(index, size))
	}
	mustSucceed(connections[0].Write([]byte(strings.Repeat("a", smallBytes-sentBytes))))(t)
	completed := <-answers
	for completed.index != 0 {
		completed = <-answers
	}
	require.Equal(t, 200, completed.status)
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
