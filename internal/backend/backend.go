package backend

// MaxValueBytes limits the size of one value.
const MaxValueBytes = 16 << 20

// Class is the scheduling priority of a Partition. It has no effect on the guarantee.
type Class uint8

// The classes, in the order in which a recovering replica catches up.
const (
	ClassControl Class = iota // Ballots, proposals and maps.
	ClassLog                  // Commit logs and their fences.
	ClassIndex                // Sorted runs and manifests.
)

// Partition names a set of keys that can be listed together.
type Partition struct {
	Class Class
	Name  string
}

// Backend is safe for concurrent use. Every call blocks for a bounded time.
// Neither side modifies a value after it is passed or returned.
type Backend interface {
	// Put stores value under key.
	Put(partition Partition, key string, value []byte) error
	// Get returns the value of key, or found == false.
	Get(partition Partition, key string, options GetOptions) (value []byte, found bool, err error)
	// Delete removes keys, in no particular order and not atomically.
	Delete(partition Partition, keys ...string) error
	// List returns, in ascending order, the first limit keys that start with
	// prefix and are greater than after. It returns fewer only if no more exist.
	List(partition Partition, prefix, after string, limit int) (keys []string, err error)
}

// GetOptions adjusts how a get is executed.
type GetOptions struct {
	// KnownToExist states that key is written once and that its put has succeeded,
	// so the first replica that has it may answer alone.
	KnownToExist bool
	// Background states that no client waits for the value.
	Background bool
	// Offset and Length select a byte range, which is clipped to the value. A
	// Length of 0 selects the rest of it. A range requires KnownToExist.
	Offset, Length int
	// Allocate, if set, may be called once for the memory of the value that Get returns.
	Allocate func(size int) []byte
}

// ClipValue returns the range of value that Offset and Length, which are not negative, select.
func (o GetOptions) ClipValue(value []byte) []byte {
	value = value[min(o.Offset, len(value)):]
	if o.Length > 0 {
		return value[:min(o.Length, len(value))]
	}
	return value
}

// SpaceLevel tells the backend's users what they should stop putting.
type SpaceLevel uint8

// The levels, in the order in which a disk reaches them.
const (
	SpaceSufficient SpaceLevel = iota
	SpaceLow                   // Only the reserve for deletes, flushes and takeovers is left.
	SpaceExhausted             // The outcomes of deletes have used their part of the reserve.
)

// Hints is advice that a backend gives besides its four calls. No guarantee depends on it, and the zero value gives none.
type Hints struct {
	// GetSpaceLevel never blocks.
	GetSpaceLevel func() SpaceLevel
	// IsPreferred reports whether this process should use partition, where it has the choice, to spread load evenly.
	// About one random name in 256 is preferred.
	IsPreferred func(partition Partition) bool
}
