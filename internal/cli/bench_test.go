package cli

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/tools/s3client/s3mock"
)

// runBench returns the exit status and the combined output of "tenure bench".
func runBench(arguments ...string) (int, string) {
	var stdout, stderr bytes.Buffer
	status := Run("test", append([]string{"bench"}, arguments...), &stdout, &stderr)
	return status, stdout.String() + stderr.String()
}

func TestBenchReportPassesThroughMergeAndCheck(t *testing.T) {
	server, directory := s3mock.Start(t), t.TempDir()
	options := server.GetClientOptions()
	t.Setenv("AWS_ACCESS_KEY_ID", options.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", options.SecretKey)
	endpoints := "--endpoints=" + strings.Join(options.Endpoints, ",")
	report, merged := filepath.Join(directory, "report.json"), filepath.Join(directory, "merged.json")

	status, output := runBench(endpoints, "--bucket", options.Bucket, "--count=100", "--keys=4", "--size=1KiB", "-c4", "-o", report)
	require.Zero(t, status, output)
	status, output = runBench("merge", report, "-o", merged)
	require.Zero(t, status, output)
	status, output = runBench("plot", "latency", "mock="+merged, "-o", filepath.Join(directory, "plot.svg"))
	require.Zero(t, status, output)
	status, output = runBench("check", endpoints, merged)
	require.Zero(t, status, output)
	require.Contains(t, output, " verified=100 ")

	server.SetDefect(s3mock.DefectCorruptBody)
	status, output = runBench("check", endpoints, merged)
	require.Equal(t, 1, status)
	require.Contains(t, output, "wrong answer:")
}

func TestBenchRequiresTarget(t *testing.T) {
	status, output := runBench()
	require.Equal(t, 1, status)
	require.Contains(t, output, "cluster config endpoints")
}
