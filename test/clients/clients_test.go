package clients_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/localcluster/clustertest"
)

func TestAWSCommandLine(t *testing.T) {
	f := startFixture(t)
	f.writeTree()
	f.runThroughOwnerDeath("tree/large", `aws s3 sync --no-progress tree s3://cache/tree >log &
		until [ -s log ] || ! kill -0 $!; do sleep 0.01; done; touch started; wait $!`)
	require.Empty(t, f.runScript("aws s3 sync tree s3://cache/tree"))
	f.runScript(`head -c 9000000 /dev/zero >other
		aws s3 cp --no-overwrite other s3://cache/tree/large
		aws s3 cp --no-overwrite tree/directory-1/1 s3://cache/tree/empty
		aws s3 sync s3://cache/tree s3://cache/copy
		aws s3 sync s3://cache/copy restored
		diff -r tree restored
		aws s3 rb --force s3://cache`)
}

func TestBoto3(t *testing.T) {
	f := startFixture(t)
	f.copyTestData("manifest.py")
	f.runScript("python manifest.py")
}

func TestDeltaCommits(t *testing.T) {
	f := startFixture(t)
	f.copyTestData("delta_commits.py")
	f.runScript("python delta_commits.py")
}

func TestRclone(t *testing.T) {
	f := startFixture(t)
	f.writeTree()
	f.runScript(`export RCLONE_CONFIG_TENURE_TYPE=s3 RCLONE_CONFIG_TENURE_PROVIDER=Other RCLONE_CONFIG_TENURE_ENV_AUTH=true
		export RCLONE_CONFIG_TENURE_ENDPOINT=$AWS_ENDPOINT_URL
		rclone sync --s3-upload-cutoff 5M tree tenure:cache/tree
		rm tree/empty; echo changed >tree/directory-1/1
		rclone sync tree tenure:cache/tree
		rclone check tree tenure:cache/tree
		rclone check --download tree tenure:cache/tree`)
}

func TestRestic(t *testing.T) {
	f := startFixture(t)
	f.writeTree()
	f.runScript(`export RESTIC_REPOSITORY=s3:$AWS_ENDPOINT_URL/cache/backups RESTIC_PASSWORD=password
		restic init
		restic backup tree
		restic check --read-data
		restic restore latest --target restored
		diff -r tree restored/tree`)
}

func TestSccache(t *testing.T) {
	const fileCount = 30
	f := startFixture(t)
	for number := range fileCount {
		f.writeFile(fmt.Sprintf("%d.c", number), fmt.Appendf(nil, "int get_%d(void) { return %d; }\n", number, number))
	}
	f.environment = append(f.environment, "SCCACHE_BUCKET=cache", "SCCACHE_ENDPOINT="+f.endpoint, "SCCACHE_REGION=us-east-1",
		"SCCACHE_S3_USE_SSL=false", "SCCACHE_SERVER_UDS="+f.directory+"/socket")
	f.runScript("sccache --start-server >server.log 2>&1")
	t.Cleanup(func() { f.runScript("sccache --stop-server") })
	const compileAll = "for source in *.c; do sccache cc -c $source -o $source.o; touch started; done"
	f.runThroughOwnerDeath(".sccache_check", compileAll)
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
}

func TestOpenTofuLock(t *testing.T) {
	f := startFixture(t)
	f.copyTestData("main.tf")
	f.runScript("tofu init -no-color")
	contention := f.runScript(`tofu apply -no-color -auto-approve -var 'command=touch locked; until [ -e release ]; do sleep 0.1; done' >holder.log &
		until [ -e locked ] || ! kill -0 $!; do sleep 0.1; done
		status=0; tofu apply -no-color -auto-approve || status=$?
		touch release; wait $!; [ $status != 0 ]`)
	require.Contains(t, contention, "PreconditionFailed")

	// With another store, the retry gets 412 from the client's own lock.
	target, err := url.Parse(f.endpoint)
	require.NoError(t, err)
	var dropped atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableCompression: true}
	proxy.ModifyResponse = func(response *http.Response) error {
		if request := response.Request; request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, ".tflock") && !dropped.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	f.runScript("AWS_ENDPOINT_URL=" + server.URL + " tofu apply -no-color -auto-approve")
	require.True(t, dropped.Load())
}
