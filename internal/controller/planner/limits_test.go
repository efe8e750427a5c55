package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/sched"
)

// seededRuntime has only a constant time and seeded random numbers.
type seededRuntime struct {
	sched.Runtime
	random *rand.Rand
}

func newSeededRuntime() seededRuntime { return seededRuntime{random: rand.New(rand.NewPCG(1, 0))} }

func (r seededRuntime) Random() uint64 { return r.random.Uint64() }

func (seededRuntime) Now() time.Duration { return time.Hour }

func TestVolumeLimitRefusesClientsBeforeRelocation(t *testing.T) {
	view := newStorageView(3, 3, 1)
	manager := &Planner{repairs: &repairer{}, options: new(GetDefaultOptions()), runtime: newSeededRuntime()}
	volumes := make([]clustermap.Volume, controllerrpc.MaxVolumeCount+relocationVolumeCount)
	for index := range volumes {
		volumes[index] = clustermap.Volume{ID: clustermap.VolumeID(index + 1), State: clustermap.VolumeSealed}
	}
	for volumeCount, expected := range map[int]struct{ isFull, isAllocated bool }{
		controllerrpc.MaxVolumeCount - 1:                     {false, true},
		controllerrpc.MaxVolumeCount:                         {true, true},
		controllerrpc.MaxVolumeCount + relocationVolumeCount: {true, false},
	} {
		draft := clustermap.NewDraft(&clustermap.Map{NextVolumeID: clustermap.VolumeID(volumeCount + 1), Volumes: clustermap.NewVolumeList(volumes[:volumeCount]...)})
		for _, server := range view.servers {
			draft.RegisterStorageServer(server.StorageServer, 0)
		}
		manager.volumes.current = &draft.Map
		for _, transition := range manager.planVolumes(&draft.Map, view) {
			transition(draft)
		}
		require.Equal(t, expected.isFull, draft.StorageFull, "volumeCount=%d", volumeCount)
		require.Equal(t, expected.isAllocated, draft.Volumes.CountVolumes() > volumeCount, "volumeCount=%d", volumeCount)
	}
}
