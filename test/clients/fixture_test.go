// Package clients_test runs stock S3 tools against a real cluster. `make test-clients` installs them.
package clients_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
)

var runClients = flag.Bool("clients", false, "run the tools that `make test-clients` installs")

type fixture struct {
	*clustertest.Cluster
	t           *testing.T
	directory   string
	endpoint    string
	environment []string
}

// startFixture starts a cluster with the bucket "cache". The tools inherit nothing but PATH.
func startFixture(t *testing.T, edits ...func(*config.Config)) *fixture {
	t.Helper()
	if !*runClients {
		t.Skip("run `make test-clients`")
	}
	t.Parallel()
	options := localcluster.Options{Configure: func(settings *config.Config) {
		for _, edit := range edits {
			edit(settings)
		}
	}}
	f := &fixture{Cluster: clustertest.Start(t, options), t: t, directory: t.TempDir()}
	f.NewClient("cache")
	f.endpoint = "http://" + f.GetEndpoints()[0]
	f.environment = []string{
		"PATH=" + filepath.Join(f.directory, "bin") + ":" + os.Getenv("PATH"), "TENURE_CONFIG=" + f.ConfigPath, "LANG=C.UTF-8", "HOME=" + f.directory, "AWS_EC2_METADATA_DISABLED=true", "CHECKPOINT_DISABLE=1",
		"PIP_DISABLE_PIP_VERSION_CHECK=1", "MC_UPDATE=off", "npm_config_update_notifier=false",
		"AWS_ENDPOINT_URL=" + f.endpoint, "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=" + f.Config.S3.AccessKey, "AWS_SECRET_ACCESS_KEY=" + f.Config.S3.SecretKey,
	}
	require.NoError(t, os.Mkdir(filepath.Join(f.directory, "bin"), 0o700))
	require.NoError(t, os.Symlink(f.Executable, filepath.Join(f.directory, "bin", "tenure")))
	return f
}

func (f *fixture) buildCommand(script string) *exec.Cmd {
	command := exec.Command("sh", "-ec", script)
	command.Dir, command.Env = f.directory, f.environment
	return command
}

// runScript requires script to succeed, and returns its output.
func (f *fixture) runScript(script string) string {
	f.t.Helper()
	output, err := f.buildCommand(script).CombinedOutput()
	require.NoError(f.t, err, "%s\n%s", script, output)
	return string(output)
}

// runThroughOwnerDeath kills the owner of key once script has created the file "started".
func (f *fixture) runThroughOwnerDeath(key, script string) {
	f.t.Helper()
	owner := f.FindOwner("cache", key)
	killed := make(chan struct{})
	go func() {
		defer close(killed)
		_ = f.buildCommand("timeout 60 sh -c 'until [ -e started ]; do sleep 0.01; done'").Run()
		owner.Kill()
	}()
	defer func() { <-killed }()
	f.runScript(script)
}

// readSnippet returns the first code block under a heading of docs/clients.md.
func (f *fixture) readSnippet(heading string) string {
	f.t.Helper()
	return readPageSnippet(f.t, "clients.md", heading)
}

func readPageSnippet(t *testing.T, name, heading string) string {
	t.Helper()
	page, err := os.ReadFile("../../docs/" + name)
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)\n## " + regexp.QuoteMeta(heading) + "\n.*?```\\w+\n(.*?)```").FindSubmatch(page)
	require.NotNil(t, match, "docs/%s has no code block under heading %q", name, heading)
	return string(match[1])
}

// startLossyProxy closes the client's connection instead of forwarding the replies to PUT and PATCH that shouldDrop selects.
func (f *fixture) startLossyProxy(shouldDrop func(*http.Response) bool) (endpoint string, dropCount *atomic.Int32) {
	target, err := url.Parse(f.endpoint)
	require.NoError(f.t, err)
	dropCount = new(atomic.Int32)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableCompression: true}
	proxy.ModifyResponse = func(response *http.Response) error {
		if (response.Request.Method == http.MethodPut || response.Request.Method == http.MethodPatch) && shouldDrop(response) {
			dropCount.Add(1)
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	f.t.Cleanup(server.Close)
	return server.URL, dropCount
}

func (f *fixture) writeFile(name string, content []byte) {
	f.t.Helper()
	path := filepath.Join(f.directory, name)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(f.t, os.WriteFile(path, content, 0o600))
	// Last-Modified has whole seconds, so `aws s3 sync` takes a file from the second of its upload for newer.
	require.NoError(f.t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute)))
}

func (f *fixture) copyTestData(name string) {
	f.t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(f.t, err)
	f.writeFile(name, content)
}

// writeTree fills the directory "tree" with small files, awkward names and one file that needs a multipart upload.
func (f *fixture) writeTree() {
	sizes := map[string]int{"empty": 0, "a b+c&é%20": 10, "large": 21 << 20}
	for number := range 300 {
		sizes[fmt.Sprintf("directory-%d/%d", number%7, number)] = number * 53
	}
	random := rand.NewChaCha8([32]byte{})
	for name, size := range sizes {
		content := make([]byte, size)
		_, _ = random.Read(content)
		f.writeFile(filepath.Join("tree", name), content)
	}
}
