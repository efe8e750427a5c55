package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func TestPatchUpdatesOnlyTheHeadersThatDescribeTheOldBytes(t *testing.T) {
	for stored, expected := range map[string]string{"1": "1700000000.000000005", "1600000000.25": "1700000000.000000005", "1600000000000": "1600000000000", "2020-01-01": "2020-01-01"} {
		other := object.Header{Name: "x-amz-meta-a", Value: "1"}
		headers := []object.Header{other, {Name: fileDigestHeader, Value: "digest"}, {Name: fileTimeHeader, Value: stored}}
		require.Equal(t, []object.Header{other, {Name: fileTimeHeader, Value: expected}}, updateFileHeaders(headers, time.Unix(17e8, 5)))
		require.Equal(t, stored, headers[2].Value)
	}
}
