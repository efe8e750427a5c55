package localstore

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

// memoryAvailableBytes is what a MemoryDisk reports unless it is full.
const memoryAvailableBytes = 1 << 40

const stallPollInterval = 50 * time.Millisecond

// MemoryDisk is a deterministic disk for tests and simulation. It outlives the
// Stores that are opened on it.
type MemoryDisk struct {
	mutex        sync.Mutex
	classes      [backendrpc.ClassCount]map[string][]byte
	usedBytes    int64
	valueBytes   [backendrpc.ClassCount]int64
	commitCounts backendrpc.CommitCounts
	generation   int
	isFull       bool
	spaceLevel   backend.SpaceLevel
	// reserveStart is 0, or the used bytes at which Usage.SpareBytes ends.
	reserveStart int64
	faults       DiskFaults
}

// DiskFaults makes a MemoryDisk misbehave under its open Store.
type DiskFaults struct {
	FailsReads bool
	// LacksDescriptors makes a read fail with EMFILE.
	LacksDescriptors bool
	// FailsWrites makes a commit fail, after it was applied if AppliesFailedWrites.
	FailsWrites, AppliesFailedWrites bool
	// StallsWrites makes a commit wait until it is cleared.
	StallsWrites bool
}

// ErrInjected is the error of a call that DiskFaults makes fail.
var ErrInjected = errors.New("injected input/output error")

// SetFaults replaces the faults of the disk.
func (d *MemoryDisk) SetFaults(faults DiskFaults) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.faults = faults
}

// GetFaults returns the faults of the disk.
func (d *MemoryDisk) GetFaults() DiskFaults {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.faults
}

// NewMemoryDisk returns an empty disk.
func NewMemoryDisk() *MemoryDisk {
	disk := &MemoryDisk{}
	for class := range disk.classes {
		disk.classes[class] = map[string][]byte{}
	}
	return disk
}

// Open calls Crash and returns a Store whose commits take syncDuration. A commit
// becomes durable halfway, so a crash may lose it or leave it unacknowledged.
func (d *MemoryDisk) Open(runtime sched.Runtime, syncDuration time.Duration) Store {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.generation++
	return &memoryStore{disk: d, generation: d.generation, runtime: runtime, syncDuration: syncDuration}
}

// Crash closes the open Store and loses its unsynced commits.
func (d *MemoryDisk) Crash() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.generation++
}

// Clone returns a new disk with the current durable contents.
func (d *MemoryDisk) Clone() *MemoryDisk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := &MemoryDisk{usedBytes: d.usedBytes, valueBytes: d.valueBytes, commitCounts: d.commitCounts}
	for class, values := range d.classes {
		clone.classes[class] = maps.Clone(values)
	}
	return clone
}

// GetCommitCount returns what Store.GetCommitCount does.
func (d *MemoryDisk) GetCommitCount(class backend.Class) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.commitCounts[class]
}

// SetFull sets whether CheckSpace fails.
func (d *MemoryDisk) SetFull(isFull bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFull = isFull
}

// SetSpaceLevel sets Usage.Level.
func (d *MemoryDisk) SetSpaceLevel(level backend.SpaceLevel) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.spaceLevel = level
}

// SetReserveStart sets the used bytes at which the disk has nothing to spare.
func (d *MemoryDisk) SetReserveStart(usedBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reserveStart = usedBytes
}

// CorruptValues inverts one bit in every non-empty value of class.
func (d *MemoryDisk) CorruptValues(class backend.Class) { d.CorruptValuesWithPrefix(class, "") }

// CorruptValuesWithPrefix is CorruptValues for the keys that start with prefix.
func (d *MemoryDisk) CorruptValuesWithPrefix(class backend.Class, prefix string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, value := range d.classes[class] {
		if len(value) > 0 && strings.HasPrefix(key, prefix) {
			d.classes[class][key] = append([]byte{value[0] ^ 1}, value[1:]...)
		}
	}
}

type memoryStore struct {
	disk         *MemoryDisk
	generation   int
	runtime      sched.Runtime
	syncDuration time.Duration
}

func (s *memoryStore) accessClass(class backend.Class, access func(values map[string][]byte)) error {
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	if s.generation != s.disk.generation {
		return ErrClosed
	}
	access(s.disk.classes[class])
	return nil
}

func (s *memoryStore) ScanKeys(class backend.Class, visit func(key string) error) error {
	var keys []string
	if err := s.accessClass(class, func(values map[string][]byte) { keys = slices.Sorted(maps.Keys(values)) }); err != nil {
		return err
	}
	for _, key := range keys {
		if err := visit(key); err != nil {
			return err
		}
	}
	return nil
}

func (s *memoryStore) Read(class backend.Class, key []byte) (*buffer.Buffer, error) {
	var value []byte
	var found bool
	if err := s.accessClass(class, func(values map[string][]byte) { value, found = values[string(key)] }); err != nil {
		return nil, err
	}
	if s.disk.GetFaults().FailsReads {
		return nil, ErrInjected
	}
	if s.disk.GetFaults().LacksDescriptors {
		return nil, syscall.EMFILE
	}
	if !found {
		return nil, ErrNotFound
	}
	return buffer.Wrap(value), nil
}

func (s *memoryStore) ReadUncached(class backend.Class, key []byte) (*buffer.Buffer, error) {
	return s.Read(class, key)
}

func (*memoryStore) ScrubMetadata() {}

func (s *memoryStore) ReadCachedRange(class backend.Class, key []byte, checksum uint64, selected backend.GetOptions) *buffer.Buffer {
	value := s.ReadCached(class, key)
	defer value.Release()
	if value == nil || backendrpc.ComputeChecksum(value.Bytes) != checksum {
		return nil
	}
	return buffer.Clone(selected.ClipValue(value.Bytes))
}

// ReadCached finds only the values of even length, so that tests take both paths of a read.
func (s *memoryStore) ReadCached(class backend.Class, key []byte) *buffer.Buffer {
	if value, err := s.Read(class, key); err == nil && len(value.Bytes)%2 == 0 {
		return value
	}
	return nil
}

func (s *memoryStore) Commit(class backend.Class, mutations []Mutation) error {
	s.runtime.Sleep(s.syncDuration / 2)
	faults := s.disk.GetFaults()
	for ; faults.StallsWrites; faults = s.disk.GetFaults() {
		s.runtime.Sleep(stallPollInterval)
	}
	if faults.FailsWrites && !faults.AppliesFailedWrites {
		return ErrInjected
	}
	err := s.accessClass(class, func(values map[string][]byte) {
		s.disk.commitCounts[class]++
		for _, mutation := range mutations {
			if previous, exists := values[string(mutation.Key)]; exists {
				s.disk.usedBytes -= int64(len(mutation.Key) + len(previous))
				s.disk.valueBytes[class] -= int64(len(previous))
			}
			if mutation.Remove {
				delete(values, string(mutation.Key))
			} else {
				values[string(mutation.Key)] = bytes.Clone(mutation.Value)
				s.disk.usedBytes += int64(len(mutation.Key) + len(mutation.Value))
				s.disk.valueBytes[class] += int64(len(mutation.Value))
			}
		}
	})
	s.runtime.Sleep(s.syncDuration / 2)
	if err == nil && faults.FailsWrites {
		return ErrInjected
	}
	return err
}

func (s *memoryStore) GetCommitCount(class backend.Class) uint64 { return s.disk.GetCommitCount(class) }

func (s *memoryStore) CheckSpace(backend.Class) error {
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	if s.disk.isFull {
		return backendrpc.ErrDiskFull
	}
	return nil
}

func (s *memoryStore) GetUsage() Usage {
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	usage := Usage{UsedBytes: s.disk.usedBytes, Level: s.disk.spaceLevel}
	usage.ValueBytes, usage.SpareBytes = s.disk.valueBytes[backend.ClassIndex], max(0, cmp.Or(s.disk.reserveStart, memoryAvailableBytes)-s.disk.usedBytes)
	if s.disk.isFull {
		usage.Level = backend.SpaceExhausted
	} else {
		usage.AvailableBytes = memoryAvailableBytes
	}
	return usage
}
