package filedisk

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// A volume is freed in steps, at a limited rate for each volume. Freeing it at once stalls the synced
// appends of other volumes for tens of milliseconds. See journal/retention.md.
const (
	freeStepBytes      = 4 << 20
	freeBytesPerSecond = 200 << 20
)

// RemoveVolume implements storage.Disk.
func (d *Disk) RemoveVolume(volume clustermap.VolumeID) error {
	directory, throttle := d.getVolumePath(volume), sched.NewThrottle(d.runtime, freeBytesPerSecond)
	// RemoveAll deletes whatever this loop cannot, and reports what is wrong.
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Type().IsRegular() && removeInSteps(filepath.Join(directory, entry.Name()), throttle) != nil {
			break
		}
	}
	return os.RemoveAll(directory)
}

// removeInSteps unlinks the file first, so that a crash leaves no shortened file.
func removeInSteps(path string, throttle *sched.Throttle) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var status unix.Stat_t
	if err = os.Remove(path); err == nil {
		err = unix.Fstat(int(file.Fd()), &status)
	}
	// A file that has another link, as in a backup, keeps its contents.
	for size := status.Size; err == nil && status.Nlink == 0 && size > 0; size -= freeStepBytes {
		throttle.WaitForBytes(min(size, freeStepBytes))
		err = file.Truncate(max(size-freeStepBytes, 0))
	}
	return err
}
