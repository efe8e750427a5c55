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
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/valuelog"
	"tenure/internal/platform/diskio"
)

const (
	importedSuffix = ".imported"
	// importCommitBytes is copied by one commit.
	importCommitBytes = 4 << 20
	// importStepCommits is the number of commits after which the copied keys are deleted from the database.
	importStepCommits = 32
)

// importDatabase moves the contents of the Pebble database at path, if there is one, into log. It frees the database's
// space as it goes. After a crash it copies the remaining keys again, which is safe because the server has not started yet.
func importDatabase(path string, log *valuelog.Log, space *spaceMonitor) error {
	if _, err := os.Stat(path); err == nil {
		space.logger.Info("converting a backend database of an earlier release", "path", path)
		if err := moveDatabase(path, log, space); err != nil {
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

func moveDatabase(path string, log *valuelog.Log, space *spaceMonitor) error {
	fileSystem := vfs.OnDiskFull(vfs.Default, func() { waitForSpace(space) })
	database, err := pebble.Open(path, buildPebbleOptions(fileSystem, space.logger))
	if err != nil {
		return err
	}
	for start := []byte{}; start != nil && err == nil; {
		var end []byte
		if end, err = copyKeys(database, start, log); end != nil && err == nil {
			if err = database.DeleteRange(start, end, pebble.Sync); err == nil {
				err = database.Compact(context.Background(), start, end, false)
			}
		}
		start = end
	}
	return errors.Join(err, database.Close())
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

// copyKeys copies one step from start on. It returns the first key that it has not copied, or nil.
func copyKeys(database *pebble.DB, start []byte, log *valuelog.Log) (end []byte, err error) {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	iterator.SeekGE(start)
	for range importStepCommits {
		var mutations []localstore.Mutation
		for size := 0; size < importCommitBytes && iterator.Valid(); iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return nil, err
			}
			mutations = append(mutations, localstore.Mutation{Key: bytes.Clone(iterator.Key()), Value: bytes.Clone(value)})
			size += len(iterator.Key()) + len(value)
		}
		if err := log.Commit(mutations); err != nil || !iterator.Valid() {
			return nil, err
		}
	}
	return bytes.Clone(iterator.Key()), nil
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
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 1000, TargetGarbageRatio: 0.05}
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
