// Package pebblestore implements localstore.Store with one Pebble database per
// class, so that a log commit shares no WAL, memtable or write stall with index blocks.
package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/buffer"
)

// Store implements localstore.Store.
type Store struct {
	directory string
	options   Options
	logger    *slog.Logger
	closing   chan struct{}

	space           *spaceMonitor
	backgroundError atomic.Pointer[backgroundError]
	// hasRemovals is set, per class, by a removal since the last periodic flush.
	hasRemovals [backendrpc.ClassCount]atomic.Bool
	pacers      [backendrpc.ClassCount]writePacer

	// closeMutex is held for reading during every use of a database.
	closeMutex sync.RWMutex
	databases  [backendrpc.ClassCount]*pebble.DB
}

// Open opens or creates the databases below directory. On a full disk it waits for space.
func Open(directory string, options Options, logger *slog.Logger) (*Store, error) {
	s := &Store{directory: directory, options: options, logger: logger, closing: make(chan struct{})}
	s.space = &spaceMonitor{directory: directory, options: options, logger: logger}
	fileSystem := vfs.OnDiskFull(options.FileSystem, s.waitForSpace)
	var errs [backendrpc.ClassCount]error
	var opens sync.WaitGroup
	for index := range s.databases {
		class := backend.Class(index)
		opens.Go(func() {
			path := fileSystem.PathJoin(directory, getClassSettings(class).directoryName)
			pebbleOptions := buildPebbleOptions(class, pacingFileSystem{fileSystem, &s.pacers[class]}, logger)
			s.pacers[class].trackWriteStalls(pebbleOptions.EventListener)
			pebbleOptions.EventListener.BackgroundError = s.recordBackgroundError
			if s.databases[class], errs[class] = pebble.Open(path, pebbleOptions); errs[class] != nil {
				errs[class] = fmt.Errorf("open backend database %s: %w", path, markCorruption(errs[class]))
			}
			s.pacers[class].isEnabled.Store(true)
		})
	}
	opens.Wait()
	if err := errors.Join(errors.Join(errs[:]...), s.space.measureUsage()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	go s.monitorUsage()
	go s.flushRemovals()
	return s, nil
}

// Close waits for the calls in progress. Later calls return localstore.ErrClosed. Call it once.
func (s *Store) Close() error {
	close(s.closing)
	for class := range s.pacers {
		s.pacers[class].isEnabled.Store(false)
	}
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	var err error
	for class, database := range s.databases {
		if database != nil {
			err = errors.Join(err, database.Close())
			s.databases[class] = nil
		}
	}
	return err
}

func (s *Store) useDatabase(class backend.Class, use func(database *pebble.DB) error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.databases[class] == nil {
		return localstore.ErrClosed
	}
	return markCorruption(use(s.databases[class]))
}

func markCorruption(err error) error {
	if err != nil && pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", backendrpc.ErrCorrupt, err)
	}
	return err
}

// ScanKeys implements localstore.Store. It reads no separated value.
func (s *Store) ScanKeys(class backend.Class, visit func(key []byte) error) error {
	return s.useDatabase(class, func(database *pebble.DB) error {
		iterator, err := database.NewIter(nil)
		if err != nil {
			return err
		}
		for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
			err = visit(iterator.Key())
		}
		return errors.Join(err, iterator.Close())
	})
}

// Read implements localstore.Store.
func (s *Store) Read(class backend.Class, key []byte) (value *buffer.Buffer, err error) {
	err = s.useDatabase(class, func(database *pebble.DB) error {
		stored, closer, err := database.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return localstore.ErrNotFound
		} else if err != nil {
			return err
		}
		value = buffer.Allocate(len(stored))
		copy(value.Bytes, stored)
		return closer.Close()
	})
	return value, err
}

// Commit implements localstore.Store.
func (s *Store) Commit(class backend.Class, mutations []localstore.Mutation) error {
	const batchHeaderBytes, mutationOverheadBytes = 12, 24
	size := batchHeaderBytes
	for _, mutation := range mutations {
		size += mutationOverheadBytes + len(mutation.Key) + len(mutation.Value)
	}
	s.pacers[class].committedBytes.Add(int64(size))
	return s.useDatabase(class, func(database *pebble.DB) error {
		batch := database.NewBatch(pebble.WithInitialSizeBytes(size))
		var err error
		hasRemovals := false
		for _, mutation := range mutations {
			if mutation.Remove {
				hasRemovals = true
				err = errors.Join(err, batch.Delete(mutation.Key, nil))
			} else {
				err = errors.Join(err, batch.Set(mutation.Key, mutation.Value, nil))
			}
		}
		if err == nil {
			err = batch.Commit(pebble.Sync)
		}
		if hasRemovals {
			s.hasRemovals[class].Store(true)
		}
		return errors.Join(err, batch.Close())
	})
}
