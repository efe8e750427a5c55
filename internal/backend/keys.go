package backend

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
)

const listPageSize = 1000

// DeletionChunkSize is the number of keys to pass to one Delete.
const DeletionChunkSize = 1000

// ErrMissing reports that a referenced key is absent, which is never the same as empty.
var ErrMissing = errors.New("referenced backend key is absent")

// EncodeDescending returns a fixed-width key component that sorts higher numbers first.
func EncodeDescending(number uint64) string { return fmt.Sprintf("%016x", ^number) }

// DecodeDescending is the inverse of EncodeDescending.
func DecodeDescending(encoded string) (uint64, error) {
	inverted, err := strconv.ParseUint(encoded, 16, 64)
	if err != nil {
		return 0, fmt.Errorf("decode descending key component %q: %w", encoded, err)
	}
	return ^inverted, nil
}

// GetReferenced returns the value of a write-once key whose put has succeeded, or ErrMissing.
func GetReferenced(store Backend, partition Partition, key string, background bool) ([]byte, error) {
	value, found, err := store.Get(partition, key, GetOptions{KnownToExist: true, Background: background})
	if err == nil && !found {
		err = ErrMissing
	}
	if err != nil {
		return nil, fmt.Errorf("get partition=%q key=%q: %w", partition.Name, key, err)
	}
	return value, nil
}

// ListAll returns every key in partition that starts with prefix and is greater than after.
func ListAll(store Backend, partition Partition, prefix, after string) ([]string, error) {
	var keys []string
	for {
		page, err := store.List(partition, prefix, after, listPageSize)
		if err != nil {
			return nil, fmt.Errorf("list partition=%q prefix=%q: %w", partition.Name, prefix, err)
		}
		keys = append(keys, page...)
		if len(page) < listPageSize {
			return keys, nil
		}
		after = page[len(page)-1]
	}
}

// DeleteAll deletes the keys that ListAll returns for the same arguments.
func DeleteAll(store Backend, partition Partition, prefix, after string) error {
	keys, err := ListAll(store, partition, prefix, after)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(keys, DeletionChunkSize) {
		if err := store.Delete(partition, chunk...); err != nil {
			return fmt.Errorf("delete from partition=%q prefix=%q: %w", partition.Name, prefix, err)
		}
	}
	return nil
}
