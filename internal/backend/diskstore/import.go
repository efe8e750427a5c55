package diskstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/diskio"
)

const (
	importedSuffix = ".imported"
	// importCommitBytes is copied by one commit.
	importCommitBytes = 4 << 20
	// importGarbageRatio is the share of deleted values at which Pebble stops rewriting blob files. It is
	// below the share of free space at which a server refuses deletes.
	importGarbageRatio     = 0.01
	compactionPollInterval = 10 * time.Millisecond
	// An import needs 1/importSpaceDivisor of the databases' size as free space, and importSlackBytes for its first segments.
	// With less, the number of times that it rewrites the remaining values grows without bound.
	importSpaceDivisor = 2
	importSlackBytes   = 64 << 20
)

// importer moves the contents of one Pebble database into a value log. After a crash it copies
// the remaining keys again, which is safe because the server has not started yet.
type importer struct {
	fileSystem vfs.FS
	logger     *slog.Logger
	// commit returns once mutations are durable in the value log.
	commit func(mutations []localstore.Mutation) error
	// measureAvailableBytes returns the free space of the disk.
	measureAvailableBytes func() (int64, error)
}

// CheckImportSpace fails if directory has Pebble databases whose import has not begun, and too little free space for it. It changes nothing.
func CheckImportSpace(directory string, options Options) error {
	if _, err := os.Stat(filepath.Join(directory, valuesDirectoryName)); err == nil {
		return nil
	}
	var databaseBytes int64
	for _, settings := range settingsByClass {
		databaseBytes += measureFileBytes(filepath.Join(directory, settings.directoryName), nil)
	}
	if databaseBytes == 0 {
		return nil
	}
	_, availableBytes, err := options.MeasureDisk(directory)
	if requiredBytes := databaseBytes/importSpaceDivisor + importSlackBytes; err == nil && availableBytes < requiredBytes {
		return fmt.Errorf("%w: converting the %d MiB that the first release stored in %s needs %d MiB of free space, and %d MiB are free; enlarge the disk. Nothing was changed",
			backendrpc.ErrDiskFull, databaseBytes>>20, directory, requiredBytes>>20, availableBytes>>20)
	}
	return err
}

// importDatabase imports the Pebble database of class, if there is one, and removes it.
func (s *Store) importDatabase(class int) error {
	path := filepath.Join(s.space.directory, settingsByClass[class].directoryName)
	if _, err := os.Stat(path); err == nil {
		s.space.logger.Info("converting a backend database of an earlier release", "path", path)
		s.space.releaseBallast()
		mover := importer{
			fileSystem: vfs.OnDiskFull(vfs.Default, func() { waitForSpace(s.space) }), logger: s.space.logger, commit: s.logs[class].Commit,
			measureAvailableBytes: func() (int64, error) {
				_, availableBytes, err := s.space.options.MeasureDisk(s.space.directory) // Options.MaxUsedBytes would only add rewrites.
				return availableBytes, err
			},
		}
		if err := mover.moveKeys(path); err != nil {
			if pebble.IsCorruptionError(err) {
				err = fmt.Errorf("%w: %w", backendrpc.ErrCorrupt, err)
			}
			return fmt.Errorf("convert the backend database %s (a damaged disk can be emptied, and is then refilled from the peers): %w", path, err)
		}
		if err := os.Rename(path, path+importedSuffix); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := diskio.SyncDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return os.RemoveAll(path + importedSuffix)
}

// moveKeys deletes the copied keys from the database only when their copies have taken half of the free space. Each blob
// file holds keys of the whole range, so every deletion rewrites most of the database, which needs the other half.
func (i importer) moveKeys(path string) error {
	var hasFailedRewrite atomic.Bool
	options := buildPebbleOptions(i.fileSystem, i.logger)
	options.EventListener.BackgroundError = func(err error) {
		if !hasFailedRewrite.Swap(true) {
			i.logger.Error("freeing the space of a backend database failed", "path", path, "error", err)
		}
	}
	database, err := pebble.Open(path, options)
	if err != nil {
		return err
	}
	for start := []byte{}; start != nil && err == nil; {
		var availableBytes int64
		var end []byte
		if availableBytes, err = i.measureAvailableBytes(); err == nil {
			end, err = i.copyKeys(database, start, availableBytes/2)
		}
		if end != nil && err == nil {
			err = freeKeys(database, start, end, &hasFailedRewrite)
		}
		start = end
	}
	return errors.Join(err, database.Close())
}

// copyKeys copies about stepBytes from start on, and at least one commit. It returns the first key that it has not copied, or nil.
func (i importer) copyKeys(database *pebble.DB, start []byte, stepBytes int64) (end []byte, err error) {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	if len(start) == 0 {
		iterator.First() // With the race detector, Pebble panics on a seek to the empty key.
	} else {
		iterator.SeekGE(start)
	}
	for range max(1, stepBytes/importCommitBytes) {
		var mutations []localstore.Mutation
		for size := 0; size < importCommitBytes && iterator.Valid(); iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return nil, err
			}
			mutations = append(mutations, localstore.Mutation{Key: bytes.Clone(iterator.Key()), Value: bytes.Clone(value)})
			size += len(iterator.Key()) + len(value)
		}
		if err := i.commit(mutations); err != nil || !iterator.Valid() {
			return nil, err
		}
	}
	return bytes.Clone(iterator.Key()), nil
}

// freeKeys deletes the keys from start to end, and waits until the background rewrites of blob files have freed their space.
// Pebble repeats a failed rewrite forever, so that ends the wait.
func freeKeys(database *pebble.DB, start, end []byte, hasFailedRewrite *atomic.Bool) error {
	if err := database.DeleteRange(start, end, pebble.Sync); err != nil {
		return err
	}
	if err := database.Compact(context.Background(), start, end, false); err != nil {
		return err
	}
	// A poll may fall between two rewrites, so two consecutive ones must find the same count.
	for idleCount := int64(-1); ; time.Sleep(compactionPollInterval) {
		switch metrics := database.Metrics(); {
		case hasFailedRewrite.Swap(false):
			return nil
		case metrics.Compact.NumInProgress > 0 || metrics.BlobFiles.Local.ObsoleteCount > 0:
		case metrics.Compact.Count == idleCount:
			return nil
		default:
			idleCount = metrics.Compact.Count
		}
	}
}

// waitForSpace blocks all writes of Pebble, which would exit on ENOSPC.
func waitForSpace(space *spaceMonitor) {
	for {
		space.ReportNoSpace()
		time.Sleep(space.options.UsageInterval)
		if _, availableBytes, err := space.options.MeasureDisk(space.directory); err == nil && availableBytes >= importCommitBytes {
			return
		}
	}
}

// buildPebbleOptions returns options that read the databases of earlier releases, and rewrite their blob files early.
func buildPebbleOptions(fileSystem vfs.FS, logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{
		FS: markerOrderingFileSystem{fileSystem}, FormatMajorVersion: pebble.FormatValueSeparation, Logger: pebbleLogger{logger},
		// The default listener exits. The read fails either way.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 1000, TargetGarbageRatio: importGarbageRatio}
	}
	return options
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: after a failed sync, the contents of the disk are unknown.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	panic(fmt.Sprintf(format, arguments...))
}
