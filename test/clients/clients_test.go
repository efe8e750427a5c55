package clients_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
)

func TestAWSCommandLine(t *testing.T) {
	f := startFixture(t)
	f.writeTree()
	f.runThroughOwnerDeath("data", "tree/large", `aws s3 sync --no-progress tree s3://data/tree >log &
		until [ -s log ] || ! kill -0 $!; do sleep 0.01; done; touch started; wait $!`)
	require.Empty(t, f.runScript("aws s3 sync tree s3://data/tree"))
	// The snippet overwrites every object, so the first upload is compared before it runs.
	f.runScript("aws s3 sync s3://data/tree first-upload; diff -r tree first-upload")
	f.writeFile("artifact.tar", make([]byte, 9<<20))
	f.runScript(f.readSnippet("aws CLI") + `
		aws s3 cp --no-overwrite tree/directory-1/1 s3://data/tree/empty
		aws s3 sync s3://data/tree s3://data/copy
		aws s3 sync s3://data/copy restored
		diff -r tree restored
		aws s3 rb --force s3://data`)
}

func TestBoto3(t *testing.T) {
	f := startFixture(t)
	f.writeFile("snippet.py", []byte(f.readSnippet("boto3")))
	f.copyTestData("boto3_races.py")
	endpoint, dropCount := f.startLossyProxy(func(response *http.Response) bool {
		return response.StatusCode == http.StatusOK && slices.Contains(strings.Split(response.Request.Header.Get("amz-sdk-request"), "; "), "attempt=1")
	})
	f.runScript("AWS_ENDPOINT_URL=" + endpoint + " python boto3_races.py")
	require.EqualValues(t, 41, dropCount.Load(), "one artifact and 40 manifest updates")
}

func TestNoWriterOfTheUpdateLoopStarves(t *testing.T) {
	f := startFixture(t)
	f.writeFile("snippet.py", []byte(f.readSnippet("boto3")))
	f.copyTestData("boto3_fairness.py")
	t.Log(f.runScript("python boto3_fairness.py"))
}

func TestDeltaCommits(t *testing.T) {
	f := startFixture(t)
	f.writeFile("snippet.py", []byte(f.readSnippet("delta-rs")))
	f.copyTestData("delta_commits.py")
	f.runScript("python delta_commits.py")
}

func TestRclone(t *testing.T) {
	f := startFixture(t)
	f.writeTree()
	f.runScript("export RCLONE_S3_UPLOAD_CUTOFF=5M\n" + f.readSnippet("rclone") + `
		rm tree/empty; echo changed >tree/directory-1/1
		rclone sync tree tenure:data/tree
		rclone check tree tenure:data/tree
		rclone check --download tree tenure:data/tree`)
}

func TestRestic(t *testing.T) {
	f := startFixture(t)
	f.writeTree()
	f.runScript("export RESTIC_PASSWORD=password\n" + f.readSnippet("restic") + "diff -r tree restored/tree")
}

func TestSccache(t *testing.T) {
	const fileCount = 30
	f := startFixture(t)
	for number := range fileCount {
		f.writeFile(fmt.Sprintf("%d.c", number), fmt.Appendf(nil, "int get_%d(void) { return %d; }\n", number, number))
	}
	f.environment = append(f.environment, "SCCACHE_SERVER_UDS="+f.directory+"/socket")
	socketPath := f.runScript("exec 3>&1 >server.log 2>&1\n{\n" + f.readSnippet("sccache") + `} 3>&-; printf %s "$SCCACHE_SERVER_UDS" >&3`)
	f.environment = append(f.environment, "SCCACHE_SERVER_UDS="+socketPath)
	t.Cleanup(func() { f.runScript("sccache --stop-server") })
	const compileAll = "for source in *.c; do sccache cc -c $source -o $source.o; touch started; done"
	f.runThroughOwnerDeath("cache", "sccache/.sccache_check", compileAll)
	type statistics struct {
		Hits   struct{ Counts map[string]int } `json:"cache_hits"`
		Writes int                             `json:"cache_writes"`
	}
	readStatistics := func() statistics {
		var report struct{ Stats statistics }
		require.NoError(t, json.Unmarshal([]byte(f.runScript("sccache --show-stats --stats-format json")), &report))
		return report.Stats
	}
	// sccache writes to the cache after the compiler has returned.
	require.Eventually(t, func() bool { return readStatistics().Writes == fileCount }, clustertest.ReadyTimeout, 100*time.Millisecond)
	f.runScript("rm *.o; " + compileAll)
	require.Equal(t, fileCount, readStatistics().Hits.Counts["C/C++"])
	require.Greater(t, strings.Count(f.runScript("aws s3 ls --recursive s3://cache"), "\n"), fileCount, "the entries must be in the bucket")
}

func TestOpenTofuLock(t *testing.T) {
	f := startFixture(t)
	f.writeFile("backend.tf", []byte(f.readSnippet("OpenTofu")))
	f.copyTestData("main.tf")
	f.runScript("tofu init -no-color")
	contention := f.runScript(`tofu apply -no-color -auto-approve -var 'command=touch locked; until [ -e release ]; do sleep 0.1; done' >holder.log &
		until [ -e locked ] || ! kill -0 $!; do sleep 0.1; done
		status=0; tofu apply -no-color -auto-approve || status=$?
		touch release; wait $!; [ $status != 0 ]`)
	require.Contains(t, contention, "PreconditionFailed")

	// With another store, the retry gets 412 from the client's own lock.
	var hasDropped atomic.Bool
	endpoint, dropCount := f.startLossyProxy(func(response *http.Response) bool {
		return strings.HasSuffix(response.Request.URL.Path, ".tflock") && !hasDropped.Swap(true)
	})
	f.runScript("AWS_ENDPOINT_URL=" + endpoint + " tofu apply -no-color -auto-approve")
	require.EqualValues(t, 1, dropCount.Load())
}
