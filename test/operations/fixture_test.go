package operations

import (
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/tools/s3client"
)

var writeFixtures = flag.Bool("write-fixtures", false, "replace the fixtures of the current format; never use it on a released format")

const (
	fixtureObjectCount = 20
	// releasedFormatVersion is the newest format that can no longer change, and so must have fixtures.
	releasedFormatVersion = 9
)

func getFixturePath(version int, backend string) string {
	return fmt.Sprintf("testdata/format-%d-%s.tar.gz", version, backend)
}

// buildCreateRequest returns a request that must get its original outcome when it is repeated after the fixture is opened (P4).
func buildCreateRequest() s3client.Request {
	return s3client.Request{Method: http.MethodPut, Key: "manifest", IfAbsent: true, ID: "fixture-request", Body: []byte("first")}
}

// writeFixture stores a killed cluster that has flushed runs, an unflushed log, sealed volumes and open ones.
func writeFixture(t *testing.T, backend, path string) {
	cluster := writeFixtureContent(t, backend, func(*clustertest.Cluster) {})
	cluster.KillAll()
	output, err := exec.Command("tar", "-C", cluster.Directory, "--sparse", "--owner=0", "--group=0", "--exclude=logs", "--exclude=cluster.json",
		"-czf", path, ".").CombinedOutput()
	require.NoError(t, err, string(output))
}

// writeFixtureContent starts a cluster with what requireFixtureContent expects. It calls beforeChanges once the first versions are stored.
func writeFixtureContent(t *testing.T, backend string, beforeChanges func(*clustertest.Cluster)) *clustertest.Cluster {
	cluster := clustertest.Start(t, localcluster.Options{Backend: backend, Gateways: 1, MetadataServers: 2, StorageServers: 3,
		Configure: func(settings *config.Config) {
			settings.Cluster.ShardCount, settings.Cluster.Secret = 4, "EXAMPLE-CLUSTER-SECRET-NOT-FOR-USE"
			settings.S3.AccessKey, settings.S3.SecretKey, settings.Monitoring.Password = "EXAMPLEKEY", "EXAMPLE-S3-SECRET-NOT-FOR-USE", "EXAMPLE-PASSWORD-NOT-FOR-USE"
		}})
	client := cluster.NewClient("bucket")
	keys := createObjects(t, client, fixtureObjectCount)
	writeRegistry(t, cluster)
	beforeChanges(cluster)
	for _, name := range []string{"metadata-1", "storage-1"} {
		require.NoError(t, cluster.FindProcess(name).Terminate(waitTimeout))
		cluster.Restart(cluster.FindProcess(name))
	}
	cluster.WaitForBalance()
	runCommand(t, cluster, "rule", "set", "bucket/object-", "create-only")
	require.Equal(t, http.StatusNoContent, sendRequest(t, client, s3client.Request{Method: http.MethodDelete, Key: keys[0]}).Status)
	etag := sendRequest(t, client, buildCreateRequest()).ETag
	require.Equal(t, http.StatusOK, sendRequest(t, client, s3client.Request{Method: http.MethodPut, Key: "manifest", IfMatch: etag, Body: buildBody("manifest")}).Status)
	return cluster
}

// TestOpenFixtures starts clusters from the data directories that earlier versions wrote.
func TestOpenFixtures(t *testing.T) {
	for _, backend := range []string{config.BackendOrdered, config.BackendWideColumn} {
		if *writeFixtures {
			writeFixture(t, backend, getFixturePath(datadir.FormatVersion, backend))
		}
		for version := 1; version <= releasedFormatVersion; version++ {
			require.FileExists(t, getFixturePath(version, backend), "write the fixture of a new format with -write-fixtures")
		}
	}
	paths, err := filepath.Glob("testdata/format-*.tar.gz")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			requireFixtureContent(t, clustertest.Start(t, localcluster.Options{Directory: clustertest.UnpackCluster(t, path)}), path)
		})
	}
}

// TestRestoreFixtures takes the same files for the backups of earlier versions.
func TestRestoreFixtures(t *testing.T) {
	paths, err := filepath.Glob("testdata/format-*.tar.gz")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			cluster := clustertest.Create(t, localcluster.Options{Directory: clustertest.UnpackBackup(t, path)})
			runCommand(t, cluster, "restore")
			cluster.StartAll()
			requireFixtureContent(t, cluster, path)
		})
	}
}

func requireFixtureContent(t *testing.T, cluster *clustertest.Cluster, path string) {
	client := cluster.NewClient("bucket")
	for index := 1; index < fixtureObjectCount; index++ {
		requireObjects(t, client, fmt.Sprintf("object-%d", index))
	}
	require.Equal(t, http.StatusNotFound, sendRequest(t, client, s3client.Request{Method: http.MethodGet, Key: "object-0"}).Status)
	require.Equal(t, http.StatusOK, sendRequest(t, client, buildCreateRequest()).Status)
	requireObjects(t, client, "manifest")
	require.Contains(t, runCommand(t, cluster, "rule", "list"), "create-only")
	objectCount, version := fixtureObjectCount, 0
	_, err := fmt.Sscanf(filepath.Base(path), "format-%d-", &version)
	require.NoError(t, err)
	if version >= firstRegistryFormat {
		requireRegistry(t, cluster)
		objectCount++
	}
	requireTwoCopies(t, cluster, objectCount)
}
