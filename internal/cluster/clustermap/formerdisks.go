package clustermap

import (
	"cmp"
	"slices"
)

// maxFormerDiskCount limits Map.FormerDisks.
const maxFormerDiskCount = 1024

func getFormerDiskKey(disk FormerDisk) DiskID { return disk.ID }

// IsDiskRolledBack reports whether the disk of the server name is known to have recorded a higher version than recorded (R32).
func (m *Map) IsDiskRolledBack(name string, disk DiskID, recorded Version) bool {
	if listed := m.FindStorageServer(name); listed != nil && listed.IsRolledBack(disk, recorded) {
		return true
	}
	index, isFound := searchSorted(m.FormerDisks, disk, getFormerDiskKey)
	return isFound && recorded < m.FormerDisks[index].Version
}

// addFormerDisk remembers a disk that is leaving StorageServers. A full list forgets the disk with the lowest version.
func (d *Draft) addFormerDisk(id DiskID, recorded Version) {
	index, isFound := searchSorted(d.FormerDisks, id, getFormerDiskKey)
	if id == 0 || isFound && d.FormerDisks[index].Version >= recorded {
		return
	}
	putSorted(&d.FormerDisks, d.base.FormerDisks, FormerDisk{ID: id, Version: recorded}, getFormerDiskKey)
	if len(d.FormerDisks) > maxFormerDiskCount {
		oldest := slices.MinFunc(d.FormerDisks, func(left, right FormerDisk) int { return cmp.Compare(left.Version, right.Version) })
		removeSorted(&d.FormerDisks, d.base.FormerDisks, oldest.ID, getFormerDiskKey)
	}
}
