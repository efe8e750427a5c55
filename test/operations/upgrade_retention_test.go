package operations

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

func TestStoreOfFormat1IsCountedAndExpires(t *testing.T) {
	t.Parallel()
	directory := clustertest.UnpackCluster(t, getFixturePath(1, config.BackendOrdered))
	cluster := clustertest.Start(t, localcluster.Options{Directory: directory, Configure: func(settings *config.Config) {
		settings.Collection.Interval, settings.Collection.GracePeriod = "250ms", "1s"
	}})
	client := cluster.NewClient("bucket")
	require.Contains(t, runCommand(t, cluster, "bucket", "list", "--json"), fmt.Sprintf(`"objects": %d,`, fixtureObjectCount))
	usedVolume := cluster.WaitForMap(func(*clustermap.Map) bool { return true }).NextVolumeID

	runCommand(t, cluster, "bucket", "set", "bucket", "--yes", "--expire-after", "1s")
	require.Eventually(t, func() bool {
		listed, err := cluster.RunCommand("bucket", "list", "--json")
		return err == nil && strings.Contains(listed, `"objects": 0,`)
	}, waitTimeout, 200*time.Millisecond)
	require.Equal(t, http.StatusOK, sendRequest(t, client, buildCreateRequest()).Status, "the outcome of format 1 outlasts its object")
	require.Equal(t, http.StatusNotFound, sendRequest(t, client, s3client.Request{Method: http.MethodGet, Key: "manifest"}).Status)
	cluster.WaitForMap(func(current *clustermap.Map) bool {
		for volume := range current.Volumes.IterateVolumes() {
			if volume.ID < usedVolume && volume.State != clustermap.VolumeOpen {
				return false
			}
		}
		return true
	})
}
