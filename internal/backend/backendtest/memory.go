// Package backendtest provides backends for tests.
package backendtest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tenure/internal/backend"
)

// Memory is a linearizable in-memory backend.Backend. No call blocks.
type Memory struct {
	mutex      sync.Mutex
	partitions map[backend.Partition]*memoryPartition
}

type memoryPartition struct {
	sortedKeys []string
	values     map[string][]byte
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory {
	return &Memory{partitions: map[backend.Partition]*memoryPartition{}}
}

func (m *Memory) getPartition(partition backend.Partition) *memoryPartition {
	if m.partitions[partition] == nil {
		m.partitions[partition] = &memoryPartition{values: map[string][]byte{}}
	}
	return m.partitions[partition]
}

// Put implements backend.Backend.
func (m *Memory) Put(partition backend.Partition, key string, value []byte) error {
	if len(value) > backend.MaxValueBytes {
		return fmt.Errorf("put key=%q: value has %d bytes, limit is %d", key, len(value), backend.MaxValueBytes)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	contents := m.getPartition(partition)
	if index, found := slices.BinarySearch(contents.sortedKeys, key); !found {
		contents.sortedKeys = slices.Insert(contents.sortedKeys, index, key)
	}
	contents.values[key] = bytes.Clone(value)
	return nil
}

// Get implements backend.Backend.
func (m *Memory) Get(partition backend.Partition, key string, options backend.GetOptions) ([]byte, bool, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value, found := m.getPartition(partition).values[key]
	return options.ClipValue(value), found, nil
}

// Delete implements backend.Backend.
func (m *Memory) Delete(partition backend.Partition, keys ...string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	contents := m.getPartition(partition)
	for _, key := range keys {
		if index, found := slices.BinarySearch(contents.sortedKeys, key); found {
			contents.sortedKeys = slices.Delete(contents.sortedKeys, index, index+1)
			delete(contents.values, key)
		}
	}
	return nil
}

// List implements backend.Backend.
func (m *Memory) List(partition backend.Partition, prefix, after string, limit int) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sortedKeys := m.getPartition(partition).sortedKeys
	start, _ := slices.BinarySearch(sortedKeys, max(prefix, after+"\x00"))
	var keys []string
	for _, key := range sortedKeys[start:] {
		if len(keys) >= limit || !strings.HasPrefix(key, prefix) {
			break
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// GetKeyCount returns the number of keys in all partitions.
func (m *Memory) GetKeyCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	keyCount := 0
	for _, contents := range m.partitions {
		keyCount += len(contents.sortedKeys)
	}
	return keyCount
}
