package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readExample(t testing.TB) string {
	document, err := os.ReadFile("testdata/minimal.toml")
	require.NoError(t, err)
	return string(document)
}

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	config, err := Load("testdata/minimal.toml")
	require.NoError(t, err)
	require.Equal(t, 1500*time.Millisecond, config.Cluster.LeaseDuration.GetValue())
	require.Equal(t, time.Hour, config.Cluster.RetryWindow.GetValue())
	initialBytes, maxBytes := config.Cluster.GetVolumeSizes()
	require.Equal(t, []int64{256 << 20, 16 << 30}, []int64{initialBytes, maxBytes})
	initialBytes, maxBytes = Cluster{VolumeSize: "1GiB"}.GetVolumeSizes()
	require.Equal(t, []int64{1 << 30, 0}, []int64{initialBytes, maxBytes})
	require.Equal(t, "testdata/storage", config.GetNodes(RoleStorage)[0].DataDirectory)
	require.Equal(t, "/var/lib/backend", config.GetNodes(RoleBackend)[0].DataDirectory)
	_, err = config.FindNode(RoleStorage, "backend-1")
	require.ErrorContains(t, err, "one of: storage-1, storage-2")
}

func TestErrorsNameTheLineAndTheFix(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{`shard_count = 64`, `shards = 64`, `f:4: unknown key "cluster.shards"; remove it or use one of: id, secret, backend, shard_count`},
		{`[monitoring]`, `[monitor]`, `f:11: unknown key "monitor"; remove it or use one of: cluster, s3, collection, monitoring, tls, node`},
		{`s3_address = ":9000"`, `s3_endpoint = ":9000"`, `f:22: unknown key "node.s3_endpoint"; remove it or use one of: name, role`},
		{`shard_count = 64`, `shard_count = "64"`, `f:4: cluster.shard_count: expected an integer without quotes`},
		{`shard_count = 64`, `shard_count = 0`, `f:4: cluster.shard_count: 0 is invalid; use 1 to 16384`},
		{`shard_count = 64`, `volume_size = "1,5GiB"`, `f:4: cluster.volume_size: "1,5GiB" is invalid; use a size`},
		{`shard_count = 64`, `backend = "cassandra"`, `f:4: cluster.backend: "cassandra" is invalid; use "ordered" or "widecolumn"`},
		{`shard_count = 64`, `request_age_limit = "1m"`, `f:4: cluster.request_age_limit: "1m" is invalid; use a duration with a unit (ms, s, m or h) from "2m"`},
		{`shard_count = 64`, `volume_size = "268435456"`, `f:4: cluster.volume_size: "268435456" is invalid; use a size with a unit`},
		{`shard_count = 64`, "shard_count =\u00a064", `f:4: unexpected character U+00A0 at column 14`},
		{`"1.5s"`, `“1.5s”`, `f:5: unexpected character U+201C '“'`},
		{`name = "storage-2"`, ``, `node.name: is missing or empty`},
		{`"storage-2"`, `"stockage-é"`, `f:38: node.name: "stockage-é" is invalid; use 1 to 32 ASCII letters`},
		{`"1.5s"`, `2`, `f:5: cluster.lease_duration: expected a quoted duration such as "2s"`},
		{`"1.5s"`, `"2"`, `f:5: cluster.lease_duration: "2" is invalid; use a duration with a unit`},
		{`"1.5s"`, `"10s"`, `f:5: cluster.lease_duration: "10s" is invalid`},
		{`"EXAMPLE-CLUSTER-SECRET-NOT-FOR-USE"`, `"NOT-FOR-USE"`, `f:3: cluster.secret: expected at least 32`},
		{`"EXAMPLE-CLUSTER-SECRET-NOT-FOR-USE"`, `EXAMPLE-NOT-FOR-USE`, `f:3: `},
		{`password = "EXAMPLE-PASSWORD-NOT-FOR-USE"`, ``, `f:11: monitoring.password: expected at least 16`},
		{`enabled = false`, ``, `f:14: tls: load the node certificate and key`},
		{`"127.0.0.1:7100"`, `"0.0.0.0:7100"`, `f:28: node.address: "0.0.0.0:7100" is invalid`},
		{`"127.0.0.1:7100"`, `"127.0.0.1:7000"`, `f:28: node.address: "127.0.0.1:7000" is already used by node "gateway-1"`},
		{`"storage-2"`, `"storage-1"`, `f:38: node.name: "storage-1" is already used`},
		{`shard_count = 64`, "shard_count = 64\nSHARD_COUNT = 7", `f:5: "SHARD_COUNT" is also spelled "shard_count"`},
		{"[[node]]\nname = \"storage-2\"", "[[Node]]\nname = \"storage-2\"", `f:37: "Node" is also spelled "node"`},
		{`data_dir = "storage"`, `data_dir = "~/storage"`, `node.data_dir: "~/storage" starts with '~' or '$', which is not expanded`},
		{`data_dir = "storage"`, ``, `f:30: node.data_dir: is missing`},
		{`data_dir = "storage"`, `data_dir = "/var/lib/backend/"`, `f:49: node.data_dir: "/var/lib/backend" is already used by node "storage-1"`},
		{`role = "metadata"`, `role = "meta"`, `f:26: node.role: "meta" is invalid`},
		{`host = "c"`, "host = \"d\"\nhost = \"d\"", `f:62: `},
		{"role = \"backend\"\nhost = \"c\"", "role = \"storage\"\nhost = \"c\"", `backend nodes are on 2 distinct hosts; add nodes so that they are on at least 3`},
	} {
		t.Run(test.replacement, func(t *testing.T) {
			_, err := Parse("f", []byte(strings.Replace(readExample(t), test.original, test.replacement, 1)))
			require.ErrorContains(t, err, test.expected)
			require.NotContains(t, err.Error(), "NOT-FOR-USE", "an error must not quote a secret")
		})
	}
}

func TestParseAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	expected, err := Parse("f", []byte(readExample(t)))
	require.NoError(t, err)
	actual, err := Parse("f", []byte("\ufeff"+strings.ReplaceAll(readExample(t), "\n", "\r\n")))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestParseRejectsFileWithoutKeys(t *testing.T) {
	for _, document := range []string{"", fileHeader} {
		_, err := Parse("f", []byte(document))
		require.ErrorContains(t, err, "f:1: the file has no keys")
	}
}

func TestGeneratedConfigSurvivesSaveAndLoad(t *testing.T) {
	hosts := []string{"10.0.0.1@east", "node-b.example@west", "2001:db8::1"}
	config := Generate()
	config.Nodes = Layout{S3Port: 9000, BasePort: 7000, DataDirectory: "/data", Hosts: map[Role][]string{
		RoleGateway: {"10.0.0.1", "10.0.0.1"}, RoleMetadata: hosts, RoleStorage: hosts, RoleBackend: hosts,
	}}.BuildNodes()
	require.False(t, config.IsLoopbackOnly())
	require.NoError(t, config.EnableTLS())
	directory := t.TempDir()
	require.NoError(t, config.Save(filepath.Join(directory, FileName)))

	loaded, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, config, loaded)
	require.Equal(t, Node{Name: "gateway-2", Role: RoleGateway, Host: "10.0.0.1", Address: "10.0.0.1:7001", MonitoringAddress: "10.0.0.1:7051", S3Address: "10.0.0.1:9001"}, loaded.Nodes[1])
	require.Equal(t, "west", loaded.GetNodes(RoleStorage)[1].Zone)
	require.Equal(t, "[2001:db8::1]:7300", loaded.GetNodes(RoleBackend)[2].Address)
	info, err := os.Stat(filepath.Join(directory, FileName))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func FuzzParse(f *testing.F) {
	f.Add(readExample(f))
	f.Add("node = [{name = 1}]\n[cluster.id.x]\n")
	f.Fuzz(func(t *testing.T, document string) {
		config, err := Parse("f", []byte(document))
		if err != nil {
			require.Regexp(t, `^f:`, err.Error())
			return
		}
		require.Empty(t, config.findProblems())
	})
}
