// Package diskstore implements localstore.Store with one value log per class,
// so that a log commit never waits for index blocks. It also accounts for the disk's space.
package diskstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/valuelog"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/sched"
)

const valuesDirectoryName = "values"

// Options tunes a Store.
type Options struct {
	// MeasureDisk returns the capacity and the free space of the file system at path.
	MeasureDisk func(path string) (capacityBytes, availableBytes int64, err error)
	// MeasureAllocatableBytes returns how many of maxBytes a new file at path can get. A user's or a group's quota shows only in this way.
	MeasureAllocatableBytes func(path string, maxBytes int64) int64
	// ReservedBytes, or a quarter of a smaller capacity, is the free space that is kept for deletes, flushes and
	// takeovers. A tenth of the used space is added for merges. Below their sum, the level is backend.SpaceLow.
	ReservedBytes int64
	// MaxUsedBytes, if positive, limits the capacity.
	MaxUsedBytes int64
	// MaxOpenFiles limits the segments of all classes that stay open for reading.
	MaxOpenFiles int
	// UsageInterval is the period between measurements of disk space.
	UsageInterval time.Duration
	// MaintenanceInterval and RelocationAge are those of valuelog.Options.
	MaintenanceInterval, RelocationAge time.Duration
}

// GetDefaultOptions returns the production Options. A log batch is deleted within RelocationAge, and so is never moved.
func GetDefaultOptions() Options {
	return Options{
		MeasureDisk: measureDisk, MeasureAllocatableBytes: measureAllocatableBytes, ReservedBytes: 1 << 30, UsageInterval: 250 * time.Millisecond,
		MaintenanceInterval: time.Second, RelocationAge: time.Minute, MaxOpenFiles: 6144,
	}
}

// classSettings is what differs between the classes.
type classSettings struct {
	directoryName string
	log           valuelog.Options
	// reserveDivisor selects the fraction of spaceMonitor.limitBaseBytes below which the class refuses values.
	reserveDivisor int64
}

// Only the log class is prewritten: that doubles the writes of a growing store, and only a log put has a client waiting.
var settingsByClass = [backendrpc.ClassCount]classSettings{
	backend.ClassControl: {directoryName: "control", reserveDivisor: 64, log: valuelog.Options{SegmentBytes: 4 << 20, MaxFreeSegments: 1}},
	backend.ClassLog:     {directoryName: "log", reserveDivisor: 32, log: valuelog.Options{SegmentBytes: 8 << 20, MaxFreeSegments: 12, IsPrewritten: true}},
	backend.ClassIndex:   {directoryName: "index", reserveDivisor: 16, log: valuelog.Options{SegmentBytes: 32 << 20, MaxFreeSegments: 2}},
}

// Dependencies is what a Store runs on.
type Dependencies struct {
	Runtime sched.Runtime
	Queue   *diskio.Queue
	Logger  *slog.Logger
}

// Store implements localstore.Store.
type Store struct {
	logs    [backendrpc.ClassCount]*valuelog.Log
	space   *spaceMonitor
	closing chan struct{}
	// valuesDirectory identifies the directory of the logs, which an unmount or a deletion replaces.
	valuesDirectory fs.FileInfo
	// measuredLogBytes is the size of the logs at the last measurement of free space.
	measuredLogBytes atomic.Int64
	// isOpen is set once logs is complete.
	isOpen atomic.Bool
	// isDetached means that the open files are no longer where the next start would look for them.
	isDetached atomic.Bool
}

// Open opens or creates the logs below directory, and imports any Pebble databases. On a full disk it waits for space.
func Open(directory string, dependencies Dependencies, options Options) (*Store, error) {
	s := &Store{space: &spaceMonitor{directory: directory, options: options, logger: dependencies.Logger}, closing: make(chan struct{})}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := s.space.measureUsage(0); err != nil {
		return nil, err
	}
	err := sched.RunParallel(dependencies.Runtime, len(s.logs), len(s.logs), func(class int) (err error) {
		settings := settingsByClass[class]
		settings.log.MaintenanceInterval, settings.log.RelocationAge = options.MaintenanceInterval, options.RelocationAge
		settings.log.GetRelocatableBytes, settings.log.MaxOpenReaders = s.getRelocatableBytes, options.MaxOpenFiles/len(s.logs)
		path := filepath.Join(directory, valuesDirectoryName, settings.directoryName)
		if err = os.MkdirAll(path, 0o700); err == nil {
			s.logs[class], err = valuelog.Open(valuelog.NewDirectory(path, dependencies.Runtime, dependencies.Queue), dependencies.Runtime, s.space, settings.log)
		}
		if err != nil {
			return fmt.Errorf("open %s (a damaged disk can be emptied, and is then refilled from the peers): %w", path, err)
		}
		return nil
	})
	for _, path := range []string{filepath.Join(directory, valuesDirectoryName), directory, filepath.Dir(directory)} {
		err = errors.Join(err, diskio.SyncDirectory(path))
	}
	for class := 0; class < len(s.logs) && err == nil; class++ {
		err = s.importDatabase(class)
	}
	if err == nil {
		s.valuesDirectory, err = os.Stat(filepath.Join(directory, valuesDirectoryName))
	}
	if err == nil {
		err = s.measureUsage()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.isOpen.Store(true)
	go s.monitorUsage()
	return s, nil
}

// Close waits for the calls in progress. Later calls return localstore.ErrClosed. Call it once.
func (s *Store) Close() (err error) {
	close(s.closing)
	for _, log := range s.logs {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	return err
}

// measureUsage counts every file in the directory but the ballast. The logs know the sizes of theirs.
func (s *Store) measureUsage() error {
	logBytes := s.getLogBytes()
	defer s.measuredLogBytes.Store(logBytes)
	return s.space.measureUsage(logBytes + measureFileBytes(s.space.directory, []string{valuesDirectoryName, ballastName}))
}

func (s *Store) getLogBytes() (logBytes int64) {
	for _, log := range s.logs {
		logBytes += log.GetUsedBytes()
	}
	return logBytes
}

func (s *Store) getGrownBytes() int64 { return max(0, s.getLogBytes()-s.measuredLogBytes.Load()) }

// getRelocatableBytes keeps a relocation from taking the last block, after which not even a tombstone could be stored.
func (s *Store) getRelocatableBytes() int64 {
	if !s.isOpen.Load() {
		return 0
	}
	return s.space.diskAvailableBytes.Load() - s.getGrownBytes() - s.space.getRequiredBytes(backend.ClassControl)/2
}

// measureFileBytes sums the sizes of the files below directory, apart from its entries with skippedNames.
// It ignores errors, since a file of another program may vanish or be unreadable.
func measureFileBytes(directory string, skippedNames []string) (totalBytes int64) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if slices.Contains(skippedNames, entry.Name()) {
			continue
		} else if entry.IsDir() {
			totalBytes += measureFileBytes(filepath.Join(directory, entry.Name()), nil)
		} else if info, err := entry.Info(); err == nil {
			totalBytes += info.Size()
		}
	}
	return totalBytes
}

func (s *Store) monitorUsage() {
	for {
		select {
		case <-s.closing:
			return
		case <-time.After(s.space.options.UsageInterval):
		}
		if current, err := os.Stat(filepath.Join(s.space.directory, valuesDirectoryName)); errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(current, s.valuesDirectory) {
			s.isDetached.Store(true)
			return
		}
		if err := s.measureUsage(); err != nil {
			s.space.logger.Warn("disk usage is unknown", "error", err)
		}
	}
}

// ScanKeys implements localstore.Store.
func (s *Store) ScanKeys(class backend.Class, visit func(key string) error) error {
	for _, key := range s.logs[class].ListKeys() {
		if err := visit(key); err != nil {
			return err
		}
	}
	return nil
}

// Read implements localstore.Store.
func (s *Store) Read(class backend.Class, key []byte) (*buffer.Buffer, error) {
	return s.logs[class].Read(key)
}

// ReadCached implements localstore.Store.
func (s *Store) ReadCached(class backend.Class, key []byte) *buffer.Buffer {
	return s.logs[class].ReadCached(key)
}

// ReadCachedRange implements localstore.Store.
func (s *Store) ReadCachedRange(class backend.Class, key []byte, checksum uint64, selected backend.GetOptions) *buffer.Buffer {
	return s.logs[class].ReadCachedRange(key, checksum, selected)
}

// ReadUncached implements localstore.Store.
func (s *Store) ReadUncached(class backend.Class, key []byte) (*buffer.Buffer, error) {
	return s.logs[class].ReadUncached(key)
}

// ScrubMetadata implements localstore.Store.
func (s *Store) ScrubMetadata() {
	for _, log := range s.logs {
		log.ScrubMetadata()
	}
}

// Commit implements localstore.Store.
func (s *Store) Commit(class backend.Class, mutations []localstore.Mutation) error {
	if s.isDetached.Load() {
		return fmt.Errorf("the directory %s was deleted, replaced or unmounted", s.space.directory)
	}
	return s.logs[class].Commit(mutations)
}

// GetCommitCount implements localstore.Store.
func (s *Store) GetCommitCount(class backend.Class) uint64 { return s.logs[class].GetCommitCount() }

// CheckSpace implements localstore.Store.
func (s *Store) CheckSpace(class backend.Class) error {
	return s.space.checkSpace(class, s.getGrownBytes())
}

// GetUsage implements localstore.Store.
func (s *Store) GetUsage() localstore.Usage {
	usage := s.space.getUsage()
	usage.ValueBytes = s.logs[backend.ClassIndex].GetValueBytes()
	return usage
}
