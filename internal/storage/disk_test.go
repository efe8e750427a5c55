package storage_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/eventloop/eventlooptest"
	"tenure/internal/storage"
	"tenure/internal/storage/filedisk"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagetest"
)

func TestDiskContract(t *testing.T) {
	files, _ := openFileDisk(t)
	for name, disk := range map[string]storage.Disk{"files": files, "memory": storagetest.NewDevice(1 << 20).Mount(nil)} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, disk.Probe())
			checkExtentContract(t, disk)
			checkVolumeContract(t, disk)
		})
	}
}

func openFileDisk(t *testing.T) (disk storage.Disk, dataDirectory string) {
	loops, dataDirectory := eventlooptest.Start(t), filepath.Join(t.TempDir(), "data")
	queue := diskio.NewQueue(loops)
	t.Cleanup(func() { queue.Close() })
	disk, err := filedisk.Open(loops, queue, dataDirectory)
	require.NoError(t, err)
	return disk, dataDirectory
}

func TestFilesOfAnUnmountedDiskAreNotReportedAsAbsent(t *testing.T) {
	for name, hasMountPoint := range map[string]bool{"the directory is missing": false, "another directory has its name": true} {
		t.Run(name, func(t *testing.T) {
			disk, directory := openFileDisk(t)
			file, err := disk.OpenExtent(1, 1, true)
			require.NoError(t, err)
			defer file.Close()
			require.NoError(t, os.Rename(directory, directory+".hidden"))
			if hasMountPoint {
				require.NoError(t, os.MkdirAll(filepath.Join(directory, "volumes"), 0o700))
			}
			_, listErr := disk.ListVolumes()
			_, extentsErr := disk.ListExtents(1)
			_, openErr := disk.OpenExtent(1, 1, false)
			_, createErr := disk.OpenExtent(1, 2, true)
			_, catalogErr := disk.ReadCatalog(1)
			writeErr := file.Write(0, buffer.Allocate(record.Size).Bytes)
			for index, err := range []error{listErr, extentsErr, openErr, createErr, catalogErr, writeErr, disk.WriteCatalog(1, nil), disk.Probe(), file.CheckName()} {
				require.Error(t, err, "index=%d", index)
				require.NotErrorIs(t, err, fs.ErrNotExist, "index=%d", index)
				require.NotErrorIs(t, err, storage.ErrUnlinked, "index=%d", index)
			}
			require.NoDirExists(t, filepath.Join(directory, "volumes", "0000000001"))
		})
	}
}

func TestDeletedExtentAcceptsNoWriteAndStaysReadable(t *testing.T) {
	disk, directory := openFileDisk(t)
	file, err := disk.OpenExtent(1, 1, true)
	require.NoError(t, err)
	defer file.Close()
	data := buffer.Allocate(record.Size).Bytes
	data[0] = 7
	require.NoError(t, file.Write(0, data))
	require.NoError(t, file.CheckName())
	volumePath := filepath.Join(directory, "volumes", "0000000001")
	require.NoError(t, os.Rename(volumePath, volumePath+".moved"))
	require.ErrorIs(t, file.CheckName(), storage.ErrUnlinked)
	require.NoError(t, os.RemoveAll(volumePath+".moved"))
	require.ErrorIs(t, file.Write(record.Size, data), storage.ErrUnlinked)
	clear(data)
	require.NoError(t, file.Read(0, data))
	require.EqualValues(t, 7, data[0])
}

func checkExtentContract(t *testing.T, disk storage.Disk) {
	const extent = 1<<63 + 5
	_, err := disk.OpenExtent(10, extent, false)
	require.ErrorIs(t, err, fs.ErrNotExist)
	file, err := disk.OpenExtent(10, extent, true)
	require.NoError(t, err)
	data := buffer.Allocate(3 * record.Size).Bytes
	copy(data, bytes.Repeat([]byte{1}, len(data)))
	require.NoError(t, file.Write(record.Size, data[:record.Size]))
	require.NoError(t, file.Sync())
	require.NoError(t, file.Read(0, data))
	expected := make([]byte, len(data))
	copy(expected[record.Size:], bytes.Repeat([]byte{1}, record.Size))
	require.Equal(t, expected, data, "a hole and the end of the file read as zeros")
	require.NoError(t, file.Close())
	require.NoError(t, disk.WriteCatalog(10, []byte("catalog")))
	extents, err := disk.ListExtents(10)
	require.NoError(t, err)
	require.Equal(t, []storage.ExtentInfo{{ID: extent, SizeBytes: 2 * record.Size}}, extents)
}

func checkVolumeContract(t *testing.T, disk storage.Disk) {
	require.NoError(t, disk.WriteCatalog(9, []byte("the first")))
	require.NoError(t, disk.WriteCatalog(9, []byte("second")))
	catalog, err := disk.ReadCatalog(9)
	require.NoError(t, err)
	require.Equal(t, "second", string(catalog))
	volumes, err := disk.ListVolumes()
	require.NoError(t, err)
	require.Equal(t, []clustermap.VolumeID{9, 10}, volumes)

	require.NoError(t, disk.RemoveVolume(10))
	require.NoError(t, disk.RemoveVolume(10))
	_, err = disk.ReadCatalog(10)
	require.ErrorIs(t, err, fs.ErrNotExist)
	extents, err := disk.ListExtents(10)
	require.NoError(t, err)
	require.Empty(t, extents)
	capacityBytes, freeBytes, err := disk.GetSpace()
	require.NoError(t, err)
	require.Positive(t, freeBytes)
	require.LessOrEqual(t, freeBytes, capacityBytes)
}
