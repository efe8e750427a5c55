// Package backend tests the failure, replacement and growth of backend servers on real processes.
package backend

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/tools/s3client"
)

const objectCount = 100

// fixture is a cluster with a bucket.
type fixture struct {
	*clustertest.Cluster
	t      *testing.T
	client *s3client.Client
}

// newFixture creates objectCount objects in a cluster that is ready.
func newFixture(t *testing.T, cluster *clustertest.Cluster) *fixture {
	f := &fixture{Cluster: cluster, t: t, client: cluster.NewClient("bucket")}
	for index := range objectCount {
		require.Equal(t, http.StatusOK, f.createObject(formatKey(index)))
	}
	return f
}

func formatKey(index int) string { return fmt.Sprint("object-", index) }

func (f *fixture) sendRequest(request s3client.Request) *s3client.Response {
	f.t.Helper()
	var response s3client.Response
	require.NoError(f.t, f.client.Do(f.t.Context(), &request, &response))
	return &response
}

func (f *fixture) createObject(key string) (status int) {
	f.t.Helper()
	return f.sendRequest(s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true, Body: []byte(key)}).Status
}

// requireObjects reads the objects of newFixture from firstIndex on.
func (f *fixture) requireObjects(firstIndex int) {
	f.t.Helper()
	for index := firstIndex; index < objectCount; index++ {
		response := f.sendRequest(s3client.Request{Method: http.MethodGet, Key: formatKey(index)})
		require.Equal(f.t, http.StatusOK, response.Status, formatKey(index))
		require.Equal(f.t, formatKey(index), string(response.Body))
	}
}

func (f *fixture) runCommand(arguments ...string) {
	f.t.Helper()
	output, err := f.RunCommand(arguments...)
	require.NoError(f.t, err, output)
}

func (f *fixture) waitForStatus(description string, predicate func(*admin.Status) bool) {
	f.t.Helper()
	f.WaitUntil(description, func() bool { return predicate(f.GetAdminClient().ReadStatus()) })
}

func (f *fixture) waitForProblem(text string) {
	f.t.Helper()
	f.waitForStatus("a problem contains "+text, func(status *admin.Status) bool { return strings.Contains(status.FormatProblems(), text) })
}

func (f *fixture) readMetric(process *localcluster.Process, name string) float64 {
	f.t.Helper()
	response, err := http.Get("http://" + process.MonitoringAddress + "/metrics")
	require.NoError(f.t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	match := regexp.MustCompile(`\n` + name + ` (\S+)`).FindSubmatch(metrics)
	require.NotNil(f.t, match, "%s does not export %s", process.Name, name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(f.t, err)
	return value
}
