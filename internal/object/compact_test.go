package object

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
)

// newSmallObject returns what a put of 8 KiB stores after a day of cluster time, without a checksum or headers.
func newSmallObject() Object {
	return Object{
		Size: 8192, ETag: ETag{Digest: [16]byte{1}}, ModifiedAt: 1_800_000_000_000, WrittenAt: 86_400_000, WriterNumber: 1,
		Creator: Request{ID: RequestID{2}, Fingerprint: 1<<63 + 3},
		Pieces:  []Piece{{Volume: 300, Extent: 1<<63 + 4, Offset: 5_000_000, Length: 8192, Checksum: 1<<31 + 5}},
	}
}

// newSDKObject adds what an AWS SDK sends by default.
func newSDKObject() Object {
	version := newSmallObject()
	version.Attributes = Attributes{[]Header{{"content-type", "application/octet-stream"}}, Checksum{Algorithm: "CRC32", Value: []byte{6, 7, 8, 9}}}
	return version
}

func requireRoundTrip(t require.TestingT, original *Object) (encoded []byte) {
	var decoded Object
	encoded = original.AppendStored(nil, true)
	require.NoError(t, decoded.UnmarshalStored(encoded))
	require.Equal(t, original.AppendStored(nil, false), decoded.AppendStored(nil, false))
	if IsCompact(encoded) {
		writtenAt, piece, err := ReadCompactLocation(encoded)
		require.NoError(t, err)
		require.Equal(t, []any{original.WrittenAt, original.Pieces}, []any{writtenAt, []Piece{piece}})
	}
	return encoded
}

func TestCompactFormHasStableBytes(t *testing.T) {
	version := newSDKObject()
	version.ETag.Suffix, version.WriterJob, version.ContentCheck = 1, "job", ContentMatches
	version.Attributes.Headers = append(version.Attributes.Headers, Header{"x-amz-meta-a", ""})
	const expected = "c1" + "80b89929" + "8040" + "ac02" + "c096b102" + "0400000000000080" + "05000080" +
		"09" + "01000000000000000000000000000000" + "80a0f1c2b134" + "06070809" +
		"02000000000000000000000000000000" + "0300000000000080" + "05" + "136a6f62" + "0001" + "1c782d616d7a2d6d6574612d61" + "10"
	require.Equal(t, expected, hex.EncodeToString(requireRoundTrip(t, &version)))

	version.ContentDigest = ContentDigest{10}
	withDigest := strings.Replace(expected, "05"+"136a6f62", "07"+"01"+"0a000000000000000000000000000000"+"136a6f62", 1)
	require.Equal(t, withDigest, hex.EncodeToString(requireRoundTrip(t, &version)))
}

func TestCompactTablesAreStable(t *testing.T) {
	require.Equal(t, "[{ 0} {CRC32 4} {CRC32C 4} {CRC64NVME 8} {SHA1 20} {SHA256 32}]", fmt.Sprint(compactChecksums))
	require.Equal(t, "[content-type application/octet-stream binary/octet-stream application/json application/x-www-form-urlencoded application/gzip "+
		"application/zip application/x-tar text/plain content-encoding gzip zstd cache-control content-disposition content-language expires]",
		fmt.Sprint(frequentStrings))
}

func TestCompactFormIsSmaller(t *testing.T) {
	small, withSDKDefaults := newSmallObject(), newSDKObject()
	measureForms := func(version *Object) [2]int {
		return [2]int{len(version.AppendStored(nil, false)), len(version.AppendStored(nil, true))}
	}
	require.Equal(t, [2]int{102, 73}, measureForms(&small))
	require.Equal(t, [2]int{150, 80}, measureForms(&withSDKDefaults))
}

// newFullObject sets every stored field, so a new one fails this test until the compact form has it, or excludes it.
func TestCompactFormKeepsEveryField(t *testing.T) {
	version := newFullObject()
	version.Size, version.Parts, version.Attributes.Checksum = version.Pieces[0].Length, nil, newSDKObject().Attributes.Checksum
	encoded := requireRoundTrip(t, &version)
	require.True(t, IsCompact(encoded))
	var decoded Object
	require.NoError(t, decoded.UnmarshalStored(encoded))
	clear(encoded)
	require.Equal(t, version, decoded)
}

func TestOtherObjectsStayMessagePack(t *testing.T) {
	for name, edit := range map[string]func(*Object){
		"no piece":              func(o *Object) { o.Size, o.Pieces = 0, nil },
		"two pieces":            func(o *Object) { o.Pieces = append(o.Pieces, Piece{}) },
		"other length":          func(o *Object) { o.Size++ },
		"parts":                 func(o *Object) { o.Parts = []PartSummary{{Size: o.Size}} },
		"composite checksum":    func(o *Object) { o.Attributes.Checksum.Composite = true },
		"unknown algorithm":     func(o *Object) { o.Attributes.Checksum.Algorithm = "XXH3" },
		"checksum's length":     func(o *Object) { o.Attributes.Checksum.Value = nil },
		"unknown content check": func(o *Object) { o.ContentCheck = 4 },
	} {
		version := newSDKObject()
		edit(&version)
		require.False(t, IsCompact(requireRoundTrip(t, &version)), name)
	}
}

func TestCompactFormKeepsAnyValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.OneOf(rapid.SampledFrom(frequentStrings[:]), rapid.StringN(0, 300, -1))
		kind, piece := compactChecksums[rapid.IntRange(0, len(compactChecksums)-1).Draw(t, "checksum")], rapid.Make[Piece]().Draw(t, "piece")
		version := Object{
			Size: piece.Length, Pieces: []Piece{piece}, ETag: rapid.Make[ETag]().Draw(t, "etag"), Creator: rapid.Make[Request]().Draw(t, "creator"),
			ModifiedAt: rapid.Int64().Draw(t, "modified"), WrittenAt: clustermap.ClusterTime(rapid.Int64().Draw(t, "written")),
			WriterNumber: WriterNumber(rapid.Uint32().Draw(t, "writer")), WriterJob: text.Draw(t, "job"),
			ContentCheck:  ContentCheck(rapid.IntRange(0, 3).Draw(t, "check")),
			ContentDigest: rapid.OneOf(rapid.Just(ContentDigest{}), rapid.Make[ContentDigest]()).Draw(t, "digest"),
		}
		version.Attributes.Checksum = Checksum{Algorithm: kind.algorithm, Value: rapid.SliceOfN(rapid.Byte(), kind.byteCount, kind.byteCount).Draw(t, "value")}
		for range rapid.IntRange(0, 3).Draw(t, "header count") {
			version.Attributes.Headers = append(version.Attributes.Headers, Header{text.Draw(t, "name"), text.Draw(t, "header value")})
		}
		require.True(t, IsCompact(requireRoundTrip(t, &version)))
	})
}

func TestTruncatedCompactValueIsAnError(t *testing.T) {
	version := newSmallObject()
	encoded := version.AppendStored(nil, true)
	for length := 1; length < len(encoded); length++ {
		require.ErrorIs(t, new(Object).UnmarshalStored(encoded[:length]), ErrMalformedValue, "length=%d", length)
	}
}

func FuzzUnmarshalStored(f *testing.F) {
	for _, version := range []Object{newSmallObject(), newSDKObject()} {
		f.Add(version.AppendStored(nil, true)[1:])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		var version Object
		if err := version.UnmarshalStored(append([]byte{CompactMarker}, content...)); err != nil {
			require.ErrorIs(t, err, ErrMalformedValue)
		} else {
			require.True(t, IsCompact(requireRoundTrip(t, &version)))
		}
	})
}

func BenchmarkStoredForms(b *testing.B) {
	for name, version := range map[string]Object{"small": newSmallObject(), "sdk": newSDKObject()} {
		for _, isCompact := range []bool{false, true} {
			encoded := version.AppendStored(nil, isCompact)
			b.Run(fmt.Sprintf("%s/compact=%t/encode", name, isCompact), func(b *testing.B) {
				for b.Loop() {
					encoded = version.AppendStored(encoded[:0], isCompact)
				}
			})
			b.Run(fmt.Sprintf("%s/compact=%t/decode", name, isCompact), func(b *testing.B) {
				b.ReportAllocs()
				for decoded := (Object{}); b.Loop(); decoded = (Object{Pieces: decoded.Pieces}) {
					if err := decoded.UnmarshalStored(encoded); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
