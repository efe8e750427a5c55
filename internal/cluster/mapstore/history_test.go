package mapstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// history is a backend, and every map that leads to its newest.
type history struct {
	store backend.Backend
	maps  []*clustermap.Map
}

func (h *history) clone(t *testing.T) *history {
	cloned := &history{store: backendtest.NewMemory(), maps: slices.Clone(h.maps)}
	keys, err := backend.ListAll(h.store, getPartition(), "", "")
	require.NoError(t, err)
	for _, key := range keys {
		value, err := backend.GetReferenced(h.store, getPartition(), key, false)
		require.NoError(t, err)
		require.NoError(t, cloned.store.Put(getPartition(), key, value))
	}
	return cloned
}

// commitTerms commits termCount terms of 1 to maxMapCount maps.
func (h *history) commitTerms(t *testing.T, random *rand.Rand, termCount, maxMapCount int) {
	for range termCount {
		writer, err := Elect(inlineRuntime{}, h.store, clustermap.IncarnationID(random.Uint64()), h.getNewest())
		require.NoError(t, err)
		for range 1 + random.IntN(maxMapCount) {
			next, err := commitBucket(writer, fmt.Sprintf("%x", random.Uint64()))
			require.NoError(t, err)
			require.NoError(t, writer.Compact(next))
			h.maps = append(h.maps, next)
		}
	}
}

func (h *history) getNewest() *clustermap.Map {
	if len(h.maps) == 0 {
		return nil
	}
	return h.maps[len(h.maps)-1]
}

func (h *history) acceptLoss(t *testing.T, abandoned *clustermap.Map) {
	require.NoError(t, CommitLoss(sched.NewSystem(), h.store, &Recovery{Abandoned: abandoned.GetPosition()}, nil))
	accepted, err := LoadMap(inlineRuntime{}, h.store, nil)
	require.NoError(t, err)
	require.Greater(t, accepted.Version, abandoned.Version)
	require.GreaterOrEqual(t, accepted.NextBucketID, abandoned.NextBucketID)
	h.maps = append(h.maps, accepted)
}

func TestReaderFollowsOnlyItsOwnHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random, abandoned := rand.New(rand.NewPCG(seed, 0)), &history{store: backendtest.NewMemory()}
		// The longer terms pass snapshots, and the deletion of old maps.
		maxMapCount, acceptsLoss := []int{3, 2 * snapshotInterval}[seed%2], seed%4 >= 2
		abandoned.commitTerms(t, random, 1+random.IntN(2), maxMapCount)
		restored, sharedCount := abandoned.clone(t), len(abandoned.maps)
		abandoned.commitTerms(t, random, 1+random.IntN(2), maxMapCount)
		for _, known := range abandoned.maps[sharedCount-1:] {
			loaded, err := LoadMap(inlineRuntime{}, restored.store, known)
			require.NoError(t, err, "seed=%d: a lower version proves nothing", seed)
			require.Same(t, known, loaded)
		}

		if acceptsLoss {
			restored.acceptLoss(t, abandoned.getNewest())
		}
		restored.commitTerms(t, random, 1+random.IntN(2), maxMapCount)
		newest := restored.getNewest()
		for _, known := range restored.maps {
			loaded, err := LoadMap(inlineRuntime{}, restored.store, known)
			require.NoError(t, err, "seed=%d, version=%d", seed, known.Version)
			require.True(t, slices.Equal(listAncestry(newest), listAncestry(loaded)) && slices.Equal(newest.Terms, loaded.Terms), "seed=%d, version=%d", seed, known.Version)
			require.True(t, loaded.AdmitsDisk(known.GetPosition()))
		}
		for _, known := range abandoned.maps[sharedCount:] {
			require.Equal(t, acceptsLoss, newest.AdmitsDisk(known.GetPosition()), "seed=%d, version=%d", seed, known.Version)
			if known.Version != newest.Version { // The next version exposes that one.
				_, err := LoadMap(inlineRuntime{}, restored.store, known)
				require.ErrorIs(t, err, clustermap.ErrOtherHistory, "seed=%d, version=%d", seed, known.Version)
			}
		}
	}
}

func TestReaderThatMissedManyTermsIsNotRefused(t *testing.T) {
	t.Parallel()
	current := &history{store: backendtest.NewMemory()}
	current.commitTerms(t, rand.New(rand.NewPCG(1, 0)), 1100, 1)
	require.Less(t, len(current.getNewest().Terms), len(current.maps))
	for _, known := range current.maps {
		require.True(t, current.getNewest().AdmitsDisk(known.GetPosition()), "version=%d", known.Version)
	}
	loaded, err := LoadMap(inlineRuntime{}, current.store, current.maps[0])
	require.NoError(t, err)
	require.Equal(t, current.getNewest().Terms, loaded.Terms)
}
