package space_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/config"
)

func TestFullQuotaHoldsThroughRestartsOfMetadataServers(t *testing.T) {
	const objectBytes, objectCount = 64 << 10, 32
	t.Parallel()
	s := startStore(t, "")
	client := s.cluster.NewClient(bucketName)
	for number := range objectCount {
		require.Equal(t, http.StatusOK, s.sendRequest(client, newCreate(fmt.Sprint(number), objectBytes)).Status)
	}
	s.waitUntil("the usage is reported", func() bool { return s.readUsage().Bytes == objectCount*objectBytes })
	s.runCommand("bucket", "set", bucketName, "--quota", "1MiB")
	servers := s.cluster.GetProcesses(config.RoleMetadata)
	for round, restarted := range [][]*localcluster.Process{servers, servers[:1], servers[1:2], servers[2:]} {
		for _, server := range restarted {
			server.Kill()
		}
		for _, server := range restarted {
			require.NoError(t, server.Start())
		}
		for number := range 200 {
			status := s.sendRequest(client, newCreate(fmt.Sprint(round, "-", number), 1024)).Status
			require.Contains(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, status, "round %d, create %d", round, number)
		}
		s.cluster.WaitForBalance()
		require.Equal(t, http.StatusForbidden, s.sendRequest(client, newCreate(fmt.Sprint(round, "-last"), 1024)).Status)
	}
}
