package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
)

func TestKeyThatWasAbsentIsFoundOnceItIsStored(t *testing.T) {
	replica, stamp := newGroup(0), backendrpc.Stamp{Version: 1, Checksum: 2}
	require.Zero(t, replica.findStamp("fence"))
	replica.setState("batch", keyState{stamp: stamp})
	require.Equal(t, stamp, replica.findStamp("batch"))
	require.Zero(t, replica.findStamp("fence"))
	replica.setState("fence", keyState{stamp: stamp})
	require.Equal(t, stamp, replica.findStamp("fence"))
}

func TestPurgeVisitsOnlyCurrentTombstones(t *testing.T) {
	replica := newGroup(0)
	value, tombstone := keyState{stamp: backendrpc.Stamp{Version: 3}}, keyState{stamp: backendrpc.Stamp{Version: 2, Deleted: true}}
	for key, states := range map[string][]keyState{
		"value": {value}, "deleted": {value, tombstone}, "stored again": {tombstone, value}, "purged": {tombstone, {}},
	} {
		for _, state := range states {
			replica.setState(key, state)
		}
	}
	var visitedKeys []string
	replica.scanTree(replica.tombstones, "", func(key string, _ keyState) bool {
		visitedKeys = append(visitedKeys, key)
		return true
	})
	require.Equal(t, []string{"deleted"}, visitedKeys)
}
