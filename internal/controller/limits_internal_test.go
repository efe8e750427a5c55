package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/sched"
)

type fixedRuntime struct{ sched.Runtime }

func (fixedRuntime) Random() uint64 { return 1 }

func (fixedRuntime) Now() time.Duration { return time.Hour }

func TestVolumeLimitRefusesClientsBeforeRelocation(t *testing.T) {
	view := newStorageView(3, 3, 1)
	manager := &storageManager{repairs: &repairer{}, options: new(GetDefaultOptions()), runtime: fixedRuntime{}}
	for volumeCount, expected := range map[int]struct{ isFull, isAllocated bool }{
		controllerrpc.MaxVolumeCount - 1:                     {false, true},
		controllerrpc.MaxVolumeCount:                         {true, true},
		controllerrpc.MaxVolumeCount + relocationVolumeCount: {true, false},
	} {
		draft := clustermap.NewDraft(&clustermap.Map{NextVolumeID: 1})
		for _, server := range view.servers {
			draft.RegisterStorageServer(server.StorageServer, 0)
		}
		for range volumeCount {
			draft.AddVolume(clustermap.ClassStable, []string{"0", "1"}, 1)
			draft.SealVolume(draft.NextVolumeID - 1)
		}
		for _, transition := range manager.planVolumes(&draft.Map, view) {
			transition(draft)
		}
		require.Equal(t, expected.isFull, draft.StorageFull, "volumeCount=%d", volumeCount)
		require.Equal(t, expected.isAllocated, draft.Volumes.CountVolumes() > volumeCount, "volumeCount=%d", volumeCount)
	}
}
