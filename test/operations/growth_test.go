package operations

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

func TestFormat1ClusterGrowsItsBackendAtTheUpgrade(t *testing.T) {
	for _, backend := range []string{config.BackendOrdered, config.BackendWideColumn} {
		t.Run(backend, func(t *testing.T) {
			directory := clustertest.UnpackCluster(t, getFixturePath(1, backend))
			cluster := clustertest.Start(t, localcluster.Options{Directory: directory, BackendServers: 6})
			require.Equal(t, backendrpc.SlotCount/2, cluster.WaitForHealth().FindNode("backend-6").Backend.SlotCount)
			// The other owner reads the logs and indexes from where they are now.
			cluster.FindProcess("metadata-1").Kill()
			client := cluster.NewClient("bucket")
			for index := 1; index < fixtureObjectCount; index++ {
				requireObjects(t, client, fmt.Sprintf("object-%d", index))
			}
			require.Equal(t, http.StatusOK, sendRequest(t, client, buildCreateRequest()).Status)
		})
	}
}
