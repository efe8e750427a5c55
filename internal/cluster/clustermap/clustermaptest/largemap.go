package clustermaptest

import (
	"fmt"
	"testing"

	"tenure/internal/cluster/clustermap"
)

const (
	largeServerCount = 400
	largeOpenCount   = 1000
)

// NewLargeMap returns a first map with 256 shards on 24 members, and volumeCount volumes on 400 storage servers. The last 1,000 volumes are open.
func NewLargeMap(volumeCount int) *clustermap.Map {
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
	for index := range largeServerCount {
		draft.RegisterStorageServer(clustermap.StorageServer{Node: newNode("storage", index), DiskID: clustermap.DiskID(1<<30 + index)}, 0)
	}
	for index := range volumeCount {
		if addVolume(draft); index < volumeCount-largeOpenCount {
			draft.SealVolume(draft.NextVolumeID - 1)
		}
	}
	return &draft.Map
}

func addVolume(draft *clustermap.Draft) {
	first := int(draft.NextVolumeID)
	second := first + 1 + first/largeServerCount%(largeServerCount-1)
	names := []string{draft.StorageServers[first%largeServerCount].Name, draft.StorageServers[second%largeServerCount].Name}
	draft.AddVolume(clustermap.ClassStable, names, 1<<30)
}

// ReplaceOpenVolume returns the successor of a large map, in which the oldest open volume is sealed, and another is added.
func ReplaceOpenVolume(current *clustermap.Map) *clustermap.Map {
	draft := clustermap.NewDraft(current)
	draft.SealVolume(current.NextVolumeID - largeOpenCount)
	addVolume(draft)
	return &draft.Map
}

// RunOnLargeMaps runs benchmark as a sub-benchmark for each of three sizes of NewLargeMap.
func RunOnLargeMaps(b *testing.B, benchmark func(*testing.B, *clustermap.Map)) {
	for _, volumeCount := range []int{25_000, 100_000, 250_000} {
		b.Run(fmt.Sprint("volumes=", volumeCount), func(b *testing.B) { benchmark(b, NewLargeMap(volumeCount)) })
	}
}

// MeasureMapChanges times follow for successive results of ReplaceOpenVolume, after an untimed call with current.
// Each of them adds a volume, so give the benchmark a count, such as -benchtime 200x.
func MeasureMapChanges(b *testing.B, current *clustermap.Map, follow func(next *clustermap.Map)) {
	follow(current)
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		current = ReplaceOpenVolume(current)
		b.StartTimer()
		follow(current)
	}
}
