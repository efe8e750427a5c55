package operations

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/tools/s3client"
)

func TestChangesWeakenNoProtectionUnasked(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 2})
	client := cluster.NewClient("cache")
	requireReport := func(t *testing.T, expected, line string) {
		output, err := exec.CommandContext(t.Context(), cluster.Executable, append(strings.Fields(line), "--config", cluster.ConfigPath)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), expected)
	}
	requireRefusal := func(t *testing.T, expected, line string) {
		requireCommandError(t, cluster, expected, strings.Fields(line)...)
	}
	const roleFlags = " --issuer https://issuer.invalid --audience tenure --subject job --claim event_name=push --job-claim run_id --write cache/main/"

	t.Run("conditions of a role (bug 1354)", func(t *testing.T) {
		runCommand(t, cluster, strings.Fields("role create main"+roleFlags)...)
		requireRefusal(t, `--claim event_name="push"`, "role update main --claim repository_id=42")
		require.Regexp(t, `main .* sub="job", event_name="push" +run_id`, runCommand(t, cluster, "role", "list"))
		requireReport(t, `role "main": added --claim repository_id="42"`, "role update main --claim repository_id=42 --claim event_name=push")
		requireReport(t, `removed --claim event_name="push"`, "role update main --claim repository_id=42 --yes")
		requireReport(t, `removed --claim repository_id="42"`, "role update main --claim=")
	})
	t.Run("rule of a prefix (bug 1355)", func(t *testing.T) {
		runCommand(t, cluster, "rule", "set", "cache/main/", "create-only")
		require.Equal(t, http.StatusOK, createObject(t, client, "main/1"))
		requireRefusal(t, "replaces its rule create-only", "rule set cache/main/ bazel-cache")
		require.Equal(t, http.StatusForbidden, sendRequest(t, client, s3client.Request{Method: http.MethodPut, Key: "main/1", Body: []byte("other")}).Status)
		requireReport(t, "is unchanged", "rule set cache/main/ create-only")
		requireReport(t, `added the rule content-addressed for "main/"`, "rule set cache/main/ content-addressed")
		requireRefusal(t, "replaces its rule content-addressed", "rule set cache/main/ create-only")
		requireReport(t, `removed the rule content-addressed for "main/"`, "rule set cache/main/ bazel-cache --yes")
	})
	t.Run("job claims (bug 1359)", func(t *testing.T) {
		runCommand(t, cluster, strings.Fields("role create jobs"+roleFlags)...)
		requireRefusal(t, "create a role with a new name", "role update jobs --job-claim run_id --job-claim run_attempt")
		requireRefusal(t, "create a role with a new name", "role update jobs --job-claim= --yes")
		requireReport(t, "is unchanged", "role update jobs"+roleFlags)
	})
	t.Run("other settings", func(t *testing.T) {
		runCommand(t, cluster, "key", "create", "--id", "runner", "--write", "cache")
		requireReport(t, `access key "runner": removed write "cache/"`, "key update runner --read cache")
		requireReport(t, `bucket "cache": added --quota 1.0 GiB`, "bucket set cache --quota 1GiB")
		requireReport(t, `added the public prefix "open/"`, "public set cache/open/")
		requireReport(t, `removed the public prefix "open/"`, "public delete cache/open/")
	})
}
