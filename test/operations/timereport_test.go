package operations

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/tools/s3client"
)

// checkTimeReport samples the cluster until a timed put has ended between two samples, and reads the report of that period.
func checkTimeReport(t *testing.T, cluster *clustertest.Cluster, client *s3client.Client) {
	arguments := []string{"../../scripts/deploy/sample_host.py", "--interval=0.1", "--peers", cluster.Processes[0].MonitoringAddress, "--nodes"}
	for _, process := range cluster.Processes {
		arguments = append(arguments, process.Name+"="+process.MonitoringAddress)
	}
	sampler := exec.CommandContext(t.Context(), "python3", arguments...)
	sampler.Stderr = t.Output()
	output, err := sampler.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, sampler.Start())
	t.Cleanup(func() { _ = sampler.Wait() })

	reader := bufio.NewReader(output)
	samples, err := reader.ReadBytes('\n')
	require.NoError(t, err)
	var sample []byte
	for round := 0; !bytes.Contains(sample, []byte("tenure_gateway_put_duration_seconds_count")); round++ {
		require.Less(t, round, 50, "no put was timed")
		for index := range 32 {
			require.Equal(t, http.StatusOK, createObject(t, client, fmt.Sprintf("timed-%d-%d", round, index)))
		}
		sample, err = reader.ReadBytes('\n')
		require.NoError(t, err)
		samples = append(samples, sample...)
	}

	path := filepath.Join(t.TempDir(), "host.jsonl")
	require.NoError(t, os.WriteFile(path, samples, 0o600))
	report, err := exec.CommandContext(t.Context(), "python3", "../../scripts/deploy/report_time.py", path).CombinedOutput()
	require.NoError(t, err, string(report))
	for _, stage := range []string{"storage", "owner"} {
		require.Regexp(t, `\| `+stage+` \| [\d.,]*[1-9][\d.,]* \|`, string(report))
	}
}
