package storage_test

import (
	"bytes"
	"io/fs"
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
	loops := eventlooptest.Start(t)
	queue := diskio.NewQueue(loops)
	defer queue.Close()
	files, err := filedisk.Open(loops, queue, t.TempDir())
	require.NoError(t, err)
	for name, disk := range map[string]storage.Disk{"files": files, "memory": storagetest.NewDevice(1 << 20).Mount(nil)} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, disk.Probe())
			checkExtentContract(t, disk)
			checkVolumeContract(t, disk)
		})
	}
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
