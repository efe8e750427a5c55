// Package clients_test runs stock S3 tools against a real cluster. `make test-clients` installs them.
package clients_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

var runClients = flag.Bool("clients", false, "run the tools that `make test-clients` installs")

type fixture struct {
	*clustertest.Cluster
	t           *testing.T
	directory   string
	endpoint    string
	environment []string
}

// startFixture starts a cluster with the buckets of docs/clients.md. The tools inherit nothing but PATH.
func startFixture(t *testing.T, edits ...func(*config.Config)) *fixture {
	t.Helper()
	if !*runClients {
		t.Skip("run `make test-clients`")
	}
	t.Parallel()
	options := localcluster.Options{HasGRPC: true, Configure: func(settings *config.Config) {
		for _, edit := range edits {
			edit(settings)
		}
	}}
	f := &fixture{Cluster: clustertest.Start(t, options), t: t, directory: t.TempDir()}
	for _, bucket := range []string{"data", "registry", "cache"} {
		f.NewClient(bucket)
	}
	scriptDirectory, err := filepath.Abs("../../scripts")
	require.NoError(t, err)
	f.endpoint = "http://" + f.GetEndpoints()[0]
	f.environment = []string{
		"PATH=" + filepath.Join(f.directory, "bin") + ":" + scriptDirectory + ":" + os.Getenv("PATH"), "TENURE_CONFIG=" + f.ConfigPath, "LANG=C.UTF-8", "HOME=" + f.directory, "AWS_EC2_METADATA_DISABLED=true", "CHECKPOINT_DISABLE=1",
		"PIP_DISABLE_PIP_VERSION_CHECK=1", "MC_UPDATE=off", "npm_config_update_notifier=false",
		"AWS_ENDPOINT_URL=" + f.endpoint, "NPM_ENDPOINT_URL=" + f.endpoint, "AWS_REGION=us-east-1",
		"BAZEL_CACHE_URL=grpc://" + f.GetGRPCEndpoints()[0], "TURBO_TELEMETRY_DISABLED=1", "TURBO_NO_UPDATE_NOTIFIER=1",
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
func (f *fixture) runThroughOwnerDeath(bucket, key, script string) {
	f.t.Helper()
	owner := f.FindOwner(bucket, key)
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

// readPageSnippet wraps a shell snippet so that it runs without -e, as in a user's shell. Only its exit status ends the test's script.
func readPageSnippet(t *testing.T, name, heading string) string {
	t.Helper()
	match := regexp.MustCompile("(?s)```(\\w+)\n(.*?)```").FindStringSubmatch(readSection(t, name, heading))
	require.NotNil(t, match, "docs/%s has no code block under heading %q", name, heading)
	if match[1] != "sh" {
		return match[2]
	}
	return "set +e\n" + match[2] + "snippet_status=$?; set -e; [ $snippet_status = 0 ] || exit $snippet_status\n"
}

func readPage(t *testing.T, name string) string {
	t.Helper()
	page, err := os.ReadFile("../../docs/" + name)
	require.NoError(t, err)
	return string(page)
}

func readSection(t *testing.T, name, heading string) string {
	t.Helper()
	_, rest, isFound := strings.Cut(readPage(t, name), "\n## "+heading+"\n")
	require.True(t, isFound, "docs/%s has no heading %q", name, heading)
	section, _, _ := strings.Cut(rest, "\n## ")
	return section
}

// readSetup returns the lines of a shell snippet of docs/clients.md that precede firstCommand.
func (f *fixture) readSetup(heading, firstCommand string) string {
	f.t.Helper()
	setup, _, isFound := strings.Cut(f.readSnippet(heading), firstCommand)
	require.True(f.t, isFound, "the snippet under heading %q lacks %q", heading, firstCommand)
	return setup + "set -e\n"
}

// sendRequest requires request to succeed.
func sendRequest(t *testing.T, client *s3client.Client, request *s3client.Request) *s3client.Response {
	t.Helper()
	var response s3client.Response
	require.NoError(t, client.Do(t.Context(), request, &response))
	require.Less(t, response.Status, http.StatusMultipleChoices, "%s %q: %v", request.Method, request.Key, response.GetError())
	return &response
}

// startLossyProxy closes the client's connection instead of forwarding the replies to writes that shouldDrop selects.
func (f *fixture) startLossyProxy(shouldDrop func(*http.Response) bool) (endpoint string, dropCount *atomic.Int32) {
	dropCount = new(atomic.Int32)
	return f.startProxy(func(response *http.Response) error {
		if response.Request.Method != http.MethodGet && response.Request.Method != http.MethodHead && shouldDrop(response) {
			dropCount.Add(1)
			panic(http.ErrAbortHandler)
		}
		return nil
	}), dropCount
}

func (f *fixture) startProxy(modifyResponse func(*http.Response) error) (endpoint string) {
	return startProxyTo(f.t, f.GetEndpoints()[0], modifyResponse)
}

func startProxyTo(t *testing.T, address string, modifyResponse func(*http.Response) error) (endpoint string) {
	server := httptest.NewServer(newProxy(address, modifyResponse))
	t.Cleanup(server.Close)
	return server.URL
}

// newProxy adds no X-Forwarded-For, with which a gateway would refuse Basic credentials.
func newProxy(address string, modifyResponse func(*http.Response) error) http.Handler {
	return &httputil.ReverseProxy{
		Transport: &http.Transport{DisableCompression: true}, ModifyResponse: modifyResponse,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", address
			// Clients may sign "Content-Length: 0", which the transport would otherwise omit from a DELETE.
			if request.In.Header.Get("Content-Length") == "0" {
				request.Out.Body, request.Out.TransferEncoding = http.NoBody, []string{"identity"}
			}
		},
	}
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
