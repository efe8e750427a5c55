package clustertest

import (
	"io"
	"net/http"
	"regexp"
	"strconv"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
)

// ReadMetric returns the value of a metric without labels, from a running process.
func (c *Cluster) ReadMetric(process *localcluster.Process, name string) float64 {
	c.t.Helper()
	response, err := http.Get("http://admin:" + c.Config.Monitoring.Password + "@" + process.MonitoringAddress + "/metrics")
	require.NoError(c.t, err)
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(text)
	require.NotNil(c.t, match, "%s does not report %s", process.Name, name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return value
}
