package repair_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

func (f *fixture) requireOutput(arguments ...string) string {
	output, err := f.RunCommand(arguments...)
	require.NoError(f.t, err, output)
	return output
}

// countZones returns the number of zones with a good copy of key.
func (f *fixture) countZones(key string) int {
	location, err := f.GetAdminClient().Locate(bucketName, key)
	require.NoError(f.t, err)
	zones := map[string]bool{}
	for _, replica := range location.Version.Pieces[0].Copies {
		for _, node := range f.Config.Nodes {
			if node.Name == replica.Server && replica.Error == "" {
				zones[node.Zone] = true
			}
		}
	}
	return len(zones)
}

func TestBucketIsConvertedToThreeCopiesInThreeZonesAndBack(t *testing.T) {
	f := startFixture(t, 6, func(settings *config.Config) {
		collectQuickly(settings)
		for index := range settings.Nodes {
			settings.Nodes[index].Host, settings.Nodes[index].Zone = settings.Nodes[index].Name, fmt.Sprint("zone-", index%3)
		}
	})
	f.writeObjects(200)
	_, err := f.RunCommand("bucket", "set", bucketName, "--copies", "4")
	require.ErrorContains(t, err, "--copies 4 is invalid; use 2 or 3")
	for _, copyCount := range []int{3, 2} {
		f.WaitForState("the bucket is counted", func() (bool, any) {
			status := f.WaitForHealth()
			return len(status.Buckets) == 1 && status.Buckets[0].ObjectCount == int64(len(f.keys)), status.Buckets
		})
		f.requireOutput("bucket", "set", bucketName, "--copies", fmt.Sprint(copyCount))
		f.writeObjects(1)
		require.Equal(t, copyCount, strings.Count(f.requireOutput("locate", bucketName, f.keys[len(f.keys)-1]), "(good)"))
		f.WaitForState("the conversion has ended", func() (bool, any) {
			output := f.requireOutput("bucket", "list")
			return strings.HasSuffix(output, fmt.Sprintf(" %d\n", copyCount)) && !strings.Contains(output, "too low"), output
		})
		f.WaitForHealth()
		f.requireOutput("fsck")
		for _, key := range f.keys {
			require.Equal(t, copyCount, f.countZones(key), key)
		}
	}
	f.requireReadable()
}
