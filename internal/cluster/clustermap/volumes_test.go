package clustermap_test

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
)

// newFullVolume returns a volume without a zero field.
func newFullVolume() clustermap.Volume {
	return clustermap.Volume{
		ID: 7, State: clustermap.VolumeCondemned, Class: clustermap.ClassVolatile, Lost: true, CapacityBytes: 100, ChangedAt: 9, StateSince: 11,
		Replicas: []clustermap.Replica{{Server: "a", Disk: 3}, {Server: "b", Disk: 4}}, FormerServers: []string{"f"},
	}
}

func decodeHex(t testing.TB, text string) []byte {
	decoded, err := hex.DecodeString(text)
	require.NoError(t, err)
	return decoded
}

// Formats 1 to 6 have a prefix of these ten elements: ID, state, class, servers, capacity, changed_at, former server, disks, lost and state_since.
func TestVolumesOfEarlierFormatsKeepTheirMeaning(t *testing.T) {
	const first = "070201" + "92a161a162" + "6409"
	expected := newFullVolume()
	for _, shorter := range []struct {
		encoded   string
		dropField func()
	}{
		{"9a" + first + "a166" + "920304" + "c3" + "0b", func() {}},
		{"99" + first + "a166" + "920304" + "c3", func() { expected.StateSince = 0 }},
		{"98" + first + "a166" + "920304", func() { expected.Lost = false }},
		{"97" + first + "a166", func() { expected.Replicas = clustermaptest.NewReplicas("a", "b") }},
		{"97" + first + "a0", func() { expected.FormerServers = nil }},
		{"96" + first, func() {}},
	} {
		shorter.dropField()
		previous := newFullVolume()
		decoded := previous
		remaining, err := decoded.UnmarshalMsg(decodeHex(t, shorter.encoded))
		require.NoError(t, err)
		require.Empty(t, remaining)
		require.Equal(t, expected, decoded, shorter.encoded)
		require.Equal(t, newFullVolume(), previous, "the decoder wrote to a shared list")
	}
}

func TestVolumeWithUnequalListsOrTooManyReplicasIsRefused(t *testing.T) {
	for _, encoded := range []string{"98070201" + "92a161a162" + "6409a0" + "93030405", "96070201" + "94a161a162a163a164" + "6409"} {
		_, err := new(clustermap.Volume).UnmarshalMsg(decodeHex(t, encoded))
		require.ErrorContains(t, err, "volume 7 has")
	}
}

func FuzzVolumeRoundTrips(f *testing.F) {
	f.Add(decodeHex(f, "9b070201"+"93a161a162a163"+"6409a166"+"93030405"+"c30b"+"91a167"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second clustermap.Volume
		if _, err := first.UnmarshalMsg(input); err != nil {
			return
		}
		encoded, err := first.MarshalMsg(nil)
		require.NoError(t, err)
		require.LessOrEqual(t, len(encoded), first.Msgsize())
		_, err = second.UnmarshalMsg(encoded)
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}

// Equal and the codec name each field, and a delta omits a volume that Equal reports as unchanged.
func TestEqualAndTheCodecCoverEveryFieldOfAVolume(t *testing.T) {
	full := newFullVolume()
	full.Demoting = true
	for index := range reflect.TypeOf(full).NumField() {
		changed, name := full, reflect.TypeOf(full).Field(index).Name
		reflect.ValueOf(&changed).Elem().Field(index).SetZero()
		require.False(t, full.Equal(&changed), name)
		encoded, err := changed.MarshalMsg(nil)
		require.NoError(t, err)
		var decoded clustermap.Volume
		_, err = decoded.UnmarshalMsg(encoded)
		require.NoError(t, err)
		require.Equal(t, changed, decoded, name)
	}
}

const volumeTestServerCount = 12

func applyRandomVolumeTransition(t *rapid.T, draft *clustermap.Draft, observed clustermap.Volume) {
	other := *draft.FindStorageServer(newNode(rapid.IntRange(0, volumeTestServerCount-1).Draw(t, "server")).Name)
	previous := rapid.SampledFrom(observed.ListServers()).Draw(t, "previous")
	transitions := []func(){
		func() { draft.ReplaceUnreadReplica(observed, previous, other.Name) },
		func() { draft.ReplaceUnreadReplica(observed, previous, other.Name) },
		func() { draft.ReplaceReplica(observed, previous, other.Name) },
		func() { draft.AddFormerServer(observed, other.Name) },
		func() {
			draft.ReleaseFormerServers(observed, observed.FormerServers[:min(1, len(observed.FormerServers))])
		},
		func() { draft.DeclareLost(previous) },
		func() {
			replaced := *draft.FindStorageServer(previous)
			replaced.DiskID, replaced.BootID = replaced.DiskID+1, replaced.BootID+1
			draft.RegisterStorageServer(replaced, replaced.BootID-1)
		},
	}
	rapid.SampledFrom(transitions).Draw(t, "transition")()
}

func TestVolumeTransitionsKeepInvariantsAndChangeNoPublishedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicaCount := rapid.IntRange(clustermap.MinReplicaCount, clustermap.MaxReplicaCount).Draw(t, "replica_count")
		history := []*clustermap.Map{applyTransition(newSettledMap(t, 1, 1), func(draft *clustermap.Draft) {
			for index := range volumeTestServerCount {
				draft.RegisterStorageServer(clustermap.StorageServer{Node: newNode(index)}, 0)
			}
			draft.AddVolume(clustermap.ClassStable, []string{"node-0", "node-2", "node-4"}[:replicaCount], 1)
			draft.SealVolume(1)
		})}
		encoded := [][]byte{encodeMap(t, history[0])}
		for range 30 {
			previous := history[len(history)-1]
			next := applyTransition(previous, func(draft *clustermap.Draft) {
				applyRandomVolumeTransition(t, draft, previous.Volumes.ListVolumes()[0])
			})
			checkInvariants(t, previous, next)
			volume := next.Volumes.ListVolumes()[0]
			names := slices.Sorted(slices.Values(append(volume.ListServers(), volume.FormerServers...)))
			require.Len(t, volume.Replicas, replicaCount)
			require.Less(t, len(volume.FormerServers), replicaCount)
			require.Len(t, slices.Compact(slices.Clone(names)), len(names), "a server is listed twice")
			applied, err := previous.ApplyDeltas(clustermap.Deltas{clustermap.ComputeDelta(previous, next)})
			require.NoError(t, err)
			history, encoded = append(history, next), append(encoded, encodeMap(t, applied))
		}
		for index, published := range history {
			require.Equal(t, encoded[index], encodeMap(t, published), "a published map was modified")
		}
	})
}
