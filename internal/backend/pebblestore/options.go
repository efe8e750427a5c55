package pebblestore

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/backend"
)

const targetFileBytes = 256 << 20

// Options tunes a Store.
type Options struct {
	// FileSystem holds the databases.
	FileSystem vfs.FS
	// ReservedBytes, or a quarter of a smaller capacity, is the free space that is kept for deletes, flushes and
	// takeovers. A tenth of the used space is added for merges. Below their sum, the level is backend.SpaceLow.
	ReservedBytes int64
	// MaxUsedBytes, if positive, limits the capacity.
	MaxUsedBytes int64
	// UsageInterval is the period between measurements of disk space.
	UsageInterval time.Duration
	// FlushInterval is the longest time that a removal stays in a memtable, where it frees no space.
	FlushInterval time.Duration
}

// GetDefaultOptions returns the production Options.
func GetDefaultOptions() Options {
	return Options{FileSystem: vfs.Default, ReservedBytes: 1 << 30, UsageInterval: 250 * time.Millisecond, FlushInterval: 30 * time.Second}
}

// classSettings is what differs between the databases.
type classSettings struct {
	directoryName string
	memTableBytes uint64
	cacheBytes    int64
	// reserveDivisor selects the fraction of the reserve below which the class refuses values.
	reserveDivisor int64
}

func getClassSettings(class backend.Class) classSettings {
	return [...]classSettings{
		backend.ClassControl: {directoryName: "control", memTableBytes: 4 << 20, cacheBytes: 32 << 20, reserveDivisor: 64},
		backend.ClassLog:     {directoryName: "log", memTableBytes: 16 << 20, cacheBytes: 8 << 20, reserveDivisor: 32},
		backend.ClassIndex:   {directoryName: "index", memTableBytes: 32 << 20, cacheBytes: 256 << 20, reserveDivisor: 16},
	}[class]
}

func buildPebbleOptions(class backend.Class, fileSystem vfs.FS, logger *slog.Logger) *pebble.Options {
	settings := getClassSettings(class)
	if class == backend.ClassLog {
		fileSystem = prewritingFileSystem{fileSystem}
	}
	logger = logger.With("database", settings.directoryName)
	options := &pebble.Options{
		FS:                 markerOrderingFileSystem{fileSystem},
		FormatMajorVersion: pebble.FormatValueSeparation,
		Logger:             pebbleLogger{logger},
		CacheSize:          settings.cacheBytes,
		MemTableSize:       settings.memTableBytes,
		// Tables hold little but keys, so a deep level 0 is cheap, and a write stall is not.
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       2,
		L0StopWritesThreshold:       1000,
		EventListener: &pebble.EventListener{
			// The default listener exits. The read fails either way, and a peer repairs the value.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				logger.Error("backend file is corrupt", "path", info.Path, "error", info.Details)
			},
		},
	}
	// Separated values count toward these sizes. The defaults split each flush into dozens of files.
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = targetFileBytes
	}
	options.LBaseMaxBytes = 8 * targetFileBytes
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           1024,
			MaxBlobReferenceDepth: 1000,
			RewriteMinimumAge:     time.Minute,
			TargetGarbageRatio:    0.3,
		}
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
