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
