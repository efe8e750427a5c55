package clients_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/tools/s3client"
)

// checkLostReplies drops the reply to the write of data/key that each command commits. Another client then writes the key, and its version must remain.
func (f *fixture) checkLostReplies(setup string, commands ...string) {
	const laterVersion = "the later version"
	client := f.NewClient("data")
	putObject := func(key, body string) {
		var response s3client.Response
		assert.NoError(f.t, client.Do(f.t.Context(), &s3client.Request{Method: http.MethodPut, Key: key, Body: []byte(body)}, &response))
		assert.Equal(f.t, http.StatusOK, response.Status)
	}
	f.writeFile("small", []byte("small"))
	f.writeFile("large", make([]byte, 9<<20))
	putObject("source", "source")
	for _, command := range commands {
		putObject("key", "the earlier version")
		var hasDropped atomic.Bool
		endpoint, dropCount := f.startLossyProxy(func(response *http.Response) bool {
			query := response.Request.URL.Query()
			if !strings.HasSuffix(response.Request.URL.Path, "/key") || query.Has("uploads") || query.Has("partNumber") || hasDropped.Swap(true) {
				return false
			}
			putObject("key", laterVersion)
			return true
		})
		output, err := f.buildCommand("export AWS_ENDPOINT_URL=" + endpoint + "\n" + setup + command).CombinedOutput()
		assert.NoError(f.t, err, "%s\n%s", command, output)
		assert.EqualValues(f.t, 1, dropCount.Load(), command)
		var response s3client.Response
		require.NoError(f.t, client.Do(f.t.Context(), &s3client.Request{Method: http.MethodGet, Key: "key"}, &response))
		assert.Equal(f.t, laterVersion, string(response.Body[:min(len(response.Body), 100)]), command)
	}
}

func TestRcloneAppliesAWriteOnce(t *testing.T) {
	f := startFixture(t)
	setup := f.readSetup("rclone", "rclone sync")
	f.checkLostReplies(setup,
		"rclone copyto small tenure:data/key",
		"mkdir tree; cp small tree/key; rclone copy tree tenure:data",
		"rclone copyto --s3-upload-cutoff 5M large tenure:data/key",
		"rclone copyto --s3-upload-cutoff 5M --multi-thread-cutoff 5M large tenure:data/key",
		"rclone copyto tenure:data/source tenure:data/key",
		"rclone -v copyto tenure:data/source --transfers 2 tenure:data/key", // Bug 1316.
		"rclone copyto --no-check-dest tenure:data/source tenure:data/key",  // Bug 1520.
		"rclone deletefile tenure:data/key",
	)
	for _, flags := range []string{
		"--update", "-vu", "--backup-dir tenure:data/backup",
		"--suffix .old", "--immutable", "--compare-dest tenure:data/base", "--copy-dest=tenure:data/base", // Bug 1520.
	} {
		output, err := f.buildCommand(setup + "rclone copyto " + flags + " tenure:data/source tenure:data/key").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "a copy within the store cannot have", flags)
	}
	// Equal uploads of separate runs are separate writes.
	require.Equal(t, "small", f.runScript(setup+`exec 2>log
		rclone copyto small tenure:data/key; rclone deletefile tenure:data/key; rclone copyto small tenure:data/key; rclone cat tenure:data/key`))
}

func TestAWSCommandLineAppliesAWriteOnce(t *testing.T) {
	startFixture(t).checkLostReplies("",
		"aws s3 cp small s3://data/key",
		"aws s3 cp large s3://data/key",
		"aws s3 cp s3://data/source s3://data/key",
		"aws s3 rm s3://data/key",
		`aws s3api put-object --bucket data --key key --body small --if-match "$(aws s3api head-object --bucket data --key key --query ETag --output text)"`,
	)
}

func TestCRTTransferClientAppliesAWriteOnce(t *testing.T) {
	startFixture(t).checkLostReplies("aws configure set s3.preferred_transfer_client crt\n",
		`aws s3 cp --endpoint-url "$AWS_ENDPOINT_URL" small s3://data/key`,
		`aws s3 cp --endpoint-url "$AWS_ENDPOINT_URL" large s3://data/key`,
		`aws s3 rm --endpoint-url "$AWS_ENDPOINT_URL" s3://data/key`,
	)
}

func TestRcloneKeepsHeadersWithinTheStore(t *testing.T) {
	f := startFixture(t)
	client := f.NewClient("builds")
	headers := map[string]string{"content-encoding": "gzip", "cache-control": "no-cache", "content-disposition": "attachment", "expires": "0", "x-amz-meta-commit": "a", "x-amz-meta-mtime": "1"}
	for _, command := range []string{"copy", "sync", "move"} {
		sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: "source/key", Body: []byte("current"), Headers: headers})
		// An earlier version with the same time must not count as equal.
		sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: command + "/key", Body: []byte("old"), Headers: map[string]string{"x-amz-meta-mtime": "1"}})
		f.runScript(f.readSetup("rclone", "rclone sync") + "rclone " + command + " tenure:builds/source tenure:builds/" + command)
		body, actual := readStoredObject(t, f.Cluster, command+"/key")
		require.Equal(t, "current", body, command)
		for name, value := range headers {
			require.Equal(t, value, actual.Get(name), "%s: %s", command, name)
		}
	}
	f.writeFile("tree/key", []byte("newer"))
	f.runScript(f.readSetup("rclone", "rclone sync") + strings.Repeat("rclone sync --backup-dir tenure:builds/backup tree tenure:builds/copy\n", 2))
	body, _ := readStoredObject(t, f.Cluster, "backup/key")
	require.Equal(t, "current", body)
}
