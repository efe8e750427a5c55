package planner

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/storage/storagerpc"
)

const indexedVolumeCount = 12

func drawRarely(t *rapid.T, label string) bool { return rapid.IntRange(0, 7).Draw(t, label) == 7 }

// drawNextMap changes some volumes of current, and sometimes the labels or the drain of a server.
func drawNextMap(t *rapid.T, current *clustermap.Map) *clustermap.Map {
	next, names := *current, []string{"a", "b", "c", "d", "e"}
	next.StorageServers = nil
	for _, name := range names {
		server := current.FindStorageServer(name)
		if server == nil || drawRarely(t, "relabeled") {
			server = &clustermap.StorageServer{Node: clustermap.Node{Name: name}, Draining: drawRarely(t, "draining")}
			server.Host, server.Zone = fmt.Sprint(rapid.IntRange(0, 9).Draw(t, "host")), fmt.Sprint(rapid.IntRange(0, 2).Draw(t, "zone"))
			server.Lost = server.Draining && rapid.Bool().Draw(t, "declared lost")
		}
		next.StorageServers = append(next.StorageServers, *server)
	}
	for _, id := range rapid.SliceOf(rapid.Uint32Range(1, indexedVolumeCount)).Draw(t, "changed") {
		servers := rapid.Permutation(names).Draw(t, "servers")
		volume := clustermap.Volume{
			ID: clustermap.VolumeID(id), State: clustermap.VolumeState(rapid.IntRange(0, 2).Draw(t, "state")), Lost: drawRarely(t, "lost"),
			Replicas: clustermaptest.NewReplicas(servers[:rapid.IntRange(2, 3).Draw(t, "replica count")]...), CapacityBytes: int64(id),
		}
		if drawRarely(t, "unmerged") {
			volume.FormerServers = servers[4:]
		}
		if next.Volumes = next.Volumes.PutVolume(volume); drawRarely(t, "removed") {
			next.Volumes = next.Volumes.RemoveVolume(volume.ID)
		}
	}
	return &next
}

func drawView(t *rapid.T, current *clustermap.Map) storageView {
	manager := &Planner{runtime: newSeededRuntime(), servers: map[string]*serverState{}}
	for _, server := range current.StorageServers {
		status := &storagerpc.Status{Ready: !drawRarely(t, "not ready"), FreeBytes: 1 << 30}
		for id := clustermap.VolumeID(1); id <= indexedVolumeCount; id++ {
			if drawRarely(t, "reported") {
				flags := rapid.Byte().Draw(t, "flags")
				status.Volumes = append(status.Volumes, storagerpc.VolumeStatus{
					ID: id, CaughtUp: flags&1 != 0, Damaged: flags&2 != 0, MayBeCollected: flags&4 != 0, HasLostRecords: flags&8 != 0, Unrepairable: flags&16 != 0,
				})
			} else if drawRarely(t, "handover") {
				status.Handovers = append(status.Handovers, storagerpc.Handover{Volume: id})
			}
		}
		state := &serverState{StorageServer: server}
		if !drawRarely(t, "never answered") {
			state.recordStatus(status, 0)
		}
		if drawRarely(t, "down") {
			state.failedPollCount = downPollCount
		}
		manager.servers[server.Name] = state
	}
	return manager.getView(current)
}

func TestRepairCandidatesIncludeEveryVolumeThatNeedsAStep(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var followed volumeIndex
		current := &clustermap.Map{}
		for range 5 {
			current = drawNextMap(t, current)
			followed.followMap(current)
			var rebuilt volumeIndex
			rebuilt.followMap(current)
			require.Equal(t, []any{rebuilt.byServer, rebuilt.irregular, rebuilt.sharingZone, rebuilt.sealedBytes[0]},
				[]any{followed.byServer, followed.irregular, followed.sharingZone, followed.sealedBytes[0]})

			policy := repairPolicy{view: drawView(t, current)}
			allServers, allSummary := describeStorage(&rebuilt, slices.Collect(current.Volumes.IterateVolumes()), policy)
			servers, summary := describeStorage(&followed, followed.listNotableVolumes(policy.view), policy)
			require.Equal(t, []any{allServers, allSummary}, []any{servers, summary})
			candidates, handovers := followed.listRepairCandidates(policy.view), policy.view.listHandovers(current)
			for volume := range current.Volumes.IterateVolumes() {
				if !slices.Contains(candidates, volume) {
					require.Equal(t, noMove, policy.findMove(volume, policy.view.listZonesWithSpace()).reason, "%+v", volume)
					require.Nil(t, policy.planUnmergedVolume(volume, handovers[volume.ID], newSeededRuntime().Random), "%+v", volume)
				}
			}
		}
	})
}
