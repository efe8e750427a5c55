package operations

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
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
	requireCommandError(t, cluster, "use create-only or conditional-only", "rule", "set", "cache", "immutable")
	runCommand(t, cluster, "rule", "set", "cache/main/", "create-only")
	require.Regexp(t, `cache +"main/" +create-only`, runCommand(t, cluster, "rule", "list"))
	require.NotEqual(t, http.StatusOK, sendRequest(t, runner, overwrite).Status)
	requireObjects(t, runner, "main/1")
	runCommand(t, cluster, "rule", "delete", "cache/main/")
	requireCommandError(t, cluster, "has no rule", "rule", "delete", "cache/main/")
	require.Equal(t, http.StatusOK, sendRequest(t, runner, overwrite).Status)

	runCommand(t, cluster, "key", "update", "runner", "--read", "cache")
	waitUntil(t, "the key is read-only", func() bool { return sendRequest(t, runner, overwrite).Status == http.StatusForbidden })
	requireObjects(t, runner, "release/1")
	runCommand(t, cluster, "key", "delete", "runner")
	waitUntil(t, "the key is revoked", func() bool {
		return sendRequest(t, runner, s3client.Request{Method: http.MethodGet, Key: "release/1"}).Status == http.StatusForbidden
	})
	requireCommandError(t, cluster, "does not exist", "key", "delete", "runner")
}
