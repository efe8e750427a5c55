package clients_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// failingTool stands for every tool. It fails as the command with the number FAILING_CALL, and in each retry of that command.
const failingTool = `#!/bin/sh
echo "${0##*/} $*" >>calls
[ "$(tail -n 1 calls)" != "$(sed -n "${FAILING_CALL}p" calls)" ] || exit 1
`

// A user's shell has no -e, so a snippet itself must stop at a failed command, and report it.
func TestShellSnippetsStopAtAFailure(t *testing.T) {
	directory := t.TempDir()
	const tools = "aws bazel ccache copy_bucket.py curl mc nix npm pip publish_npm.py publish_wheel.py rclone restic s3cmd s5cmd sccache tenure turbo"
	for tool := range strings.FieldsSeq(tools) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, tool), []byte(failingTool), 0o700))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "runner-secret.txt"), nil, 0o600))
	failureCount := 0
	for _, page := range []string{"bazel.md", "clients.md", "migration.md", "patches.md"} {
		for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readPage(t, page), -1) {
			for failingCall := 1; ; failingCall++ {
				require.NoError(t, os.WriteFile(filepath.Join(directory, "calls"), nil, 0o600))
				command := exec.CommandContext(t.Context(), "sh", "-c", match[1])
				command.Dir = directory
				command.Env = []string{"PATH=" + directory + ":/usr/bin:/bin", "HOME=" + directory, "NPM_ENDPOINT_URL=unused", fmt.Sprint("FAILING_CALL=", failingCall)}
				output, snippetErr := command.CombinedOutput()
				log, err := os.ReadFile(filepath.Join(directory, "calls"))
				require.NoError(t, err)
				calls := strings.Split(string(log), "\n")
				if calls = calls[:len(calls)-1]; len(calls) < failingCall {
					require.NoError(t, snippetErr, "%s\n%s", match[1], output)
					break
				}
				require.Error(t, snippetErr, "the snippet hides the failure of %q:\n%s", calls[failingCall-1], match[1])
				require.Equal(t, calls[failingCall-1], calls[len(calls)-1], "the snippet continues after a failure:\n%s", match[1])
				failureCount++
			}
		}
	}
	require.Greater(t, failureCount, 30)
}

func TestSnippetsStoreNothingDurableUnderALimit(t *testing.T) {
	f := startFixture(t)
	f.writeFile("tree/file", []byte("content"))
	f.writeFile("content", []byte("content"))
	f.writeFile("artifact.tar", nil)
	f.writeFile("demo-1.0-py3-none-any.whl", buildWheel(t))
	f.writeFile("package/package.json", []byte(`{"name": "demo", "version": "1.0.0"}`))
	f.writeFile("backend.tf", []byte(f.readSnippet("OpenTofu")))
	f.copyTestData("main.tf")
	f.environment = append(f.environment, "RESTIC_PASSWORD=password", "PIP_TARGET=installed", "PIP_CONFIG_FILE=/dev/null")
	f.runScript(f.readSnippet("Settings for build tools"))
	for _, heading := range []string{"aws CLI", "rclone", "s5cmd", "s3cmd", "restic", "pip"} {
		f.runScript(f.readSnippet(heading))
	}
	f.runScript("tofu init && tofu apply -auto-approve")
	f.runScript(useOwnNixStore + f.readSnippet("Nix"))
	f.runScript("cd package\n" + f.readSnippet("Publishing for npm"))

	var buckets []struct {
		Name        string  `json:"name"`
		CacheSize   int64   `json:"cache_size_bytes"`
		ExpireAfter float64 `json:"expire_after_seconds"`
	}
	require.NoError(t, json.Unmarshal([]byte(f.runScript("tenure bucket list --json 2>log")), &buckets))
	var limitedBuckets []string
	for _, bucket := range buckets {
		if bucket.CacheSize != 0 || bucket.ExpireAfter != 0 {
			limitedBuckets = append(limitedBuckets, bucket.Name)
			require.Empty(t, f.listKeys(bucket.Name, ""), "bucket %q loses objects", bucket.Name)
		}
	}
	require.Equal(t, []string{"cache"}, limitedBuckets)
	require.NotContains(t, readPage(t, "clients.md"), "--expire-after", "a lifetime covers a whole bucket, and breaks a Nix cache")
}
