package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// saveWithSecretsDirectory returns a configuration with TLS, and the path of its file, beside which "secrets" holds every secret.
func saveWithSecretsDirectory(t *testing.T) (*Config, string) {
	config, err := Parse("f", []byte(readExample(t)))
	require.NoError(t, err)
	require.NoError(t, config.EnableTLS())
	path := filepath.Join(t.TempDir(), FileName)
	names, err := config.WriteSecrets(filepath.Join(filepath.Dir(path), "secrets"))
	require.NoError(t, err)
	require.Subset(t, names, []string{"cluster.secret", "s3.secret_key", "monitoring.password", "tls.authority", "tls.certificate", "tls.key"})
	config.Cluster.SecretsDirectory = "secrets"
	require.NoError(t, config.readSecrets(path))
	require.NoError(t, config.Save(path))
	config.resolveRelativePaths(path)
	return config, path
}

func requireNoSecret(t *testing.T, document []byte) {
	require.NotContains(t, string(document), "NOT-FOR-USE\"")
	require.NotContains(t, string(document), "NOT-FOR-USE'")
	require.NotContains(t, string(document), "BEGIN")
}

func TestSecretFilesAreReadAsPeopleSaveThem(t *testing.T) {
	for name, convert := range map[string]func(string) string{
		"no newline": strings.TrimSpace,
		"Windows":    func(text string) string { return byteOrderMark + strings.ReplaceAll(text, "\n", "\r\n") },
		"CR":         func(text string) string { return strings.ReplaceAll(text, "\n", "\r") },
		"padding":    func(text string) string { return "\n" + text + " \n\n" },
	} {
		expected, path := saveWithSecretsDirectory(t)
		document, err := os.ReadFile(path)
		require.NoError(t, err)
		requireNoSecret(t, document)
		for _, secret := range expected.listSecrets() {
			if *secret.value != "" {
				require.NoError(t, os.WriteFile(filepath.Join(expected.getSecretsDirectory(path), secret.key), []byte(convert(*secret.value+"\n")), 0o600))
			}
		}
		loaded, err := Load(path)
		require.NoError(t, err, name)
		require.Equal(t, expected, loaded, name)
		_, err = PrepareClusterIDChange(path, "restored")
		require.NoError(t, err)
	}
}

func TestInvalidSecretFilesAreNamedAndNotQuoted(t *testing.T) {
	for content, expected := range map[string]string{
		"\r\n":                             "cluster.secret is empty",
		"\xff\xfeN\x00O\x00":               "instead of UTF-16",
		"NOT-FOR-USE\n":                    "cluster.secret: expected at least 32",
		strings.Repeat("NOT-FOR-USE\n", 4): "as the file cluster.secret",
	} {
		config, path := saveWithSecretsDirectory(t)
		require.NoError(t, os.WriteFile(filepath.Join(config.getSecretsDirectory(path), "cluster.secret"), []byte(content), 0o600))
		_, err := Load(path)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "NOT-FOR-USE")
	}
	_, err := Source{Path: "testdata/minimal.toml", SecretsDirectory: t.TempDir()}.Load()
	require.ErrorContains(t, err, "has no file such as cluster.secret")

	directory := t.TempDir()
	_, err = Generate().WriteSecrets(directory)
	require.NoError(t, err)
	_, err = Source{Path: "testdata/minimal.toml", SecretsDirectory: directory}.Load()
	require.ErrorContains(t, err, "cluster.secret has one value in the configuration file and another in")
	_, err = Generate().WriteSecrets(directory)
	require.ErrorContains(t, err, "is not empty")
}

func TestJoinedProcessCombinesSharedAndLocalSettings(t *testing.T) {
	expected, path := saveWithSecretsDirectory(t)
	shared, err := expected.EncodeShared()
	require.NoError(t, err)
	requireNoSecret(t, shared)
	shared = append([]byte("key_of_next_release = 1\n"), shared...)
	source := Source{SecretsDirectory: expected.getSecretsDirectory(path), ClusterID: expected.Cluster.ID}
	expected.Cluster.SecretsDirectory = source.SecretsDirectory
	loaded, err := source.LoadJoined(shared)
	require.NoError(t, err)
	require.Equal(t, expected, loaded)

	source.Path = filepath.Join(t.TempDir(), FileName)
	require.NoError(t, os.WriteFile(source.Path, []byte("[s3]\ncache_size = '1GiB'\n"), 0o600))
	_, err = source.LoadCredentials()
	require.NoError(t, err)
	loaded, err = source.LoadJoined(shared)
	require.NoError(t, err)
	expected.S3.CacheSize = "1GiB"
	require.Equal(t, expected, loaded)

	_, err = Source{Path: path, ClusterID: "other"}.LoadCredentials()
	require.ErrorContains(t, err, `--cluster-id is "other"`)
	_, err = Source{SecretsDirectory: source.SecretsDirectory}.LoadCredentials()
	require.ErrorContains(t, err, "needs --cluster-id")
}

func TestJoinedNodeHasDefaults(t *testing.T) {
	node, err := CompleteJoinedNode(Node{Role: RoleGateway, Address: "10.0.0.5", Host: "h"})
	require.NoError(t, err)
	require.Equal(t, Node{
		Name: "gateway-10.0.0.5-7000", Role: RoleGateway, Host: "h", Address: "10.0.0.5:7000", MonitoringAddress: "10.0.0.5:7050", S3Address: "10.0.0.5:9000",
	}, node)
	node, err = CompleteJoinedNode(Node{Role: RoleMetadata, Address: "2001:db8::1", ListenAddress: ":8100"})
	require.NoError(t, err)
	require.Equal(t, []string{"[2001:db8::1]:7100", ":8150"}, []string{node.Address, node.MonitoringAddress})
	require.Regexp(t, `^metadata-[0-9a-f]{16}$`, node.Name)
	for expected, invalid := range map[string]Node{
		`--advertise-address: "0.0.0.0:7000"`: {Address: "0.0.0.0"},
		`--zone: "a b"`:                       {Address: "a", Zone: "a b"},
		`--name: "*"`:                         {Address: "a", Name: "*"},
		`--s3-address: "a:7000" is already`:   {Address: "a", S3Address: "a:7000"},
	} {
		invalid.Role = RoleGateway
		_, err := CompleteJoinedNode(invalid)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzLoadJoined(f *testing.F) {
	f.Add([]byte(readExample(f)))
	f.Fuzz(func(t *testing.T, shared []byte) {
		if config, err := (Source{}).LoadJoined(shared); err == nil {
			require.Empty(t, config.findProblems())
		}
	})
}
