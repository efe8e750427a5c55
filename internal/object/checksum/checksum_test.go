package checksum

import (
	"bytes"
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/object"
)

func computeChecksum(algorithm string, data []byte) []byte {
	hasher, _ := New(algorithm)
	hasher.Write(data)
	return hasher.Sum(nil)
}

func buildParts(algorithm string, contents [][]byte) (parts []object.Part) {
	for _, content := range contents {
		part := object.Part{Object: object.Object{Size: int64(len(content))}}
		part.Object.Attributes.Checksum = object.Checksum{Algorithm: algorithm, Value: computeChecksum(algorithm, content)}
		parts = append(parts, part)
	}
	return parts
}

func TestKnownValues(t *testing.T) {
	require.Equal(t, "NhCmhg==", base64.StdEncoding.EncodeToString(computeChecksum(CRC32, []byte("hello"))))
	require.Equal(t, "akP7S61aVgc=", base64.StdEncoding.EncodeToString(computeChecksum(CRC64NVME, []byte("hello\n"))))
}

func TestFullObjectChecksumEqualsChecksumOfContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		algorithm := rapid.SampledFrom([]string{CRC32, CRC32C, CRC64NVME}).Draw(t, "algorithm")
		contents := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 3000), 1, 5).Draw(t, "contents")
		combined, err := CombineParts(algorithm, false, buildParts(algorithm, contents))
		require.NoError(t, err)
		require.Equal(t, computeChecksum(algorithm, bytes.Join(contents, nil)), combined.Value)
	})
}

func TestCompositeChecksum(t *testing.T) {
	parts := buildParts(SHA1, [][]byte{[]byte("a"), []byte("b")})
	combined, err := CombineParts(SHA1, true, parts)
	require.NoError(t, err)
	expected := computeChecksum(SHA1, append(computeChecksum(SHA1, []byte("a")), computeChecksum(SHA1, []byte("b"))...))
	require.Equal(t, object.Checksum{Algorithm: SHA1, Value: expected, Composite: true}, combined)

	_, err = CombineParts(SHA1, false, parts)
	require.Error(t, err)
	combined, err = CombineParts(CRC32, true, parts)
	require.NoError(t, err)
	require.Zero(t, combined)
}
