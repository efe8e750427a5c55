package storage

import "tenure/internal/storage/record"

const (
	// headroomDivisor is the lowest ratio of the capacity to the headroom.
	headroomDivisor = 8
	// condemnedDivisor is the lowest ratio of the capacity to the additional headroom for condemned volumes.
	condemnedDivisor = 16
	// remainderDivisor is the lowest ratio of the capacity to the free space that counts as none.
	remainderDivisor = 64
)

// diskSpace is an estimate of the space that writes may use.
type diskSpace struct {
	capacityBytes, freeBytes int64
	// headroomBytes is the space beyond freeBytes that only relocation may use.
	headroomBytes int64
}

// computeSpace applies the reserve, the quota and the headroom to the figures of the file system. usedBytes is the size
// of all replicas, and condemnedBytes that of the condemned ones. Those are freed only after their last live
// piece has moved, so the headroom grows by their size. Otherwise clients could take the space that their relocation needs.
func computeSpace(capacityBytes, freeBytes, usedBytes, condemnedBytes int64, options *Options) diskSpace {
	freeBytes -= options.ReserveBytes
	if limit := options.MaxUsedBytes; limit > 0 {
		capacityBytes, freeBytes = min(capacityBytes, limit), min(freeBytes, limit-usedBytes)
	}
	headroomBytes := min(freeBytes, min(options.MaxHeadroomBytes, capacityBytes/headroomDivisor)+min(condemnedBytes, capacityBytes/condemnedDivisor))
	// A remainder that is too small for most appends would make the server alternate between full and not full.
	dropRemainder := func(byteCount int64) int64 {
		if byteCount < min(chunkRecordCount*record.Size, capacityBytes/remainderDivisor) {
			return 0
		}
		return byteCount
	}
	return diskSpace{capacityBytes: capacityBytes, freeBytes: dropRemainder(freeBytes - headroomBytes), headroomBytes: dropRemainder(headroomBytes)}
}

// allocateBytes takes size bytes. If they do not fit, it returns false and sets the free space to 0.
func (d *diskSpace) allocateBytes(size int64, mayUseHeadroom bool) bool {
	switch {
	case d.freeBytes >= size:
		d.freeBytes -= size
	case mayUseHeadroom && d.headroomBytes >= size:
		d.headroomBytes -= size
	default:
		d.freeBytes = 0
		return false
	}
	return true
}
