package faults_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
	"tenure/internal/tools/verify"
)

// startVerifier returns a function that ends the load, and requires a valid history.
func startVerifier(t *testing.T, cluster *clustertest.Cluster) (finish func()) {
	options := verify.GetDefaultOptions()
	options.GroupCount, options.Rate = 8, 200
	verifier, err := verify.Start(t.Context(), cluster.NewClient(bucketName), options)
	require.NoError(t, err)
	return func() {
		report := verifier.Finish(t.Context())
		t.Log("\n" + report.FormatText())
		require.NoError(t, report.GetError())
	}
}

func readMetrics(t *testing.T, cluster *clustertest.Cluster, p *process) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+p.MonitoringAddress+"/metrics", nil)
	require.NoError(t, err)
	request.SetBasicAuth("admin", cluster.Config.Monitoring.Password)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestSlowOwnerLosesItsShardsAndItsLeadershipUntilItRecovers(t *testing.T) {
	if testing.Short() {
		t.Skip("the test starts a real cluster")
	}
	t.Parallel()
	f := startFixture(t, 0, "")
	finishVerifier := startVerifier(t, f.Cluster)
	f.probers = []*prober{f.startProber(0, probePrefix)}
	f.WaitForBalance()
	faultTarget, start := f.FindController(), time.Now()
	f.network.setDelay(faultTarget.Name, 40*time.Millisecond)
	f.WaitForMap(func(current *clustermap.Map) bool {
		member := current.FindMemberByName(faultTarget.Name)
		return member.Slow && current.CountShards()[member.Incarnation] == 0
	})
	t.Logf("%s had no shards %v after its delay began", faultTarget.Name, time.Since(start))
	status := f.waitUntilNamed(faultTarget.Name)
	require.NotNil(t, status.FindProblem(admin.KindOwnerSlow), status.FormatProblems())
	require.Equal(t, []string{faultTarget.Name}, status.FindProblem(admin.KindOwnerSlow).Nodes)
	require.NotEqual(t, faultTarget, f.FindController())
	require.Contains(t, readMetrics(t, f.Cluster, f.FindController()), fmt.Sprintf("tenure_controller_slow_owner{owner=%q} 1\n", faultTarget.Name))
	// A new controller starts without pings.
	latePingRatio := regexp.MustCompile(fmt.Sprintf(`tenure_controller_late_ping_ratio\{owner=%q\} (1|0\.[5-9]\d*)\n`, faultTarget.Name))
	f.WaitForMap(func(*clustermap.Map) bool {
		return latePingRatio.MatchString(readMetrics(t, f.Cluster, f.FindController()))
	})

	f.network.restoreLinks()
	start = time.Now()
	f.WaitForMap(func(current *clustermap.Map) bool { return !current.FindMemberByName(faultTarget.Name).Slow })
	f.WaitForBalance()
	t.Logf("it had its share again %v after the delay ended", time.Since(start))
	require.Empty(t, f.WaitForHealth().Takeovers)
	f.probers[0].stopCycles()
	result := f.probers[0].takeResult()
	t.Logf("longest request: %v", result.longestRequest)
	require.NoError(t, result.err)
	require.Zero(t, result.retryCount)
	finishVerifier()
}

func TestOwnerOfAHotKeyGetsFewerShards(t *testing.T) {
	if testing.Short() {
		t.Skip("the test starts a real cluster")
	}
	const shardCount, readerCount, hotKey = 12, 16, "manifest"
	cluster := clustertest.Start(t, localcluster.Options{Configure: func(settings *config.Config) { settings.Cluster.ShardCount = shardCount }})
	finishVerifier := startVerifier(t, cluster)
	cluster.WaitForBalance()
	client, owner := cluster.NewClient(bucketName), cluster.FindOwner(bucketName, hotKey)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for readerIndex := range readerCount {
		readers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				request := s3client.Request{Method: http.MethodHead, Key: []string{hotKey, fmt.Sprint("absent/", readerIndex, "/", index)}[index%2]}
				var response s3client.Response
				if !assert.NoError(t, client.Do(t.Context(), &request, &response)) || !assert.Equal(t, http.StatusNotFound, response.Status) {
					return
				}
			}
		})
	}
	// The hot shard has the maximum weight of 5, so the three owners settle at the weights 6, 5 and 5.
	current := cluster.WaitForMap(func(current *clustermap.Map) bool {
		return current.CountShards()[current.FindMemberByName(owner.Name).Incarnation] == 2 &&
			!slices.ContainsFunc(current.Shards, func(shard clustermap.Shard) bool { return shard.Source.Kind != clustermap.SourceOpened })
	})
	require.Equal(t, owner, cluster.FindOwner(bucketName, hotKey))
	hotShard := current.GetShardID(current.FindBucketByName(bucketName).ID, hotKey)
	require.Greater(t, cluster.WaitForHealth().Shards[hotShard].Weight, 1)
	require.Contains(t, readMetrics(t, cluster, cluster.FindController()), "tenure_controller_hot_shards 1\n")
	cancel()
	finishVerifier()
}
