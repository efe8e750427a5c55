package operations

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/certificate"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// enableHTTPS edits the file at path as an operator would, and returns a client configuration that trusts the gateways.
func enableHTTPS(t *testing.T, path string) *tls.Config {
	bundle, err := certificate.Generate()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "s3.crt"), bundle.Certificate, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "s3.key"), bundle.Key, 0o600))
	editFile(t, path, strings.NewReplacer("certificate_file = ''", "certificate_file = 's3.crt'", "key_file = ''", "key_file = 's3.key'").Replace)
	authorities := x509.NewCertPool()
	require.True(t, authorities.AppendCertsFromPEM(bundle.Authority))
	return &tls.Config{RootCAs: authorities, ServerName: certificate.NodeName}
}

// editFile replaces the file atomically, because a process that is starting may be reading it.
func editFile(t *testing.T, path string, edit func(string) string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".new", []byte(edit(string(content))), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}

// TestDeployAndAddServers follows "Deploy" and "Add" in docs/operations.md, with loopback addresses as hosts.
func TestDeployAndAddServers(t *testing.T) {
	executable, directory, subnet := clustertest.BuildExecutable(t), t.TempDir(), clustertest.ReserveSubnet(t)
	path := filepath.Join(directory, config.FileName)
	t.Setenv("TENURE_CONFIG", path)
	runTenure := func(arguments ...string) string {
		output, err := exec.Command(executable, arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
		return string(output)
	}
	initArguments := []string{"init", "--config", path, "--hosts", fmt.Sprintf("%[1]s.1,%[1]s.2,%[1]s.3", subnet),
		"--data-dir", directory, "--tls", "--base-port", "26100", "--s3-port", "26000"}
	commands := regexp.MustCompile(`(?m): +tenure (.*)$`).FindAllStringSubmatch(runTenure(initArguments...), -1)
	require.Len(t, commands, 12)
	requireFailure(t, "exists", initArguments...)
	options := s3client.GetDefaultOptions()
	options.TLS = enableHTTPS(t, path)
	for _, command := range commands {
		startCommand(t, append([]string{executable}, strings.Fields(command[1])...)...)
	}
	runTenure("create")
	requireFailure(t, "the cluster already exists", "create")
	credentials := regexp.MustCompile(`=(.*)\n.*=(.*)`).FindStringSubmatch(runTenure("key", "create", "--admin"))

	options.Endpoints, options.Bucket = []string{"https://" + subnet + ".1:26000", "https://" + subnet + ".3:26000"}, "bucket"
	options.AccessKey, options.SecretKey = credentials[1], credentials[2]
	client, err := s3client.New(options)
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.EnsureBucket(t.Context()))
	keys := createObjects(t, client, 20)
	require.Equal(t, http.StatusPreconditionFailed, createObject(t, client, keys[0]))

	roleSettings := map[string]string{"gateway": "s3_address = '" + subnet + ".4:26010'", "storage": "data_dir = 'storage-4'"}
	for index, role := range []string{"gateway", "metadata", "storage"} {
		editFile(t, path, func(content string) string {
			return content + fmt.Sprintf("\n[[node]]\nname = '%[1]s-4'\nrole = '%[1]s'\nhost = 'new'\naddress = '%[2]s.4:2600%[3]d'\n%[4]s\n", role, subnet, index, roleSettings[role])
		})
		startCommand(t, executable, role, "--name", role+"-4")
	}
	expected := regexp.MustCompile(`(?s)metadata-4 +new +ready +\S+ +64 shards.*storage-4 +new +ready +\S+ +[1-9]\d* volume`)
	clustertest.WaitUntil(t, "the new servers have their share", func() bool {
		return expected.MatchString(runTenure("status", "--nodes", "--wait", waitTimeout.String()))
	})
	requireObjects(t, client, keys...)

	options.Endpoints = []string{"https://" + subnet + ".4:26010"}
	addedGatewayClient, err := s3client.New(options)
	require.NoError(t, err)
	defer addedGatewayClient.Close()
	requireObjects(t, addedGatewayClient, keys...)
}
