package controllerrpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

func FuzzDecodeRequest(f *testing.F) {
	for _, request := range []controllerrpc.Request{
		{Member: &controllerrpc.MemberReport{Report: clustermap.OwnerReport{Opened: []clustermap.Checkpoint{{Manifest: "manifest"}}}}},
		{Gateway: &controllerrpc.GatewayHeartbeat{Unreachable: []clustermap.IncarnationID{1}}},
		{Change: &controllerrpc.Change{Request: clustermap.Request{ID: "id"}, Kind: controllerrpc.RotateAccessKey, Name: "key", AccessKey: &controllerrpc.AccessKeyChange{Secret: &clustermap.Secret{Salt: []byte{1}}}}},
	} {
		encoded, err := request.MarshalMsg(nil)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = new(controllerrpc.Reply).UnmarshalMsg(encoded)
		var request controllerrpc.Request
		if _, err := request.UnmarshalMsg(encoded); err != nil || request.Change == nil {
			return
		}
		if err := request.Change.Validate(); err != nil {
			require.ErrorIs(t, err, controllerrpc.ErrInvalidRequest)
		} else if request.Change.Kind == controllerrpc.RotateAccessKey {
			require.NotEmpty(t, request.Change.AccessKey.Secret.Salt)
		}
	})
}
