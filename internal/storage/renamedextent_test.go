package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/buffer"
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
	require.ErrorIs(t, file.Write(record.Size, data), storage.ErrUnlinked)

	replacement, err := disk.OpenExtent(1, 1, true)
	require.NoError(t, err)
	defer replacement.Close()
	require.NoError(t, replacement.Write(0, data))
	require.ErrorIs(t, file.Write(record.Size, data), storage.ErrUnlinked, "the path leads to another file")
}
