package storage

import "tenure/internal/storage/record"

const (
	// headroomDivisor is the lowest ratio of the capacity to the headroom.
	headroomDivisor = 8
	// condemnedDivisor is the lowest ratio of the capacity to the additional headroom for condemned volumes.
	condemnedDivisor = 16
	// collectionDivisor is the ratio of the whole headroom to the part that repair leaves to relocation.
	collectionDivisor = 2
	// remainderDivisor is the lowest ratio of the capacity to the free space that counts as none.
	remainderDivisor = 64
)

// diskSpace is an estimate of the space that writes may use.
type diskSpace struct {
	capacityBytes, freeBytes int64
	// headroomBytes is the space beyond freeBytes that relocation may use. Repair may use what exceeds collectionBytes.
	headroomBytes, collectionBytes int64
	// refillBytes is the space beyond both that is reserved for the records which replicas have yet to fetch.
	refillBytes int64
}

// replicaUsage sums the replicas of a server.
type replicaUsage struct {
	// usedBytes is the size of all replicas, and condemnedBytes that of the condemned ones.
	usedBytes, condemnedBytes int64
	// maxCapacityBytes is the highest capacity of a listed volume.
	maxCapacityBytes int64
}

// computeSpace applies the reserve, the quota and the headroom to the figures of the file system. A condemned replica is freed only after its last
// live piece has moved, so the headroom grows by the size of those. Otherwise clients could take the space that their relocation needs.
func computeSpace(capacityBytes, freeBytes int64, usage replicaUsage, options *Options) diskSpace {
	freeBytes -= options.ReserveBytes
	if limit := options.MaxUsedBytes; limit > 0 {
		capacityBytes, freeBytes = min(capacityBytes, limit), min(freeBytes, limit-usage.usedBytes)
	}
	expectedHeadroomBytes := max(options.MinHeadroomBytes, options.HeadroomVolumeCount*usage.maxCapacityBytes)
	wholeHeadroomBytes := min(expectedHeadroomBytes, capacityBytes/headroomDivisor) + min(usage.condemnedBytes, capacityBytes/condemnedDivisor)
	headroomBytes := min(freeBytes, wholeHeadroomBytes)
	space := diskSpace{capacityBytes: capacityBytes, collectionBytes: wholeHeadroomBytes / collectionDivisor}
	space.freeBytes, space.headroomBytes = space.dropRemainder(freeBytes-headroomBytes), space.dropRemainder(headroomBytes)
	return space
}

// dropRemainder returns 0 for a byteCount that is too small for most appends. It would make the server alternate between full and not full.
func (d *diskSpace) dropRemainder(byteCount int64) int64 {
	if byteCount < min(chunkRecordCount*record.Size, d.capacityBytes/remainderDivisor) {
		return 0
	}
	return byteCount
}

func (d *diskSpace) getRepairHeadroomBytes() int64 { return max(0, d.headroomBytes-d.collectionBytes) }

// reserveRefillBytes moves space between freeBytes and refillBytes, so that the latter covers as much of neededBytes as it can.
func (d *diskSpace) reserveRefillBytes(neededBytes int64) {
	if neededBytes > 0 || d.refillBytes > 0 {
		availableBytes := d.freeBytes + d.refillBytes
		d.freeBytes = d.dropRemainder(availableBytes - neededBytes)
		d.refillBytes = availableBytes - d.freeBytes
	}
}

// allocateRepairBytes takes size bytes from refillBytes, then from freeBytes, and then from the headroom. It returns false if they do not fit.
func (d *diskSpace) allocateRepairBytes(size int64) bool {
	if size > d.refillBytes+d.freeBytes+d.getRepairHeadroomBytes() {
		return false
	}
	for _, pool := range []*int64{&d.refillBytes, &d.freeBytes, &d.headroomBytes} {
		taken := min(size, *pool)
		*pool, size = *pool-taken, size-taken
	}
	return true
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

// The methods below require t.mutex.

// allocateSpace takes the space for a write to v. A record that the replica should hold already counts as used, so its repair needs none.
func (t *replicaTable) allocateSpace(v *volume, added *write) bool {
	size := int64(len(added.records))
	if added.isAppend() {
		return t.space.allocateBytes(size, added.mayUseHeadroom)
	}
	size = record.Set{added.address.GetRange(size / record.Size)}.Subtract(v.stored).GetCount() * record.Size
	if v.listed || v.isRepairCopy {
		return t.space.allocateRepairBytes(size)
	}
	return t.space.allocateBytes(size, false)
}

// isUnmeasured reports whether v is on a replacement disk, and does not know yet how much it has to fetch.
func (t *replicaTable) isUnmeasured(v *volume) bool {
	return v.listed && !v.isCaughtUp() && v.loadState == loaded && !v.isMeasured && !t.isAssigned(v)
}

// reserveRefillSpace takes from clients the space that catch-up and the copies of repair still need.
func (t *replicaTable) reserveRefillSpace() {
	var neededBytes int64
	for _, v := range t.volumes {
		if t.isUnmeasured(v) {
			neededBytes += max(0, v.entry.CapacityBytes-v.usedBytes)
		} else if !v.isCaughtUp() && (v.listed || v.isRepairCopy) {
			neededBytes += max(0, v.expectedBytes-v.usedBytes)
		}
	}
	t.space.reserveRefillBytes(neededBytes)
}
