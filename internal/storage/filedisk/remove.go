package filedisk

import (
	"os"
	"path/filepath"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/diskio"
)

// freeBytesPerSecond frees a volume of 256 MiB in one interval of the collector. So a
// full cache frees space as evenly as it takes it, although its volumes are removed in groups.
const freeBytesPerSecond = 50 << 20

// RemoveVolume implements storage.Disk. Each volume is freed at its own limited rate.
func (d *Disk) RemoveVolume(volume clustermap.VolumeID) error {
	directory, remover := d.getVolumePath(volume), diskio.NewRemover(d.runtime, freeBytesPerSecond)
	// RemoveAll deletes whatever the calls before it cannot, and reports what is wrong.
	// The catalog goes first, or the next process after a crash would report the deleted extents as damage.
	_ = os.Remove(filepath.Join(directory, catalogName))
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Type().IsRegular() && remover.RemoveFile(filepath.Join(directory, entry.Name())) != nil {
			break
		}
	}
	return os.RemoveAll(directory)
}
