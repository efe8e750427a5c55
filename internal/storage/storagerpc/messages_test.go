package storagerpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"tenure/internal/storage/record"
)

type message interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

func createMessages() []message {
	return []message{
		&AppendRequest{}, &AppendReply{}, &ReadRequest{}, &StatusRequest{}, &Status{Volumes: make([]VolumeStatus, 1)},
		&SealRequest{}, &SealReply{Ranges: make([]record.Range, 1)}, &CopyRequest{}, &CopyReply{},
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for kind, seed := range createMessages() {
		encoded, err := seed.MarshalMsg(nil)
		require.NoError(f, err)
		f.Add(uint8(kind), encoded)
	}
	f.Fuzz(func(t *testing.T, kind uint8, input []byte) {
		messages := createMessages()
		decoded := messages[int(kind)%len(messages)]
		if _, err := decoded.UnmarshalMsg(input); err != nil {
			return
		}
		encoded, err := decoded.MarshalMsg(nil)
		require.NoError(t, err)
		rest, err := decoded.UnmarshalMsg(encoded)
		require.NoError(t, err)
		require.Empty(t, rest)
	})
}
