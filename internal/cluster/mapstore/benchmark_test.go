package mapstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
)

// newLargeMap returns a first map with 256 shards on 24 members.
func newLargeMap(storageCount, volumeCount int) *clustermap.Map {
	newNode := func(role string, index int) clustermap.Node {
		name := fmt.Sprintf("%s-%d", role, index)
		return clustermap.Node{Name: name, Address: "10.100.100.100:7000", Host: name}
	}
	draft := clustermap.NewDraft(new(clustermap.Map))
	draft.Initialize(256)
	var members []clustermap.IncarnationID
	for index := range 24 {
		members = append(members, clustermap.IncarnationID(1<<63+uint64(index)))
		draft.AddMember(newNode("metadata", index), members[index])
	}
	draft.AssignShards(members)
	for index := range storageCount {
		draft.RegisterStorageServer(clustermap.StorageServer{Node: newNode("storage", index), DiskID: clustermap.DiskID(1<<30 + index)}, 0)
	}
	for index := range volumeCount {
		servers := []string{draft.StorageServers[index%storageCount].Name, draft.StorageServers[(index+1)%storageCount].Name}
		draft.AddVolume(clustermap.ClassStable, servers, 1<<30)
	}
	return &draft.Map
}

// BenchmarkVolumeChange measures a map that replaces one volume: its commit, and one reader's update.
func BenchmarkVolumeChange(b *testing.B) {
	for _, volumeCount := range []int{500, 5000, 25_000, 50_000, 100_000} {
		base := newLargeMap(200, volumeCount)
		draftNext := func() *clustermap.Map {
			draft := clustermap.NewDraft(base)
			draft.SealVolume(1)
			draft.AddVolume(clustermap.ClassStable, base.Volumes[0].ListServers(), 1<<30)
			return &draft.Map
		}
		store := backendtest.NewMemory()
		writer, err := Elect(inlineRuntime{}, store, 1, nil)
		require.NoError(b, err)
		require.NoError(b, writer.Commit(base))
		require.NoError(b, writer.Commit(draftNext()))
		snapshot, err := encodeValue(base)
		require.NoError(b, err)
		record, err := encodeValue(clustermap.Deltas{clustermap.ComputeDelta(base, draftNext())})
		require.NoError(b, err)

		b.Run(fmt.Sprintf("commit/volumes=%d", volumeCount), func(b *testing.B) {
			for b.Loop() {
				writer.current = base
				require.NoError(b, writer.Commit(draftNext()))
			}
			b.ReportMetric(float64(len(record)), "record-bytes")
		})
		b.Run(fmt.Sprintf("read-delta/volumes=%d", volumeCount), func(b *testing.B) {
			for b.Loop() {
				_, err := LoadMap(inlineRuntime{}, store, base)
				require.NoError(b, err)
			}
		})
		b.Run(fmt.Sprintf("read-snapshot/volumes=%d", volumeCount), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, decodeValue(snapshot, new(clustermap.Map)))
			}
			b.ReportMetric(float64(len(snapshot)), "snapshot-bytes")
		})
	}
}
