// Package storetest has a store in memory, with faults, and the checks that every store must pass.
package storetest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tenure/internal/archive/store"
)

// Operation names a method of store.Store.
type Operation string

// The operations.
const (
	OperationPut    Operation = "put"
	OperationGet    Operation = "get"
	OperationList   Operation = "list"
	OperationDelete Operation = "delete"
)

// Memory is a store.Store that never blocks, so the simulator can use it.
type Memory struct {
	mutex sync.Mutex
	files map[string][]byte
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{files: map[string][]byte{}} }

// Put implements store.Store.
func (m *Memory) Put(name string, parts ...[]byte) error {
	if err := store.CheckName(name); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files[name] = slices.Concat(parts...)
	return nil
}

// Get implements store.Store.
func (m *Memory) Get(name string, offset, length int64) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	content, isFound := m.files[name]
	length, err := store.ResolveLength(int64(len(content)), offset, length)
	if !isFound {
		err = store.ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return slices.Clone(content[offset:][:length]), nil
}

// List implements store.Store. Its order is descending, so that tests fail if a caller relies on the usual one.
func (m *Memory) List(prefix, token string) (files []store.File, nextToken string, err error) {
	const pageSize = 1000
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(m.files))) {
		if (token == "" || name < token) && strings.HasPrefix(name, prefix) {
			if files = append(files, store.File{Name: name, SizeBytes: int64(len(m.files[name]))}); len(files) == pageSize {
				return files, name, nil
			}
		}
	}
	return files, "", nil
}

// ListSortedFiles returns the files of source whose names start with prefix, in ascending order.
func ListSortedFiles(source store.Store, prefix string) (files []store.File, err error) {
	err = store.VisitFiles(source, prefix, func(file store.File) error {
		files = append(files, file)
		return nil
	})
	slices.SortFunc(files, func(left, right store.File) int { return strings.Compare(left.Name, right.Name) })
	return files, err
}

// Delete implements store.Store.
func (m *Memory) Delete(names ...string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range names {
		delete(m.files, name)
	}
	return nil
}

// GetFreeBytes implements store.Store.
func (*Memory) GetFreeBytes() (int64, error) { return store.UnlimitedBytes, nil }

// Clone returns a store with the present files of m.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &Memory{files: maps.Clone(m.files)}
}

// Interceptor passes each call of Store through Intercept, which may delay it, fail without calling execute, or fail after it.
type Interceptor struct {
	Store store.Store
	// Intercept gets the prefix as the name of a list, and is called once for each file of a delete.
	Intercept func(operation Operation, name string, execute func() error) error
}

// Put implements store.Store.
func (i Interceptor) Put(name string, parts ...[]byte) error {
	return i.Intercept(OperationPut, name, func() error { return i.Store.Put(name, parts...) })
}

// Get implements store.Store.
func (i Interceptor) Get(name string, offset, length int64) (data []byte, err error) {
	err = i.Intercept(OperationGet, name, func() (err error) {
		data, err = i.Store.Get(name, offset, length)
		return err
	})
	return data, err
}

// List implements store.Store.
func (i Interceptor) List(prefix, token string) (files []store.File, nextToken string, err error) {
	err = i.Intercept(OperationList, prefix, func() (err error) {
		files, nextToken, err = i.Store.List(prefix, token)
		return err
	})
	return files, nextToken, err
}

// Delete implements store.Store.
func (i Interceptor) Delete(names ...string) error {
	for _, name := range names {
		if err := i.Intercept(OperationDelete, name, func() error { return i.Store.Delete(name) }); err != nil {
			return err
		}
	}
	return nil
}

// GetFreeBytes implements store.Store, without Intercept.
func (i Interceptor) GetFreeBytes() (int64, error) { return i.Store.GetFreeBytes() }
