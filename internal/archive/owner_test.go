package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive/store/storetest"
)

// Bug 1332. The second cluster makes its claim before each call of the first in turn, and last after all of them.
func TestOnlyOneClusterClaimsAnArchive(t *testing.T) {
	for claimedAt := 1; claimedAt <= 3; claimedAt++ {
		target, callCount := storetest.NewMemory(), 0
		var secondErr error
		countCall := func() {
			if callCount++; callCount == claimedAt {
				secondErr = ClaimOwnership(target, 13, &Header{ID: 2, ClusterID: "second"})
			}
		}
		firstErr := ClaimOwnership(storetest.Interceptor{Store: target, Intercept: func(_ storetest.Operation, _ string, execute func() error) error {
			countCall()
			return execute()
		}}, 13, &Header{ID: 1, ClusterID: "first"})
		countCall()
		require.NotEqual(t, firstErr == nil, secondErr == nil, "claimedAt=%d: %v, %v", claimedAt, firstErr, secondErr)
		repeatedErr := ClaimOwnership(target, 13, &Header{ID: 3, ClusterID: "first"})
		require.Equal(t, firstErr == nil, repeatedErr == nil, "claimedAt=%d: %v", claimedAt, repeatedErr)
	}
}
