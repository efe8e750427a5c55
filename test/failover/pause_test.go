package failover_test

import (
	"bufio"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
)

// The resumed gateway has a fresh map before it begins the writes, since it must authenticate a created key.
func TestWriteThatWaitedInAPausedGatewayIsTooOld(t *testing.T) {
	t.Parallel()
	const ageLimit = 2 * time.Minute
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1, StorageServers: 2, Configure: func(settings *config.Config) {
		settings.Cluster.RequestAgeLimit = config.Duration(ageLimit.String())
	}})
	cluster.NewClient(bucket)
	output, err := cluster.RunCommand("key", "create", "--json", "--write", bucket)
	require.NoError(t, err)
	var accessKey map[string]string
	require.NoError(t, json.Unmarshal([]byte(output), &accessKey))
	gateway := cluster.GetProcesses(config.RoleGateway)[0]
	dialGateway := func() net.Conn {
		connection, err := net.Dial("tcp", gateway.S3Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	sendPut := func(connection net.Conn) {
		request, err := http.NewRequest(http.MethodPut, "http://gateway/"+bucket+"/key", strings.NewReader("content"))
		require.NoError(t, err)
		request.SetBasicAuth(accessKey["access_key"], accessKey["secret_key"])
		require.NoError(t, request.Write(connection))
	}
	readStatus := func(connection net.Conn) int {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	established, idle := dialGateway(), dialGateway()
	sendPut(established)
	require.Equal(t, http.StatusOK, readStatus(established))

	gateway.Pause()
	backlogged := dialGateway()
	sendPut(established)
	sendPut(backlogged)
	getClusterTime := func() clustermap.ClusterTime {
		return cluster.WaitForMap(func(*clustermap.Map) bool { return true }).ClusterTime
	}
	// The margin covers the staleness of this test's map and of the owner's.
	for expiry := getClusterTime().Add(ageLimit + 10*time.Second); getClusterTime() <= expiry; {
		time.Sleep(time.Second)
	}
	gateway.Resume()
	require.Equal(t, http.StatusServiceUnavailable, readStatus(established))
	require.Equal(t, http.StatusServiceUnavailable, readStatus(backlogged))

	for _, connection := range []net.Conn{established, idle, dialGateway()} {
		sendPut(connection)
		require.Equal(t, http.StatusOK, readStatus(connection), "a new request is not too old")
	}

	require.NoError(t, gateway.Terminate(clustertest.ReadyTimeout))
	cluster.Restart(gateway)
	first := dialGateway()
	sendPut(first)
	require.Equal(t, http.StatusOK, readStatus(first), "the first request of a ready gateway is not too old")
}
