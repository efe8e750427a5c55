package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/clustermap"
	"tenure/internal/controller/wire"
)

func FuzzDecodeRequest(f *testing.F) {
	for _, request := range []wire.Request{
		{Member: &wire.MemberReport{Report: clustermap.OwnerReport{Opened: []clustermap.Checkpoint{{Manifest: "manifest"}}}}},
		{Gateway: &wire.GatewayHeartbeat{Unreachable: []clustermap.IncarnationID{1}}},
		{Change: &wire.Change{Request: clustermap.Request{ID: "id"}, Kind: wire.PutAccessKey, Name: "key", AccessKey: &clustermap.AccessKey{ID: "key", Salt: []byte{1}}}},
	} {
		encoded, err := request.MarshalMsg(nil)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = new(wire.Reply).UnmarshalMsg(encoded)
		var request wire.Request
		if _, err := request.UnmarshalMsg(encoded); err != nil || request.Change == nil {
			return
		}
		if err := request.Change.Validate(); err != nil {
			require.ErrorIs(t, err, wire.ErrInvalidRequest)
		} else if request.Change.Kind == wire.PutAccessKey {
			require.NotNil(t, request.Change.AccessKey)
		}
	})
}
