package object

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func newFullObject() Object {
	return Object{
		Size: 1, ETag: ETag{Digest: [16]byte{2}, Suffix: 3}, ModifiedAt: 4, WrittenAt: 5, Creator: Request{ID: RequestID{6}, Fingerprint: 7},
		Attributes: Attributes{Headers: []Header{{"a", "b"}}, Checksum: Checksum{Algorithm: "c", Value: []byte{8}, Composite: true}},
		Pieces:     []Piece{{9, 10, 11, 12, 13}},
		Parts:      []PartSummary{{Size: 14, Checksum: []byte{15}}, {Size: 16, Checksum: []byte{17}}},

		WriterNumber: 18, WriterJob: "d", ContentCheck: ContentMatches, ContentDigest: ContentDigest{19},
	}
}

func TestObjectCodecKeepsEveryField(t *testing.T) {
	original := newFullObject()
	for field, value := range reflect.ValueOf(original).Fields() {
		require.Equal(t, field.Tag.Get("msg") == "-", value.IsZero(), "newFullObject must set %s", field.Name)
	}
	encoded, err := original.MarshalMsg(nil)
	require.NoError(t, err)
	var decoded Object
	remaining, err := decoded.UnmarshalMsg(encoded)
	require.NoError(t, err)
	require.Empty(t, remaining)
	require.Equal(t, original, decoded)
}

func TestObjectWithoutPartsEncodesNoElementForThem(t *testing.T) {
	version := newFullObject()
	version.Parts, version.WriterNumber, version.WriterJob, version.ContentCheck, version.ContentDigest = nil, 0, "", ContentUnchecked, ContentDigest{}
	encoded, err := version.MarshalMsg(nil)
	require.NoError(t, err)
	const expected = "9701" + "92c4100200000000000000000000000000000003" + "0405" + "92c4100600000000000000000000000000000007" +
		"929192a161a16293a163c40108c3" + "9195090a0b0c0d"
	require.Equal(t, expected, hex.EncodeToString(encoded))

	version.WriterNumber = 1<<16 - 1
	withWriter, err := version.MarshalMsg(nil)
	require.NoError(t, err)
	require.Len(t, withWriter, len(encoded)+4)
}
