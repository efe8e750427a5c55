package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/buffer"
)

func TestRangeDoesNotKeepItsValueAllocated(t *testing.T) {
	value := buffer.Allocate(64 << 10)
	copy(value.Bytes[100:], "block")
	extracted := extractRange(value, backend.GetOptions{Offset: 100, Length: 5})
	require.Equal(t, "block", string(extracted.Bytes))
	require.Equal(t, buffer.Alignment, cap(extracted.Bytes))
	require.Nil(t, value.Bytes, "the value has returned to its pool")
}
