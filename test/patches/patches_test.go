// Package patches_test sends JSON Patches and contended replaces to real clusters.
package patches_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/tools/bench"
	"tenure/internal/tools/s3client"
)

const bucketName = "patches"

func requireStatus(t *testing.T, client *s3client.Client, request *s3client.Request, status int, text string) *s3client.Response {
	t.Helper()
	var response s3client.Response
	require.NoError(t, client.Do(t.Context(), request, &response))
	require.Equal(t, status, response.Status, "%s", response.Body)
	require.Contains(t, string(response.Body), text)
	return &response
}

func TestPatchesOverHTTP(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	client := cluster.NewClient(bucketName)
	sendPatch := func(patch string, status int, text string) *s3client.Response {
		t.Helper()
		return requireStatus(t, client, s3client.NewPatch("key", []byte(patch)), status, text)
	}
	put := func(body string) {
		requireStatus(t, client, &s3client.Request{Method: http.MethodPut, Key: "key", Body: []byte(body), Headers: map[string]string{"content-type": "application/json"}}, 200, "")
	}
	sendPatch(`[]`, 404, "NoSuchKey")
	put("")
	sendPatch(`[]`, 422, "ObjectNotJSON")
	put(`{"z": 1.10, "a": "\u00e9"}`)
	sendPatch(`{}`, 400, "MalformedPatch")
	sendPatch(`[{"op":"remove","path":"/absent"}]`, 422, `operation 0 (remove "/absent")`)
	sendPatch(`[{"op":"test","path":"/z","value":2}]`, 412, "differs")
	applied := sendPatch(`[{"op":"test","path":"/z","value":1.1},{"op":"add","path":"/b","value":[]}]`, 200, "")

	read := requireStatus(t, client, &s3client.Request{Method: http.MethodGet, Key: "key", EndpointIndex: 1, ResponseHeaderName: "content-type"}, 200, `{"z":1.10,"a":"\u00e9","b":[]}`)
	require.Equal(t, []string{applied.ETag, "application/json"}, []string{read.ETag, read.HeaderValue})

	_, err := cluster.RunCommand("rule", "set", bucketName+"/", "conditional-only")
	require.NoError(t, err)
	sendPatch(`[]`, 403, "If-Match")
	guarded := s3client.NewPatch("key", []byte(`[]`))
	guarded.IfMatch = read.ETag
	requireStatus(t, client, guarded, 200, "")
	guarded.ID = ""
	requireStatus(t, client, guarded, 412, "PreconditionFailed")
}

func getPatchOptions(duration time.Duration) bench.Options {
	options := bench.GetDefaultOptions()
	options.Workload, options.Seed, options.Warmup, options.Duration, options.LostReplyRatio = bench.WorkloadPatches, 1, 0, duration, 0.05
	return options
}

// runThroughOwnerDeath kills the owner of the patched manifest after delay. The workload checks that each patch is applied exactly once.
func runThroughOwnerDeath(t testing.TB, cluster *clustertest.Cluster, client *s3client.Client, options bench.Options, delay time.Duration, kill func(*localcluster.Process)) *bench.Report {
	cluster.WaitForBalance()
	owner := cluster.FindOwner(bucketName, options.GetPatchedKey())
	timer := time.AfterFunc(delay, func() { kill(owner) })
	report, err := bench.Run(t.Context(), client, options)
	require.False(t, timer.Stop(), "the run ended before the kill")
	require.NoError(t, err)
	require.NoError(t, report.GetError(), report.FormatText())
	return report
}

func TestEachPatchAppliesOnceThroughItsOwnersDeath(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	options := getPatchOptions(3 * time.Second)
	options.Rate = 1000
	report := runThroughOwnerDeath(t, cluster, cluster.NewClient(bucketName), options, time.Second, (*localcluster.Process).Kill)
	require.Positive(t, report.Summary["patch_per_s"])
	require.Positive(t, report.Summary["retries"])
}
