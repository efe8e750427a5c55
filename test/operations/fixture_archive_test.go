package operations

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

const (
	firstArchiveFormat = 8
	fixtureUploadKey   = "unfinished"
)

func getArchiveFixturePath(directory string, version int) string {
	return filepath.Join(directory, fmt.Sprintf("format-%d-archive.tar.gz", version))
}

// writeArchiveFixture stores the directory "archive" and its cluster's configuration. The second restore point adds a deletion, a replace and an upload.
func writeArchiveFixture(t *testing.T, path string) {
	directory := t.TempDir()
	cluster := writeFixtureContent(t, config.BackendOrdered, func(cluster *clustertest.Cluster) {
		runCommand(t, cluster, "backup", "start", "--to", filepath.Join(directory, "archive"), "--interval", "1h")
		runCommand(t, cluster, "backup", "create")
	})
	client := sdktest.NewClient(cluster, 0)
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: aws.String("bucket"), Key: aws.String(fixtureUploadKey)})
	require.NoError(t, err)
	_, err = client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(buildBody(fixtureUploadKey)),
	})
	require.NoError(t, err)
	runCommand(t, cluster, "backup", "create")
	cluster.KillAll()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	output, err := exec.Command("tar", "--owner=0", "--group=0", "-czf", path, "-C", directory, "archive",
		"-C", cluster.Directory, config.FileName).CombinedOutput()
	require.NoError(t, err, string(output))
}

// TestOpenFixturesOfArchives restores the archives that releases have written. Until the current format has one, it also writes a temporary one.
func TestOpenFixturesOfArchives(t *testing.T) {
	const directory = "testdata/archives"
	currentPath := getArchiveFixturePath(directory, datadir.FormatVersion)
	if *writeFixtures {
		writeArchiveFixture(t, currentPath)
	}
	for version := firstArchiveFormat; version <= releasedFormatVersion; version++ {
		require.FileExists(t, getArchiveFixturePath(directory, version), "write the fixture of a new format with -write-fixtures")
	}
	paths, err := filepath.Glob(filepath.Join(directory, "format-*.tar.gz"))
	require.NoError(t, err)
	if _, err := os.Stat(currentPath); err != nil {
		paths = append(paths, getArchiveFixturePath(t.TempDir(), datadir.FormatVersion))
		writeArchiveFixture(t, paths[len(paths)-1])
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { restoreArchiveFixture(t, path) })
	}
}

func restoreArchiveFixture(t *testing.T, path string) {
	unpacked, directory := clustertest.UnpackBackup(t, path), t.TempDir()
	archive := filepath.Join(unpacked, "archive")
	up, _ := startUp(t, directory, "--from", archive, "--secret-file", filepath.Join(unpacked, config.FileName), "--base-port", strconv.Itoa(findBasePort(t)))
	require.NoError(t, up.Process.Signal(syscall.SIGINT))
	require.NoError(t, up.Wait())

	cluster := clustertest.Start(t, localcluster.Options{Directory: directory})
	require.Contains(t, runCommand(t, cluster, "backup", "verify", "--from", archive), "Intact restore points")
	client, bucket := sdktest.NewClient(cluster, 0), aws.String("bucket")
	uploads, err := client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: bucket})
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	key, uploadID := uploads.Uploads[0].Key, uploads.Uploads[0].UploadId
	parts, err := client.ListParts(t.Context(), &s3.ListPartsInput{Bucket: bucket, Key: key, UploadId: uploadID})
	require.NoError(t, err)
	_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: uploadID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: parts.Parts[0].ETag}}},
	})
	require.NoError(t, err)
	requireObjects(t, cluster.NewClient("bucket"), fixtureUploadKey)
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	requireFixtureContent(t, cluster, path)

	runCommand(t, cluster, "backup", "restore", "--from", archive, "--at", "latest", "bucket/object-1", "--to-bucket", "copy")
	requireObjects(t, cluster.NewClient("copy"), "object-1", "object-19")
}
