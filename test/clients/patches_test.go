package clients_test

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestPatchSnippets runs each snippet of docs/patches.md through a proxy that drops the first reply to every patch,
// and replaces the next two by the statuses with which a load balancer reports a lost reply.
func TestPatchSnippets(t *testing.T) {
	f := startFixture(t)
	var requestIDs sync.Map
	endpoint, dropCount := f.startLossyProxy(func(response *http.Response) bool {
		stored, _ := requestIDs.LoadOrStore(response.Request.Header.Get("Idempotency-Key"), new(atomic.Int32))
		attempt := stored.(*atomic.Int32).Add(1)
		if status, isReplaced := map[int32]int{2: http.StatusBadGateway, 3: http.StatusGatewayTimeout}[attempt]; isReplaced {
			response.StatusCode = status
		}
		return attempt == 1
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
