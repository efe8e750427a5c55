package mutants

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/tools/verify"
)

// These mutants are also run as real clusters under `tenure verify`.
var (
	emptyLogMutant = newMutant(4, "a batch holds no records", "metadata/commitlog/commit.go",
		"encodeBatch(batchHeader, closed.records)", "encodeBatch(batchHeader, nil)")
	unconditionalCompletionMutant = newMutant(15, "a completion ignores its conditions", "metadata/multipart.go",
		"status, isIdentical = w.checkContent(&version)", "isIdentical = false")
)

func init() { registerMutants(emptyLogMutant, unconditionalCompletionMutant) }

// runVerification runs the command against a cluster with the mutant title, and returns the results of P1 to P5.
func runVerification(t *testing.T, binary, title string, killsOwner bool) (results []string) {
	t.Setenv("TENURE_TEST_BINARY", binary)
	t.Setenv(selectorVariable, title)
	cluster := clustertest.Start(t, localcluster.Options{})
	if killsOwner {
		defer time.AfterFunc(3*time.Second, cluster.GetProcesses(config.RoleMetadata)[0].Kill).Stop()
	}
	reportPath := filepath.Join(t.TempDir(), "report.json")
	output, runErr := cluster.RunCommand("verify", "--config", cluster.ConfigPath, "--duration", "6s", "--html", "", "--quiet", "--output", reportPath)
	t.Logf("mutant=%q kills_owner=%v\n%s", title, killsOwner, output)
	document, err := os.ReadFile(reportPath)
	require.NoError(t, err, runErr)
	var report struct{ Verdicts []verify.Verdict }
	require.NoError(t, json.Unmarshal(document, &report))
	for _, verdict := range report.Verdicts {
		results = append(results, verdict.Result)
	}
	return results
}

func TestVerifyCallsNoBrokenPromiseKept(t *testing.T) {
	if !*runMutants {
		t.Skip("needs the flag -mutants; run make test-mutants")
	}
	binary := newSharedBuild(t, registeredMutants).buildBinary(t, mainPackage)
	t.Run("correct build", func(t *testing.T) {
		results := runVerification(t, binary, "", true)
		require.Equal(t, verify.ResultKept, results[0])
		// A short run on a slow machine may not have had each condition refused.
		require.Contains(t, []string{verify.ResultKept, verify.ResultPartlyTested}, results[1])
	})
	t.Run("empty log without a fault", func(t *testing.T) {
		require.Equal(t, verify.ResultNotTested, runVerification(t, binary, emptyLogMutant.getTitle(), false)[0])
	})
	t.Run("empty log with a takeover", func(t *testing.T) {
		require.Contains(t, runVerification(t, binary, emptyLogMutant.getTitle(), true)[0], "VIOLATED")
	})
	t.Run("unconditional completion", func(t *testing.T) {
		require.Contains(t, runVerification(t, binary, unconditionalCompletionMutant.getTitle(), false)[1], "VIOLATED")
	})
}
