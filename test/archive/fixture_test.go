// Package archive tests what a running cluster of real processes writes to its archive.
package archive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive"
	"tenure/internal/archive/archivetest"
	"tenure/internal/archive/store"
	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/object"
	"tenure/internal/tools/s3client"
)

// fixture is a cluster, and the directory of its archive.
type fixture struct {
	*clustertest.Cluster
	t         *testing.T
	directory string
	archive   store.Store
}

func startFixture(t *testing.T, options localcluster.Options) *fixture {
	configure := options.Configure
	options.Gateways, options.Configure = 1, func(settings *config.Config) {
		if settings.Cluster.ShardCount = 12; configure != nil {
			configure(settings)
		}
	}
	f := &fixture{t: t, directory: t.TempDir() + "/archive"}
	f.Cluster = clustertest.Start(t, options)
	var err error
	f.archive, err = store.Open(store.Location{URL: f.directory})
	require.NoError(t, err)
	return f
}

func (f *fixture) requireCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.RunCommand(arguments...)
	require.NoError(f.t, err)
	return output
}

func (f *fixture) requireRefusal(message string, arguments ...string) {
	f.t.Helper()
	_, err := f.RunCommand(arguments...)
	require.ErrorContains(f.t, err, message)
}

func (f *fixture) readStatus() (status admin.Status) {
	output, _ := f.RunCommand("status", "--json")
	require.NoError(f.t, json.Unmarshal([]byte(output), &status))
	return status
}

func (f *fixture) readPoint(id archive.PointID) map[object.Name][]byte {
	f.t.Helper()
	point, _, err := archive.ReadPoint(f.archive, id)
	require.NoError(f.t, err)
	objects, err := archivetest.ReadObjects(f.archive, point)
	require.NoError(f.t, err)
	bodies := map[object.Name][]byte{}
	for name, archived := range objects {
		require.False(f.t, archived.IsLost, name)
		bodies[name] = archived.Body
	}
	return bodies
}

func (f *fixture) listPoints() []archive.PointID {
	ids, err := archive.ListPoints(f.archive)
	require.NoError(f.t, err)
	return ids
}

// createPoint returns the ID of a new restore point.
func (f *fixture) createPoint() archive.PointID {
	f.t.Helper()
	require.Contains(f.t, f.requireCommand("backup", "create"), "Stored the restore point")
	ids := f.listPoints()
	return ids[len(ids)-1]
}

func (f *fixture) requirePoint(id archive.PointID, expected map[object.Name][]byte) {
	f.t.Helper()
	actual := f.readPoint(id)
	require.Len(f.t, actual, len(expected))
	for name, body := range expected {
		archived, isFound := actual[name]
		require.True(f.t, isFound && bytes.Equal(body, archived), "%v has %d bytes, expected %d others", name, len(archived), len(body))
	}
}

// readFiles returns the content of each file whose name starts with prefix.
func (f *fixture) readFiles(prefix string) (contents [][]byte) {
	require.NoError(f.t, store.VisitFiles(f.archive, prefix, func(file store.File) error {
		content, err := f.archive.Get(file.Name, 0, 0)
		contents = append(contents, content)
		return err
	}))
	return contents
}

// sumMetric adds the values of the running metadata servers.
func (f *fixture) sumMetric(name string) (sum float64) {
	for _, process := range f.GetProcesses(config.RoleMetadata) {
		if process.IsRunning() {
			sum += f.ReadMetric(process, name)
		}
	}
	return sum
}

// waitForMetric waits until each metadata server reports a value between those that getLimit returns before and after the scrape.
func (f *fixture) waitForMetric(name string, getLimit func() float64) {
	f.t.Helper()
	for _, process := range f.GetProcesses(config.RoleMetadata) {
		f.WaitForState(process.Name+" reports "+name, func() (bool, any) {
			lowest, value, highest := getLimit(), f.ReadMetric(process, name), getLimit()
			return lowest <= value && value <= highest, []float64{lowest, value, highest}
		})
	}
}

func (f *fixture) waitForMetricValue(name string, expected float64) {
	f.t.Helper()
	f.waitForMetric(name, func() float64 { return expected })
}

// readPointTimes returns the times of the archive's restore points, in ascending order.
func (f *fixture) readPointTimes() (times []time.Time) {
	for _, id := range f.listPoints() {
		point, _, err := archive.ReadPoint(f.archive, id)
		require.NoError(f.t, err)
		times = append(times, time.UnixMilli(point.Time))
	}
	return times
}

func sendRequest(t *testing.T, client *s3client.Client, request s3client.Request) error {
	var response s3client.Response
	if err := client.Do(t.Context(), &request, &response); err != nil {
		return err
	}
	if response.Status/100 != 2 {
		return fmt.Errorf("%s %s: %w", request.Method, request.Key, response.GetError())
	}
	return nil
}

// generateBody returns size bytes that repeat label.
func generateBody(label string, size int) []byte {
	return bytes.Repeat([]byte(label+";"), size/len(label)+1)[:size]
}
