package operations

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/tools/s3client"
)

func TestAccessKeysAndWriteRules(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2})
	administrator := cluster.NewClient("cache")
	require.Equal(t, http.StatusOK, createObject(t, administrator, "release/1"))

	requireCommandError(t, cluster, "pass either --admin", "key", "create")
	requireCommandError(t, cluster, "does not end in '*'", "key", "create", "--read", "cache/main/*")
	credentials := readJSON[map[string]string](t, cluster, "key", "create", "--id", "runner", "--read", "cache", "--write", "cache/main/")
	requireCommandError(t, cluster, `access key "runner" exists`, "key", "create", "--id", "runner", "--admin")
	require.Regexp(t, `runner +read "cache/", write "cache/main/"`, runCommand(t, cluster, "key", "list"))
	runner := newClient(t, cluster.GetEndpoints(), "cache", credentials["access_key"], credentials["secret_key"])
	requireObjects(t, runner, "release/1")
	require.Equal(t, http.StatusOK, createObject(t, runner, "main/1"))
	require.Equal(t, http.StatusForbidden, createObject(t, runner, "release/2"))

	overwrite := s3client.Request{Method: http.MethodPut, Key: "main/1", Body: []byte("replacement")}
	requireCommandError(t, cluster, `bucket "other" does not exist`, "rule", "set", "other", "create-only")
	requireCommandError(t, cluster, "use create-only, content-addressed, bazel-cache, conditional-only or patch-or-conditional",
		"rule", "set", "cache", "immutable")
	runCommand(t, cluster, "rule", "set", "cache/main/", "create-only")
	require.Regexp(t, `cache +"main/" +create-only`, runCommand(t, cluster, "rule", "list"))
	require.NotEqual(t, http.StatusOK, sendRequest(t, runner, overwrite).Status)
	requireObjects(t, runner, "main/1")
	runCommand(t, cluster, "rule", "delete", "cache/main/")
	requireCommandError(t, cluster, "has no rule", "rule", "delete", "cache/main/")
	require.Equal(t, http.StatusOK, sendRequest(t, runner, overwrite).Status)

	runCommand(t, cluster, "key", "update", "runner", "--read", "cache")
	clustertest.WaitUntil(t, "the key is read-only", func() bool { return sendRequest(t, runner, overwrite).Status == http.StatusForbidden })
	requireObjects(t, runner, "release/1")
	runCommand(t, cluster, "key", "delete", "runner")
	clustertest.WaitUntil(t, "the key is revoked", func() bool {
		return sendRequest(t, runner, s3client.Request{Method: http.MethodGet, Key: "release/1"}).Status == http.StatusForbidden
	})
	requireCommandError(t, cluster, "does not exist", "key", "delete", "runner")
}

func TestPrefixThatIsNotADirectoryNeedsAFlag(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1})
	cluster.NewClient("registry")
	runCommand(t, cluster, "key", "create", "--id", "runner", "--read", "registry/npm/")
	for _, arguments := range [][]string{{"public", "set"}, {"key", "create", "--read"}, {"key", "create", "--write"}, {"key", "update", "runner", "--write"}} {
		before := runCommand(t, cluster, arguments[0], "list")
		requireCommandError(t, cluster, `use "registry/npm/" for the directory, or pass --partial-prefix`, append(arguments, "registry/npm")...)
		require.Equal(t, before, runCommand(t, cluster, arguments[0], "list"))
		runCommand(t, cluster, append(arguments, "registry/npm", "--partial-prefix")...)
		require.NotEqual(t, before, runCommand(t, cluster, arguments[0], "list"))
	}
	runCommand(t, cluster, "public", "delete", "registry/npm")
}

func TestLimitThatRemovesExistingObjectsNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1})
	client := cluster.NewClient("releases")
	runCommand(t, cluster, "bucket", "set", "releases", "--cache-size", "1GiB", "--cache-min-age", "1h")
	for _, key := range []string{"a", "b", "c"} {
		require.Equal(t, http.StatusOK, createObject(t, client, key))
	}
	getLimits := func() clustermap.BucketLimits {
		bucket, _, err := cluster.GetAdminClient().FindBucket("releases")
		require.NoError(t, err)
		return bucket.Limits
	}
	limits := getLimits()
	for flag, expected := range map[string]string{
		"--expire-after=1s": "All 3 will be deleted", "--cache-size=1B": "will be evicted to fit 1 B", "--cache-min-age=1s": "About 0 will be evicted",
	} {
		_, err := cluster.RunCommand("bucket", "set", "releases", flag, "--quota=1GiB")
		require.ErrorContains(t, err, `Bucket "releases" holds 3 objects`)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "nothing was changed; pass --yes")
		require.Equal(t, limits, getLimits())
	}
	runCommand(t, cluster, "bucket", "set", "releases", "--cache-size=2GiB", "--quota=1B")
	runCommand(t, cluster, "bucket", "set", "releases", "--cache-size=0")
	requireObjects(t, client, "a", "b", "c")
	runCommand(t, cluster, "bucket", "set", "releases", "--expire-after=1h", "--yes")
	require.Equal(t, time.Hour, getLimits().ExpireAfter)
}
