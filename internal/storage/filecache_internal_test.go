package storage

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// limitedDisk has freeCount descriptors left.
type limitedDisk struct {
	Disk
	freeCount int
}

type limitedFile struct {
	File
	disk *limitedDisk
}

func (d *limitedDisk) OpenExtent(clustermap.VolumeID, uint64, bool) (File, error) {
	if d.freeCount == 0 {
		return nil, syscall.EMFILE
	}
	d.freeCount--
	return &limitedFile{disk: d}, nil
}

func (f *limitedFile) Close() error {
	f.disk.freeCount++
	return nil
}

func TestFileCacheClosesUnusedFilesWhenDescriptorsRunOut(t *testing.T) {
	cache := &fileCache{runtime: sched.NewSystem(), disk: &limitedDisk{freeCount: 3}, capacity: 100, files: map[fileKey]*cachedFile{}}
	for extent := range uint64(10) {
		require.NoError(t, cache.useFile(fileKey{extent: extent}, true, func(File) error { return nil }))
	}
}
