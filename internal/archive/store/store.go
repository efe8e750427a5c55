// Package store keeps the files of an archive in a directory or in an S3 bucket. It knows nothing of their contents.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
)

const (
	listPageSize = 1000
	// maxReadBytes limits the memory that one response or file can take. The largest file of an archive has about 30 MiB.
	maxReadBytes = 128 << 20
)

// UnlimitedBytes is a result of Store.GetFreeBytes.
const UnlimitedBytes = math.MaxInt64

var errTooLarge = fmt.Errorf("it is too large: the limit of one read is %d bytes", maxReadBytes)

// Errors of Get. Both mean that the archive is damaged if another file refers to the requested bytes.
var (
	ErrNotFound  = errors.New("the file does not exist")
	ErrTruncated = errors.New("the file is truncated")
)

// File is one result of List.
type File struct {
	Name      string
	SizeBytes int64
}

// Store holds files that are written whole. A name is a relative path with "/" as its separator, and no element that starts with ".".
// A Store is safe for concurrent use, and its errors name the file. Calls block their thread, so they do not belong on an
// event loop. Those of a bucket time out; those of a directory last as long as its file system hangs.
type Store interface {
	// Put stores the concatenation of parts atomically and durably, and replaces any file of that name. After an error the file may exist.
	Put(name string, parts ...[]byte) error
	// Get returns exactly length bytes from offset, or the rest of the file if length is 0. The caller owns the result.
	Get(name string, offset, length int64) ([]byte, error)
	// List returns a page of the files whose names start with prefix, in no particular order, and the token of the next page.
	// The token is empty for the first page, and after the last.
	List(prefix, token string) (files []File, nextToken string, err error)
	// Delete removes the files that exist among names, in no particular order and not atomically.
	Delete(names ...string) error
	// GetFreeBytes returns the space that is left for puts, or UnlimitedBytes if the store does not report it.
	GetFreeBytes() (int64, error)
}

// VisitFiles passes visit each file whose name starts with prefix, in no particular order, until that returns an error.
func VisitFiles(source Store, prefix string, visit func(File) error) error {
	for token, isUsed := "", map[string]bool{}; !isUsed[token]; {
		page, nextToken, err := source.List(prefix, token)
		if err != nil {
			return err
		}
		for _, file := range page {
			if err := visit(file); err != nil {
				return err
			}
		}
		if nextToken == "" {
			return nil
		}
		isUsed[token], token = true, nextToken
	}
	return fmt.Errorf("list %s: the service repeats a continuation token", prefix)
}

// CheckName returns an error unless a Store accepts name. Names come from the archive's own files, so none may lead outside it.
func CheckName(name string) error {
	if !fs.ValidPath(name) || slices.ContainsFunc(strings.Split(name, "/"), isHidden) {
		return fmt.Errorf("%q is not a valid name for a file of an archive", name)
	}
	return nil
}

func isHidden(element string) bool { return strings.HasPrefix(element, ".") }

// ResolveLength returns the number of bytes that Get returns from a file of sizeBytes, or ErrTruncated.
func ResolveLength(sizeBytes, offset, length int64) (int64, error) {
	if offset < 0 || length < 0 || offset > sizeBytes || length > sizeBytes-offset {
		return 0, fmt.Errorf("%w: it has %d bytes, and offset=%d length=%d was requested", ErrTruncated, sizeBytes, offset, length)
	}
	if length = cmp.Or(length, sizeBytes-offset); length > maxReadBytes {
		return 0, fmt.Errorf("length=%d: %w", length, errTooLarge)
	}
	return length, nil
}
