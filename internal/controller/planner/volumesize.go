package planner

import "tenure/internal/cluster/clustermap"

const (
	// A volume takes at most 1/minVolumesPerDisk of a disk, or minVolumeBytes. Space is freed a volume
	// at a time, so that keeps the open and the partly expired volumes a small part of any disk. It also keeps the
	// largest replica well below the headroom that relocation needs, down to the smallest disk_quota of 16 MiB.
	minVolumesPerDisk = 64
	minVolumeBytes    = 256 << 10
	// Above Options.VolumeCapacityBytes, a volume takes at most 1/grownVolumesPerDisk of a disk,
	// and 1/grownVolumesPerClass of what a server holds of its class. See journal/volume-sizes.md.
	grownVolumesPerDisk  = 128
	grownVolumesPerClass = 32
	// oversizeFactor is how far the capacity of an open volume may exceed what its class warrants.
	oversizeFactor = 4
)

// volumeSizer chooses the capacities of one round. They grow with the stored data until they are a fixed part of a disk,
// so the number of volumes follows the servers, and the space that open volumes withhold from collection follows the data.
type volumeSizer struct {
	options *Options
	// classBytes is the mean capacity of the sealed replicas on a server, by class. It exceeds their size if volumes were sealed early.
	classBytes [clustermap.ClassCount]int64
	// usedBytes is the mean size of the replicas on a writable server.
	usedBytes int64
}

func newVolumeSizer(options *Options, index *volumeIndex, writable []*serverState) *volumeSizer {
	sizer := &volumeSizer{options: options}
	for class := range clustermap.ClassCount {
		sizer.classBytes[class] = index.sealedBytes[class] / int64(max(1, len(index.current.StorageServers)))
	}
	for _, server := range writable {
		sizer.usedBytes += server.status.UsedBytes / int64(len(writable))
	}
	return sizer
}

// computeCapacity returns the capacity of a new volume of class on replicas.
func (s *volumeSizer) computeCapacity(class clustermap.VolumeClass, replicas serverList) int64 {
	diskBytes := replicas[0].status.CapacityBytes
	for _, server := range replicas {
		diskBytes = min(diskBytes, server.status.CapacityBytes)
	}
	initialBytes := min(s.options.VolumeCapacityBytes, max(minVolumeBytes, diskBytes/minVolumesPerDisk))
	grownBytes := min(s.options.MaxVolumeCapacityBytes, diskBytes/grownVolumesPerDisk, min(s.classBytes[class], s.usedBytes)/grownVolumesPerClass)
	return max(initialBytes, grownBytes)
}

// isOversized reports whether the class of an open volume has lost most of its data. A trickle of writes would keep that volume,
// and its garbage, from being collected. The answer depends only on the map, since a new controller lacks the servers' sizes.
func (s *volumeSizer) isOversized(volume *clustermap.Volume) bool {
	warrantedBytes := max(s.options.VolumeCapacityBytes, s.classBytes[volume.Class]/grownVolumesPerClass)
	return s.options.MaxVolumeCapacityBytes > 0 && volume.CapacityBytes > oversizeFactor*warrantedBytes
}
