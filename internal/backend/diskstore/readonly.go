package diskstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tenure/internal/backend/localstore"
	"tenure/internal/backend/valuelog"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/sched"
)

// ReadStopped calls read with the logs below directory, whose server is stopped, and changes no file.
// It does not call read if the logs have no commit.
func ReadStopped(directory string, read func(localstore.Reader) error) (err error) {
	for _, settings := range settingsByClass {
		if _, err := os.Stat(filepath.Join(directory, settings.directoryName)); err == nil {
			return fmt.Errorf("%s has the databases of format 1; start its server once, which converts them", directory)
		}
	}
	runtime, store := sched.NewSystem(), &Store{closing: make(chan struct{})}
	defer func() { err = errors.Join(err, store.Close()) }()
	for class, settings := range settingsByClass {
		path := filepath.Join(directory, valuesDirectoryName, settings.directoryName)
		store.logs[class], err = valuelog.OpenReadOnly(valuelog.NewDirectory(path, runtime, diskio.NewThreadQueue(runtime)), runtime)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("open %s: %w", path, err)
		}
	}
	if !slices.ContainsFunc(store.logs[:], func(log *valuelog.Log) bool { return log != nil && log.GetCommitCount() > 0 }) {
		return nil
	}
	if class := slices.Index(store.logs[:], nil); class >= 0 {
		return fmt.Errorf("open the %s values in %s: %w", settingsByClass[class].directoryName, directory, fs.ErrNotExist)
	}
	return read(store)
}
