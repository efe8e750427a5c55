package scale_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/tools/s3client/s3mock"
)

func TestBenchNamesItsLimitOfOpenFiles(t *testing.T) {
	t.Parallel()
	options := s3mock.Start(t).GetClientOptions()
	for _, policy := range []string{"always", "sdk"} {
		reportPath := filepath.Join(t.TempDir(), "report.json")
		command := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 32 && exec "$@"`, "sh", clustertest.BuildExecutable(t), "bench", "--quiet",
			"--endpoints", strings.Join(options.Endpoints, ","), "--bucket", options.Bucket, "--retry", policy,
			"--count=2000", "--size=64", "--manifest-ratio=0", "--concurrency=512", "--output", reportPath)
		command.Env = []string{"AWS_ACCESS_KEY_ID=" + options.AccessKey, "AWS_SECRET_ACCESS_KEY=" + options.SecretKey, "AWS_EC2_METADATA_DISABLED=true"}
		output, _ := command.CombinedOutput() // The retries may have succeeded.
		require.Contains(t, string(output), "this process has reached its limit of open files", policy)
		require.FileExists(t, reportPath, "%s", output)
	}
}
