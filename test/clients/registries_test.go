package clients_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
)

func TestTurborepo(t *testing.T) {
	f := startBuildFixture(t)
	f.writeFile("project/package.json", []byte(`{"name": "demo", "packageManager": "npm@11.0.0", "scripts": {"build": "echo built >output.txt"}}`))
	f.writeFile("project/package-lock.json", []byte(`{"name": "demo", "lockfileVersion": 3, "packages": {"": {"name": "demo"}}}`))
	f.writeFile("project/turbo.json", []byte(`{"tasks": {"build": {"outputs": ["output.txt"], "inputs": ["package.json"]}}}`))
	build := f.createKey("--write", "cache/turbo/") + f.readSnippet("Turborepo") + "grep -q built output.txt"
	require.Contains(t, f.runBuild(build), "cache miss")
	output := f.runBuild(build)
	require.Contains(t, output, "cache hit")
	require.Contains(t, output, "Remote caching enabled")
}

// sendToRegistry returns the Location and the body of a response with expectedStatus.
func sendToRegistry(t *testing.T, method, url, contentType string, body []byte, expectedStatus int) (location string, content []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Accept", contentType)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.StatusCode, "%s %s: %.500s", method, url, content)
	return response.Header.Get("Location"), content
}

func TestDistribution(t *testing.T) {
	const blobType, manifestType = "application/octet-stream", "application/vnd.oci.image.manifest.v1+json"
	f, address := startFixture(t), clustertest.ReserveSubnet(t)+".1:26500"
	settings := strings.Replace(f.readSnippet("distribution"), "http://127.0.0.1:9000", f.endpoint, 1)
	f.writeFile("config.yml", []byte("version: 0.1\nhttp:\n  addr: "+address+"\n"+settings))
	registry := exec.Command("docker-registry", "serve", "config.yml")
	registry.Dir, registry.Env = f.directory, append(f.environment, "OTEL_TRACES_EXPORTER=none")
	registry.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, registry.Start())
	t.Cleanup(func() {
		_ = registry.Process.Kill()
		_ = registry.Wait()
	})
	f.WaitUntil("the registry listens", func() bool { return f.buildCommand("curl --fail --silent http://"+address+"/v2/").Run() == nil })

	// The layer arrives in two requests, and needs a multipart upload and a multipart copy.
	repository, layer, descriptors := "http://"+address+"/v2/team/app/", make([]byte, 40<<20), []any{}
	_, _ = rand.NewChaCha8([32]byte{}).Read(layer)
	for _, blob := range [][]byte{[]byte("{}"), layer} {
		digest := fmt.Sprintf("sha256:%x", sha256.Sum256(blob))
		location, _ := sendToRegistry(t, http.MethodPost, repository+"blobs/uploads/", blobType, nil, http.StatusAccepted)
		location, _ = sendToRegistry(t, http.MethodPatch, location, blobType, blob[:len(blob)/10], http.StatusAccepted)
		sendToRegistry(t, http.MethodPut, location+"&digest="+digest, blobType, blob[len(blob)/10:], http.StatusCreated)
		_, content := sendToRegistry(t, http.MethodGet, repository+"blobs/"+digest, blobType, nil, http.StatusOK)
		require.True(t, bytes.Equal(blob, content))
		descriptors = append(descriptors, digest, len(blob))
	}
	manifest := fmt.Appendf(nil, `{"schemaVersion": 2, "mediaType": "`+manifestType+`",
		"config": {"mediaType": "application/vnd.oci.image.config.v1+json", "digest": %q, "size": %d},
		"layers": [{"mediaType": "application/vnd.oci.image.layer.v1.tar", "digest": %q, "size": %d}]}`, descriptors...)
	sendToRegistry(t, http.MethodPut, repository+"manifests/1.0", manifestType, manifest, http.StatusCreated)
	_, content := sendToRegistry(t, http.MethodGet, repository+"manifests/1.0", manifestType, nil, http.StatusOK)
	require.Equal(t, manifest, content)
	_, content = sendToRegistry(t, http.MethodGet, repository+"tags/list", blobType, nil, http.StatusOK)
	require.Contains(t, string(content), `"1.0"`)
	_, content = sendToRegistry(t, http.MethodGet, "http://"+address+"/v2/_catalog", blobType, nil, http.StatusOK)
	require.Contains(t, string(content), `"team/app"`)
}
