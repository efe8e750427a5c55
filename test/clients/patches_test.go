package clients_test

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestPatchSnippets runs each snippet of docs/patches.md through a proxy that drops the first reply to every patch.
func TestPatchSnippets(t *testing.T) {
	f := startFixture(t)
	var requestIDs sync.Map
	endpoint, dropCount := f.startLossyProxy(func(response *http.Response) bool {
		_, isRetry := requestIDs.LoadOrStore(response.Request.Header.Get("Idempotency-Key"), true)
		return !isRetry
	})
	f.writeFile("snippet.py", []byte(readPageSnippet(t, "patches.md", "Python")+`
import os
endpoint = os.environ["AWS_ENDPOINT_URL"]
assert patch_object(endpoint, "data", "manifest.json", [{"op": "add", "path": "/versions/-", "value": "2.0"}])
assert patch_object(endpoint, "data", "manifest.json", [{"op": "test", "path": "/versions/0", "value": "0.9"}]) is None
`))
	f.writeFile("main.go", []byte(readPageSnippet(t, "patches.md", "Go")))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", filepath.Join(f.directory, "snippet"), filepath.Join(f.directory, "main.go")).CombinedOutput()
	require.NoError(t, err, "%s", output)

	f.runScript(`echo '{"versions": []}' | aws s3 cp - s3://data/manifest.json`)
	f.runScript("export AWS_ENDPOINT_URL=" + endpoint + "\n" + readPageSnippet(t, "patches.md", "curl") + "python snippet.py\n./snippet")
	require.JSONEq(t, `{"versions":["1.0","2.0","3.0"]}`, f.runScript("aws s3 cp s3://data/manifest.json -"))
	require.EqualValues(t, 4, dropCount.Load())
}
