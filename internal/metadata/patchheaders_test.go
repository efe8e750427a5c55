package metadata

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func TestPatchUpdatesOnlyTheHeadersThatDescribeTheOldBytes(t *testing.T) {
	for stored, expected := range map[string]string{"1": "1700000000.000000005", "1600000000.25": "1700000000.000000005", "1600000000000": "1600000000000", "2020-01-01": "2020-01-01"} {
		other := object.Header{Name: "x-amz-meta-a", Value: "1"}
		headers := []object.Header{other, {Name: fileDigestHeader, Value: "digest"}, {Name: fileTimeHeader, Value: stored}}
		require.Equal(t, []object.Header{other, {Name: fileTimeHeader, Value: expected}}, updateFileHeaders(headers, time.Unix(17e8, 5), [16]byte{}))
		require.Equal(t, stored, headers[2].Value)
	}
}

func TestPatchKeepsTheHeadersWithinTheirLimits(t *testing.T) {
	const newTime = "1700000000.000000005"
	for name, limitBytes := range map[string]int{"x-amz-meta-a": object.MaxUserMetadataBytes - len("a"), "cache-control": object.MaxStoredHeaderBytes} {
		other := object.Header{Name: name, Value: strings.Repeat("x", limitBytes-len("mtime"+newTime))}
		stored := object.Header{Name: fileTimeHeader, Value: "1600000000"}
		require.Equal(t, []object.Header{other, {Name: fileTimeHeader, Value: newTime}}, updateFileHeaders([]object.Header{other, stored}, time.Unix(17e8, 5), [16]byte{}))
		other.Value += "x"
		require.Equal(t, []object.Header{other}, updateFileHeaders([]object.Header{other, stored}, time.Unix(17e8, 5), [16]byte{}))
	}
}

func TestPatchUpdatesTheDigestOfS3cmd(t *testing.T) {
	oldDigest, newDigest := "md5:"+strings.Repeat("a", 32), "md5:01"+strings.Repeat("0", 30)
	for stored, expected := range map[string]string{
		oldDigest: newDigest, "gid:0/" + oldDigest + "/mode:1": "gid:0/" + newDigest + "/mode:1", "gid:0": "gid:0", "x" + oldDigest: "x" + oldDigest,
	} {
		actual := updateFileHeaders([]object.Header{{Name: fileAttributesHeader, Value: stored}}, time.Unix(17e8, 5), [16]byte{1})
		require.Equal(t, []object.Header{{Name: fileAttributesHeader, Value: expected}}, actual)
	}
}
