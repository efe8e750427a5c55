package storage_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/knownissue"
	"tenure/internal/storage"
	"tenure/internal/storage/record"
)

// After a restart, the server would not find the record.
func TestExtentThatWasMovedOutOfItsDirectoryAcceptsNoWrite(t *testing.T) {
	disk, directory := openFileDisk(t)
	file, err := disk.OpenExtent(1, 1, true)
	require.NoError(t, err)
	defer file.Close()
	data := buffer.Allocate(record.Size).Bytes
	require.NoError(t, file.Write(0, data))
	require.NoError(t, os.Rename(filepath.Join(directory, "volumes", "0000000001"), directory+".moved"))
	var violation error
	if err := file.Write(record.Size, data); !errors.Is(err, storage.ErrUnlinked) {
		require.NoError(t, err)
		violation = errors.New("P1: a write into an extent file outside data_dir succeeded, expected ErrUnlinked")
	}
	knownissue.Check(t, 1322, violation)
}
