package backend_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
)

func encodeKey(t testing.TB, partition backend.Partition, key string) string {
	encoded, err := backendrpc.EncodeKey(partition, key)
	require.NoError(t, err)
	return encoded
}

func newPutRequest(route backendrpc.Route, encodedKey string, version uint64, value string) *backendrpc.PutRequest {
	return &backendrpc.PutRequest{
		Route:      route,
		Entry:      backendrpc.Entry{Key: encodedKey, Stamp: backendrpc.Stamp{Version: version, Checksum: backendrpc.ComputeChecksum([]byte(value))}},
		Attachment: rpc.Attachment{Data: buffer.Wrap([]byte(value))},
	}
}

func formatKeys(prefix string, count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%06d", prefix, index)
	}
	return keys
}

// putKeys stores each key with itself as the value.
func putKeys(t testing.TB, store backend.Backend, partition backend.Partition, keys ...string) {
	t.Helper()
	for _, key := range keys {
		require.NoError(t, store.Put(partition, key, []byte(key)))
	}
}

func requireValue(t testing.TB, store backend.Backend, partition backend.Partition, key, expected string) {
	t.Helper()
	value, found, err := store.Get(partition, key, backend.GetOptions{})
	require.NoError(t, err)
	require.True(t, found, "key %q is absent", key)
	require.Equal(t, expected, string(value))
}

func requireAbsent(t testing.TB, store backend.Backend, partition backend.Partition, key string) {
	t.Helper()
	_, found, err := store.Get(partition, key, backend.GetOptions{})
	require.NoError(t, err)
	require.False(t, found, "key %q is present", key)
}

// requireKeys checks that partition holds exactly what putKeys stored for expected.
func requireKeys(t testing.TB, store backend.Backend, partition backend.Partition, expected []string) {
	t.Helper()
	keys, err := backend.ListAll(store, partition, "", "")
	require.NoError(t, err)
	require.Equal(t, expected, keys)
	for _, key := range keys {
		requireValue(t, store, partition, key, key)
	}
}
