package jsonpatch

import "tenure/internal/object"

// Upper bounds of the memory of a tree's parts, with the unused capacity of their slices and maps.
const (
	containerMemoryBytes = 384
	elementMemoryBytes   = 48
	// operationMemoryBytes covers a parsed operation, the child that it adds, and its rollback.
	operationMemoryBytes = 384
	tokenMemoryBytes     = 16
	// allocationDivisor is the ratio of a text's length to the most that the allocator adds to it.
	allocationDivisor = 4
)

// Meter is told what a patch costs while it runs.
type Meter interface {
	// ReserveMemory reports whether the document may have totalBytes of memory.
	ReserveMemory(totalBytes int64) bool
	// AddWork counts bytes that were read or allocated. It may block.
	AddWork(byteCount int)
}

// costs counts the memory of a Document, and the work of its current patch.
type costs struct {
	// Meter may be nil.
	Meter Meter
	// memoryBytes includes every allocation since the document was last plain text. It never subtracts a removed
	// value, because the rollback keeps that, and each remaining child keeps the whole text that it was part of.
	memoryBytes             int64
	readBytes, enteredBytes int
	// exceeded is set once the patch has passed a bound. Nothing is expanded after that, so its result is void.
	exceeded *Refusal
}

// chargeMemory reports whether the patch may continue, and allocate byteCount.
func (c *costs) chargeMemory(byteCount int) bool {
	switch c.memoryBytes += int64(byteCount); {
	case c.exceeded != nil:
	case c.memoryBytes > object.MaxPatchMemoryBytes:
		c.exceeded = newRefusal(object.ErrPatchLimit, "the values that the patch enters, adds and copies would take more than %d bytes of memory", object.MaxPatchMemoryBytes)
	case c.Meter == nil:
	case c.Meter.ReserveMemory(c.memoryBytes):
		c.Meter.AddWork(byteCount)
	default:
		c.exceeded = newRefusal(object.ErrOverloaded, "other documents use the memory that the patch needs")
	}
	return c.exceeded == nil
}

// chargeRead reports whether the patch may continue, and read byteCount of text.
func (c *costs) chargeRead(byteCount int) bool {
	return c.chargeWork(&c.readBytes, byteCount, object.MaxPatchReadBytes, "compares, copies and removes")
}

// chargeEntry is chargeRead for a container's text. A path reads a nested value once for each container around it.
func (c *costs) chargeEntry(byteCount int) bool {
	return c.chargeWork(&c.enteredBytes, byteCount, object.MaxPatchEnteredBytes, "enters")
}

func (c *costs) chargeWork(totalBytes *int, byteCount, limitBytes int, verbs string) bool {
	switch *totalBytes += byteCount; {
	case c.exceeded != nil:
	case *totalBytes > limitBytes:
		c.exceeded = newRefusal(object.ErrPatchLimit, "the patch would read more than %d bytes of the values that it %s", limitBytes, verbs)
	case c.Meter != nil:
		c.Meter.AddWork(byteCount)
	}
	return c.exceeded == nil
}

func getAllocatedBytes(length int) int { return length + length/allocationDivisor }

// getMemoryBytes returns the memory of p, which the document keeps through the texts and the names that p adds.
func (p *Patch) getMemoryBytes() (byteCount int) {
	for index := range p.operations {
		o := &p.operations[index]
		byteCount += operationMemoryBytes + cap(o.text) + tokenMemoryBytes*(cap(o.path)+cap(o.from)) + getAllocatedBytes(3*o.pointerBytes)
	}
	return byteCount
}
