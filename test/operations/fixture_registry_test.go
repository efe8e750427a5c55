package operations

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/gateway/oidc/oidctest"
	"tenure/internal/tools/s3client"
)

// firstRegistryFormat is the first format whose fixtures have the bucket of writeRegistry.
const firstRegistryFormat = 7

func buildBlobRequest() s3client.Request {
	body := buildBody("blob")
	return s3client.Request{Method: http.MethodPut, Key: fmt.Sprintf("%x", sha256.Sum256(body)), Body: body}
}

// writeRegistry lets a CI job store one blob in a content-addressed bucket with three copies.
func writeRegistry(t *testing.T, cluster *clustertest.Cluster) {
	cluster.NewClient("registry")
	runCommand(t, cluster, "bucket", "set", "registry", "--copies", "3")
	runCommand(t, cluster, "rule", "set", "registry", "content-addressed")

	issuer, directory := oidctest.Start(t), t.TempDir()
	keysPath, tokenPath := filepath.Join(directory, "keys.json"), filepath.Join(directory, "token.jwt")
	require.NoError(t, os.WriteFile(keysPath, issuer.EncodeKeySet(), 0o600))
	require.NoError(t, os.WriteFile(tokenPath, []byte(issuer.CreateToken(oidctest.NewGitHubClaims("1", "900"))), 0o600))
	runCommand(t, cluster, "role", "create", "publisher", "--issuer", issuer.URL, "--jwks-file", keysPath, "--audience", "tenure",
		"--subject", "repo:example/app:*", "--job-claim", "run_id", "--write", "registry")

	options := s3client.GetDefaultOptions()
	options.Endpoints, options.Bucket = cluster.GetEndpoints(), "registry"
	output := runCommand(t, cluster, "credentials", "--endpoint", "http://"+options.Endpoints[0], "--role", "publisher",
		"--token-file", tokenPath, "--format", "process")
	var credentials struct{ AccessKeyID, SecretAccessKey, SessionToken string }
	require.NoError(t, json.Unmarshal([]byte(output), &credentials))
	options.AccessKey, options.SecretKey, options.SessionToken = credentials.AccessKeyID, credentials.SecretAccessKey, credentials.SessionToken
	client, err := s3client.New(options)
	require.NoError(t, err)
	defer client.Close()
	require.Equal(t, http.StatusOK, sendRequest(t, client, buildBlobRequest()).Status)
}

func requireRegistry(t *testing.T, cluster *clustertest.Cluster) {
	client, blob := cluster.NewClient("registry"), buildBlobRequest()
	require.Equal(t, blob.Body, sendRequest(t, client, s3client.Request{Method: http.MethodGet, Key: blob.Key}).Body)
	response := sendRequest(t, client, s3client.Request{Method: http.MethodHead, Key: blob.Key, ResponseHeaderName: "x-tenure-writer"})
	require.Equal(t, "role/publisher repo:example/app:pull_request 900", response.HeaderValue)
	location := runCommand(t, cluster, "locate", "registry", blob.Key)
	for _, name := range []string{"storage-1", "storage-2", "storage-3"} {
		require.Contains(t, location, name)
	}
	blob.Key = strings.Repeat("0", len(blob.Key))
	require.Equal(t, http.StatusBadRequest, sendRequest(t, client, blob).Status)
	require.Contains(t, runCommand(t, cluster, "role", "list"), "publisher")
}
