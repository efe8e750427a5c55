package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/buffer"
)

const (
	// An archive holds the objects of every bucket, so only its owner may read it.
	directoryMode = 0o700
	// stagingDirectory holds the files of puts in progress.
	stagingDirectory = ".incomplete"
	// abandonedAge is the age at which a staged file is taken to belong to a process that has crashed.
	abandonedAge = time.Hour
	// directPartBytes is a multiple of the block size of any file system.
	directPartBytes = 1 << 20
)

// directory is a Store on a file system, which several machines may share.
type directory struct {
	root string

	mutex sync.Mutex
	// sweptAt is when abandoned files were last deleted.
	sweptAt time.Time
}

func (d *directory) Put(name string, parts ...[]byte) error {
	if err := CheckName(name); err != nil {
		return err
	}
	if err := d.putFile(name, parts); err != nil {
		return fmt.Errorf("write %s: %w", filepath.Join(d.root, name), err)
	}
	return nil
}

func (d *directory) putFile(name string, parts [][]byte) error {
	if err := errors.Join(d.createDirectories(stagingDirectory), d.createDirectories(path.Dir(name))); err != nil {
		return err
	}
	d.deleteAbandonedFiles()
	file, err := os.CreateTemp(filepath.Join(d.root, stagingDirectory), "")
	if err != nil {
		return err
	}
	if err = errors.Join(writeParts(file, parts), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), filepath.Join(d.root, name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	// Another process may have created an ancestor, and crashed before its sync.
	for parent := name; parent != "." && err == nil; {
		parent = path.Dir(parent)
		err = syncDirectory(filepath.Join(d.root, parent))
	}
	return err
}

// writeParts writes the leading parts that are large and aligned past the page cache. That takes a quarter of the CPU time, and leaves
// no burst for the sync, behind which other writes to the disk would wait.
func writeParts(file *os.File, parts [][]byte) error {
	isDirect := true
	for _, part := range parts {
		flags := 0
		if isDirect = isDirect && len(part)%directPartBytes == 0 && buffer.IsAligned(part); isDirect {
			flags = unix.O_DIRECT
		}
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags) // A file system without direct I/O refuses the flag, and buffers the part.
		if _, err := file.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// createDirectories creates name and its ancestors below the root. An absent root may be a disk that is not mounted, so it is an error.
func (d *directory) createDirectories(name string) error {
	if name == "." {
		return nil
	}
	if err := d.createDirectories(path.Dir(name)); err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(d.root, name), directoryMode); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// deleteAbandonedFiles ignores errors, since a later call repeats it. Deleting the file of a put in progress only fails that put.
func (d *directory) deleteAbandonedFiles() {
	d.mutex.Lock()
	isDue := time.Since(d.sweptAt) > abandonedAge
	if isDue {
		d.sweptAt = time.Now()
	}
	d.mutex.Unlock()
	if !isDue {
		return
	}
	entries, _ := os.ReadDir(filepath.Join(d.root, stagingDirectory))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAge {
			_ = os.Remove(filepath.Join(d.root, stagingDirectory, entry.Name()))
		}
	}
}

func syncDirectory(directoryPath string) error {
	file, err := os.Open(directoryPath)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d *directory) Get(name string, offset, length int64) ([]byte, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	data, err := readRange(filepath.Join(d.root, name), offset, length)
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.checkRoot(); err == nil {
			err = ErrNotFound
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", filepath.Join(d.root, name), err)
	}
	return data, nil
}

func (d *directory) checkRoot() error {
	_, err := os.Stat(d.root)
	return err
}

func readRange(filePath string, offset, length int64) ([]byte, error) {
	file, err := os.Open(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if length, err = ResolveLength(info.Size(), offset, length); err != nil {
		return nil, err
	}
	data := make([]byte, length)
	if _, err = file.ReadAt(data, offset); errors.Is(err, io.EOF) {
		err = ErrTruncated
	}
	return data, err
}

// List uses the last name of a page as the token.
func (d *directory) List(prefix, token string) (files []File, nextToken string, err error) {
	if files, err = d.appendFiles(nil, "", prefix, token); err != nil {
		return nil, "", fmt.Errorf("list %s: %w", filepath.Join(d.root, prefix), err)
	}
	if len(files) == listPageSize {
		nextToken = files[len(files)-1].Name
	}
	return files, nextToken, nil
}

// appendFiles appends the results of List that are under parent, which is empty or ends with "/".
func (d *directory) appendFiles(files []File, parent, prefix, after string) ([]File, error) {
	entries, err := os.ReadDir(filepath.Join(d.root, parent))
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		switch name := parent + entry.Name(); {
		case isHidden(entry.Name()) || name == "lost+found":
		case !entry.IsDir():
			if name > after && strings.HasPrefix(name, prefix) {
				names = append(names, name)
			}
		case mayContainResults(name+"/", prefix, after):
			names = append(names, name+"/")
		}
	}
	slices.Sort(names)
	for index := 0; index < len(names) && len(files) < listPageSize; index++ {
		if name := names[index]; strings.HasSuffix(name, "/") {
			if files, err = d.appendFiles(files, name, prefix, after); err != nil {
				return nil, err
			}
		} else if info, err := os.Stat(filepath.Join(d.root, name)); err == nil {
			files = append(files, File{Name: name, SizeBytes: info.Size()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

func mayContainResults(parent, prefix, after string) bool {
	return (strings.HasPrefix(parent, prefix) || strings.HasPrefix(prefix, parent)) && (parent > after || strings.HasPrefix(after, parent))
}

// Delete leaves empty directories, into which another process may be about to rename a file.
func (d *directory) Delete(names ...string) error {
	for _, name := range names {
		if err := CheckName(name); err != nil {
			return err
		}
		if err := os.Remove(filepath.Join(d.root, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// A file that refers to others is deleted before them, and must not return after a power loss.
	parents := make([]string, len(names))
	for index, name := range names {
		parents[index] = path.Dir(name)
	}
	slices.Sort(parents)
	for _, parent := range slices.Compact(parents) {
		if err := syncDirectory(filepath.Join(d.root, parent)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.checkRoot()
}

// GetFreeBytes accepts the two ways in which a file system over an object store reports no limit: no blocks, or over UnlimitedBytes.
func (d *directory) GetFreeBytes() (int64, error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(d.root, &statistics); err != nil {
		return 0, fmt.Errorf("read the free space of %s: %w", d.root, err)
	}
	blockBytes := max(1, statistics.Frsize)
	if statistics.Blocks == 0 || statistics.Bavail > uint64(UnlimitedBytes/blockBytes) {
		return UnlimitedBytes, nil
	}
	return int64(statistics.Bavail) * blockBytes, nil
}
