package join

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

const objectBody = "content that only an access key may read"

type credentials struct {
	ID     string `json:"access_key"`
	Secret string `json:"secret_key"`
}

// secretsFixture is a cluster with one object, whose secrets are only in directory.
type secretsFixture struct {
	*clustertest.Cluster
	t         *testing.T
	directory string
	// otherDirectory has the output of `tenure secrets generate`.
	otherDirectory string
}

func startSecretsFixture(t *testing.T) *secretsFixture {
	cluster := clustertest.Create(t, localcluster.Options{HasTLS: new(true), Gateways: 1, MetadataServers: 2})
	f := &secretsFixture{Cluster: cluster, t: t, directory: filepath.Join(cluster.Directory, "secrets"), otherDirectory: t.TempDir()}
	f.runCommand("secrets", "export", f.directory)
	f.runCommand("secrets", "generate", f.otherDirectory)
	f.Config.Cluster.SecretsDirectory = "secrets"
	require.NoError(t, f.Config.Save(f.ConfigPath))
	require.NotRegexp(t, f.Config.Cluster.Secret+"|BEGIN", f.readFile(f.Directory, config.FileName))
	f.StartAll()
	var response s3client.Response
	require.NoError(t, f.NewClient("bucket").Do(t.Context(), &s3client.Request{Method: http.MethodPut, Key: "key", Body: []byte(objectBody)}, &response))
	require.Equal(t, http.StatusOK, response.Status)
	return f
}

func (f *secretsFixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.RunCommand(arguments...)
	require.NoError(f.t, err)
	return output
}

func (f *secretsFixture) readFile(directory, name string) string {
	content, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(f.t, err)
	return string(content)
}

func (f *secretsFixture) writeSecret(name, content string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, name), []byte(content), 0o600))
}

func (f *secretsFixture) replaceSecrets(names ...string) {
	for _, name := range names {
		f.writeSecret(name, f.readFile(f.otherDirectory, name))
	}
}

// readObject returns the HTTP status of a signed GET.
func (f *secretsFixture) readObject(key credentials) int {
	options := s3client.GetDefaultOptions()
	options.Endpoints, options.Bucket, options.AccessKey, options.SecretKey = f.GetEndpoints(), "bucket", key.ID, strings.TrimSpace(key.Secret)
	client, err := s3client.New(options)
	require.NoError(f.t, err)
	defer client.Close()
	var response s3client.Response
	require.NoError(f.t, client.Do(f.t.Context(), &s3client.Request{Method: http.MethodGet, Key: "key"}, &response))
	require.Equal(f.t, response.Status == http.StatusOK, string(response.Body) == objectBody)
	return response.Status
}

func (f *secretsFixture) getAdministrator() credentials {
	return credentials{f.Config.S3.AccessKey, f.readFile(f.directory, "s3.secret_key")}
}

// runAsViewer runs a command in an empty directory, with a file that holds password and nothing else.
func (f *secretsFixture) runAsViewer(password string, arguments ...string) (string, error) {
	command := exec.CommandContext(f.t.Context(), f.Executable, arguments...)
	command.Dir = f.t.TempDir()
	require.NoError(f.t, os.WriteFile(filepath.Join(command.Dir, "password"), []byte(password), 0o600))
	command.Env = []string{"TENURE_PASSWORD_FILE=password", "TENURE_URL=" + f.GetProcesses(config.RoleGateway)[0].MonitoringAddress}
	output, err := command.CombinedOutput()
	return string(output), err
}

// restartInTurn restarts one node at a time, and reads the object after each.
func (f *secretsFixture) restartInTurn() {
	for _, process := range f.Processes {
		require.NoError(f.t, process.Terminate(clustertest.ReadyTimeout))
		f.Restart(process)
		require.Equal(f.t, http.StatusOK, f.readObject(f.getAdministrator()))
	}
}

func TestMonitoringPasswordReadsOnlyTheStatus(t *testing.T) {
	t.Parallel()
	f := startSecretsFixture(t)
	password := f.Config.Monitoring.Password
	output, err := f.runAsViewer("\ufeff"+password+"\r\n", "status", "--nodes", "--shards", "--wait", "1m")
	require.NoError(t, err, output)
	require.Regexp(t, `(?s)Health +good.*metadata-2 .*ready.*SHARD`, output)
	output, err = f.runAsViewer(password, "status", "--json", "--url", "http://"+f.FindProcess("metadata-1").MonitoringAddress+"/")
	require.NoError(t, err, output)
	var status admin.Status
	require.NoError(t, json.Unmarshal([]byte(output), &status))
	require.Len(t, status.Nodes, len(f.Processes))
	require.NotRegexp(t, strings.Join([]string{f.Config.Cluster.Secret, f.Config.S3.SecretKey, password, objectBody}, "|"), output)
	output, err = f.runAsViewer(password, "status", "--safe-to-stop", "storage-1", "--wait", "1m")
	require.NoError(t, err, output)
	for expected, arguments := range map[string][]string{
		"not safe to stop":            {"status", "--safe-to-stop", "backend-1", "--safe-to-stop", "backend-2"},
		`no node or host named "a&b"`: {"status", "--safe-to-stop", "a&b"},
		"gateway or metadata server":  {"status", "--url", f.FindProcess("storage-1").MonitoringAddress},
		"read the configuration":      {"key", "create", "--admin"},
	} {
		output, err := f.runAsViewer(password, arguments...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
	output, err = f.runAsViewer(password+"X", "status", "--wait", "1m")
	require.Error(t, err)
	require.Contains(t, output, "refuses the password")

	// The servers refuse the password on their other ports, and every method but GET on this one.
	for _, id := range []string{"admin", f.Config.S3.AccessKey} {
		require.Equal(t, http.StatusForbidden, f.readObject(credentials{id, password}))
	}
	gateway := f.GetProcesses(config.RoleGateway)[0]
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		require.Equal(t, http.StatusUnauthorized, sendRequest(t, method, gateway.S3Address+"/bucket/key", password), method)
		require.Equal(t, http.StatusNotFound, sendRequest(t, method, gateway.MonitoringAddress+"/bucket/key", password), method)
		require.Equal(t, method == http.MethodGet, sendRequest(t, method, gateway.MonitoringAddress+"/status.json", password) == http.StatusOK, method)
	}
	f.writeSecret("cluster.secret", password+password)
	_, err = f.RunCommand("key", "create", "--admin", "--join", gateway.Address)
	require.ErrorContains(t, err, "a different cluster.secret")
}

func sendRequest(t *testing.T, method, target, password string) (statusCode int) {
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+target, nil)
	require.NoError(t, err)
	request.SetBasicAuth("admin", password)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NotContains(t, string(body), objectBody)
	return response.StatusCode
}

// TestSecretsRotateWhileTheClusterServes follows "Rotate a secret" in docs/security.md.
func TestSecretsRotateWhileTheClusterServes(t *testing.T) {
	t.Parallel()
	f := startSecretsFixture(t)
	oldAdministrator, oldCertificate, oldKey := f.getAdministrator(), f.readFile(f.directory, "tls.certificate"), f.readFile(f.directory, "tls.key")
	f.writeSecret("tls.authority", f.readFile(f.directory, "tls.authority")+f.readFile(f.otherDirectory, "tls.authority"))
	bothAuthorities := f.readFile(f.directory, "tls.authority")
	f.replaceSecrets("s3.secret_key", "monitoring.password")
	require.Regexp(t, "gateway-1 runs with another version of the configuration: monitoring.password .*s3.secret_key .*tls.authority", f.runCommand("status"))
	f.restartInTurn()
	require.Equal(t, http.StatusForbidden, f.readObject(oldAdministrator))
	_, err := f.runAsViewer(f.Config.Monitoring.Password, "status")
	require.Error(t, err)
	output, err := f.runAsViewer(f.readFile(f.directory, "monitoring.password"), "status", "--wait", "1m")
	require.NoError(t, err, output)

	f.replaceSecrets("tls.certificate", "tls.key")
	f.restartInTurn()
	f.replaceSecrets("tls.authority")
	f.restartInTurn()
	f.runCommand("status", "--wait", "1m")
	for name, content := range map[string]string{"tls.authority": bothAuthorities, "tls.certificate": oldCertificate, "tls.key": oldKey} {
		f.writeSecret(name, content)
	}
	for _, process := range f.Processes {
		_, err := f.RunCommand("status", "--join", process.Address)
		require.ErrorContains(t, err, "--join addresses", "%s accepts the old certificate", process.Name)
	}
}

// TestClusterSecretRotatesAcrossAStop follows "Replace cluster.secret" in docs/security.md.
func TestClusterSecretRotatesAcrossAStop(t *testing.T) {
	t.Parallel()
	f := startSecretsFixture(t)
	changeKey := func(arguments ...string) (key credentials) {
		require.NoError(t, json.Unmarshal([]byte(f.runCommand(append(arguments, "--json")...)), &key))
		return key
	}
	kept, leaked := changeKey("key", "create", "--id", "kept", "--read", "bucket"), changeKey("key", "create", "--id", "leaked", "--read", "bucket")
	oldArchive := t.TempDir()
	f.runCommand("backup", "start", "--to", oldArchive)
	f.runCommand("backup", "stop")
	for _, process := range f.Processes {
		require.NoError(t, process.Terminate(clustertest.ReadyTimeout))
	}
	f.replaceSecrets("cluster.secret")
	f.StartAll()
	require.Equal(t, http.StatusOK, f.readObject(f.getAdministrator()))
	require.Equal(t, []int{http.StatusForbidden, http.StatusForbidden}, []int{f.readObject(kept), f.readObject(leaked)})

	require.Equal(t, http.StatusOK, f.readObject(changeKey("key", "rotate", "leaked", "--overlap", "0")))
	command := exec.CommandContext(t.Context(), f.Executable, "key", "rotate", "kept", "--overlap", "0", "--secret-stdin", "--config", f.ConfigPath)
	command.Stdin = strings.NewReader(kept.Secret)
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Equal(t, []int{http.StatusOK, http.StatusForbidden}, []int{f.readObject(kept), f.readObject(leaked)})
	f.runCommand("fsck")

	_, err = f.RunCommand("backup", "start", "--to", oldArchive)
	require.Error(t, err, "one archive must not need two secrets")
	f.runCommand("backup", "start", "--to", t.TempDir())
	f.runCommand("backup", "create")
}
