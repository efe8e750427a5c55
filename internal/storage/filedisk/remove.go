package filedisk

import (
	"os"
	"path/filepath"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/diskio"
)

// RemoveVolume implements storage.Disk. Each volume is freed at its own limited rate.
func (d *Disk) RemoveVolume(volume clustermap.VolumeID) error {
	directory, remover := d.getVolumePath(volume), diskio.NewRemover(d.runtime)
	// RemoveAll deletes whatever this loop cannot, and reports what is wrong.
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Type().IsRegular() && remover.RemoveFile(filepath.Join(directory, entry.Name())) != nil {
			break
		}
	}
	return os.RemoveAll(directory)
}
