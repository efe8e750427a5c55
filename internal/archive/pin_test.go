package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive/store/storetest"
	"tenure/internal/cluster/clustermap"
)

// The reader stores its pin before each call of the pruning in turn, and reads only if its point still exists.
func TestPruningKeepsAPinnedPointUntilThePinExpires(t *testing.T) {
	intact, now := storetest.NewMemory(), time.UnixMilli(1000)
	var points []*Point
	for round := clustermap.Version(1); round <= 3; round++ {
		points = append(points, writePoint(t, intact, round, writeRun(t, intact, round, map[string][]byte{"key": fmt.Append(nil, "round ", round)})))
	}
	require.NoError(t, intact.Put("pin-notes.txt"))
	pinned, pin := points[1], Pin{ExpiresAt: now.UnixMilli() + 1, Round: points[1].Round}
	for pinnedAt, hasPoint := 1, true; hasPoint; pinnedAt++ {
		target, callCount := intact.Clone(), 0
		_, err := Prune(storetest.Interceptor{Store: target, Intercept: func(_ storetest.Operation, _ string, execute func() error) error {
			if callCount++; callCount == pinnedAt {
				require.NoError(t, target.Put(pin.GetName()))
				_, err := target.Get(pinned.GetID().GetName(), 0, 1)
				hasPoint = err == nil
			}
			return execute()
		}}, wholeChain, 10, now)
		require.NoError(t, err)
		_, err = Prune(target, wholeChain, 10, now)
		require.NoError(t, err)
		missing, err := ListMissingFiles(target, pinned)
		require.NoError(t, err)
		require.False(t, hasPoint && len(missing) > 0, "the pin preceded call %d, and the point lacks %v", pinnedAt, missing)
		if ids, _ := ListPoints(target); pinnedAt == 1 {
			require.Equal(t, []PointID{pinned.GetID(), points[2].GetID()}, ids)
		}

		_, err = Prune(target, wholeChain, 10, now.Add(time.Millisecond))
		require.NoError(t, err)
		missing, _ = ListMissingFiles(target, pinned)
		require.NotEmpty(t, missing)
		remaining, _ := storetest.ListSortedFiles(target, pinPrefix)
		require.Len(t, remaining, 1)
	}
}
