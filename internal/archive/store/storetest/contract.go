package storetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive/store"
)

// CheckContract tests an empty store against the documentation of store.Store.
func CheckContract(t *testing.T, tested store.Store) {
	freeBytes, err := tested.GetFreeBytes()
	require.NoError(t, err)
	require.Greater(t, freeBytes, int64(1<<20))
	names := []string{"a-b", "a/b/c", "a/d", "a0", "b/e"}
	for _, name := range names {
		require.NoError(t, tested.Put(name, []byte("first")))
		require.NoError(t, tested.Put(name, []byte("0123"), nil, []byte("456789")))
	}
	for _, read := range []struct {
		offset, length int64
		expected       string
	}{{0, 0, "0123456789"}, {7, 0, "789"}, {2, 3, "234"}, {9, 1, "9"}} {
		data, err := tested.Get("a/d", read.offset, read.length)
		require.NoError(t, err)
		require.Equal(t, read.expected, string(data))
	}
	for _, offset := range []int64{9, 10, 100} {
		_, err := tested.Get("a/d", offset, 2)
		require.ErrorIs(t, err, store.ErrTruncated)
		require.ErrorContains(t, err, "a/d")
	}
	_, err = tested.Get("c/absent", 0, 0)
	require.ErrorIs(t, err, store.ErrNotFound)
	require.ErrorContains(t, err, "c/absent")
	for _, name := range []string{"", "../outside", "/absolute", "a//b", "a/.hidden"} {
		require.ErrorContains(t, tested.Put(name), "not a valid name")
	}

	listNames := func(prefix string) (listed []string) {
		files, err := ListSortedFiles(tested, prefix)
		require.NoError(t, err)
		for _, file := range files {
			require.EqualValues(t, 10, file.SizeBytes)
			listed = append(listed, file.Name)
		}
		return listed
	}
	require.Equal(t, names, listNames(""))
	require.Equal(t, names[:4], listNames("a"))
	require.Equal(t, names[1:3], listNames("a/"))
	require.Empty(t, listNames("c/"))
	require.NoError(t, tested.Delete("a/b/c", "c/absent", "a0"))
	require.Equal(t, []string{"a-b", "a/d", "b/e"}, listNames(""))
}
