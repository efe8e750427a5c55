// With the race detector, sync.Pool discards values at random.
//go:build !race

package sigv4

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSigningDoesNotAllocate(t *testing.T) {
	signExample := newExampleSigner()
	require.Zero(t, testing.AllocsPerRun(10, func() { signExample() }))
}
