package repair_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/storage/storagerpc"
)

// findPath returns the first path under the data directory of the named server that ends with suffix.
func (f *fixture) findPath(serverName, suffix string) (found string) {
	require.NoError(f.t, filepath.WalkDir(f.FindProcess(serverName).DataDirectory, func(path string, _ fs.DirEntry, err error) error {
		if found == "" && strings.HasSuffix(path, suffix) {
			found = path
		}
		return err
	}))
	require.NotEmpty(f.t, found)
	return found
}

func TestServerWhoseFileSystemFailsIsRepaired(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.writeObjects(100)
	directory := f.findPath("storage-1", "/volumes")
	// The server would write its missing files again during a slow removal in place.
	require.NoError(t, os.Rename(directory, directory+".removed"))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	require.NoError(t, os.RemoveAll(directory+".removed"))
	f.WaitUntil("the status reports the disk", func() bool { return f.GetAdminClient().ReadStatus().FindProblem(admin.KindDiskFailed) != nil })
	_, err := f.RunCommand("status", "--safe-to-stop", "storage-2")
	require.Error(t, err)
	f.writeObjects(20)
	f.requireTwoCopiesWithout("storage-1")
}

func TestPairsOnOneHostAreSeparated(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.writeObjects(100)
	settings, err := os.ReadFile(f.ConfigPath)
	require.NoError(t, err)
	for _, quote := range []string{`"`, `'`} {
		settings = bytes.ReplaceAll(settings, []byte("host = "+quote+"storage-3"), []byte("host = "+quote+"storage-1"))
	}
	require.NoError(t, os.WriteFile(f.ConfigPath, settings, 0o600))
	f.Restart(f.FindProcess("storage-3"))
	f.WaitForMap(func(current *clustermap.Map) bool {
		return current.FindStorageServer("storage-3").Host == "storage-1" && countVolumes(current, "storage-2") == current.Volumes.CountVolumes()
	})
	f.FindProcess("storage-1").Kill()
	f.FindProcess("storage-3").Kill()
	f.requireReadable()
}

func TestSecondCopiesReturnAfterAllServersCrashAndOneStaysDown(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.writeObjects(100)
	for _, process := range f.GetProcesses(config.RoleStorage) {
		process.Kill()
	}
	require.NoError(t, f.FindProcess("storage-2").Start())
	require.NoError(t, f.FindProcess("storage-3").Start())
	f.requireTwoCopiesWithout("storage-1")
}

func TestUnreadableExtentDoesNotStopTheRepairOfItsVolume(t *testing.T) {
	f := startFixture(t, 3, func(settings *config.Config) { settings.Cluster.VolumeSize = "64MiB" })
	f.writeObjects(100)
	require.NoError(t, f.putObject("large", 1<<20)) // It has an extent of its own.
	location, err := f.GetAdminClient().Locate(bucketName, "large")
	require.NoError(t, err)
	f.deleteObject("large")
	piece := location.Version.Pieces[0]
	survivor, lost := f.FindProcess(piece.Copies[0].Server), f.FindProcess(piece.Copies[1].Server)
	require.NoError(t, survivor.Terminate(time.Minute))
	lost.Kill()
	path := f.findPath(survivor.Name, fmt.Sprint(piece.Extent, ".extent"))
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.NoError(t, survivor.Start())
	f.requireTwoCopiesWithout(lost.Name)
}

func TestDownloadOutlastsTheCollectionOfItsVersion(t *testing.T) {
	const size = 48 << 20
	f := startFixture(t, 3, collectQuickly)
	require.NoError(t, f.putObject("large", size))
	location, err := f.GetAdminClient().Locate(bucketName, "large")
	require.NoError(t, err)
	output, err := f.client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String(bucketName), Key: aws.String("large")})
	require.NoError(t, err)
	defer output.Body.Close()
	require.NoError(t, f.putObject("large", 1))
	removal := f.WaitForMap(func(current *clustermap.Map) bool {
		return !current.Volumes.HasVolume(func(volume clustermap.Volume) bool {
			return volume.ID == location.Version.Pieces[len(location.Version.Pieces)/2].Volume
		})
	})
	for _, server := range f.GetProcesses(config.RoleStorage) {
		f.WaitUntil(server.Name+" has applied the map without the volume", func() bool {
			status, err := storagerpc.GetStatus.Call(f.GetAdminClient().Endpoint, server.GetPeer(), time.Second, &storagerpc.StatusRequest{MapVersion: removal.Version})
			return err == nil && status.MapVersion >= removal.Version
		})
	}
	body, err := io.ReadAll(output.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(generateBody("large", size), body))
}
