package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const temporarySuffix = ".tmp"

// WriteFile atomically and durably replaces the file at path, with mode 0600.
func WriteFile(path string, content []byte) error {
	return replaceFile(path, content, func(*os.File) error { return nil })
}

// RewriteFile is WriteFile for an existing file or a symbolic link to one. It keeps the file's owner and mode.
func RewriteFile(path string, content []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return replaceFile(path, content, func(file *os.File) error { return errors.Join(copyOwner(file, path), file.Chmod(info.Mode())) })
}

// writeFileAsOwner is WriteFile for a file of the data directory at path, which the node must be able to read although root has written it.
func writeFileAsOwner(path, name string, content []byte) error {
	return replaceFile(filepath.Join(path, name), content, func(file *os.File) error { return copyOwner(file, filepath.Join(path, identityFileName)) })
}

// copyOwner gives file the owner of the file at sourcePath. Only root can do that, and only root needs to.
func copyOwner(file *os.File, sourcePath string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	var status unix.Stat_t
	if err := unix.Stat(sourcePath, &status); err != nil {
		return &os.PathError{Op: "stat", Path: sourcePath, Err: err}
	}
	return file.Chown(int(status.Uid), int(status.Gid))
}

func replaceFile(path string, content []byte, setAttributes func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+temporarySuffix)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, setAttributes(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncPath(filepath.Dir(path))
}

// WriteJSON is WriteFile for the indented JSON encoding of value.
func WriteJSON(path string, value any) error {
	encoded, err := encodeJSON(value)
	if err != nil {
		return err
	}
	return WriteFile(path, encoded)
}

// readOptionalJSON leaves value unchanged if path does not exist.
func readOptionalJSON(path string, value any) error {
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func encodeJSON(value any) ([]byte, error) {
	encoded, err := json.MarshalIndent(value, "", "  ")
	return append(encoded, '\n'), err
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
