package mapstore

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/controller/controllerrpc"
)

func formatPaddedName(index, length int) string { return fmt.Sprintf("%0*d", length, index) }

// newMapAtLimits returns a map of version 1 that reaches the documented limits together.
func newMapAtLimits() *clustermap.Map {
	const shardCount, groupBytes, bucketNameBytes = 16384, 5 << 20, 63
	largest := &clustermap.Map{Version: 1, Shards: make([]clustermap.Shard, shardCount)}
	for index := range largest.Shards {
		largest.Shards[index] = clustermap.Shard{Owner: math.MaxUint64, Epoch: 1, Source: clustermap.Source{Manifest: formatPaddedName(index, 64)}}
	}
	for index := range controllerrpc.MaxServerCount {
		node := clustermap.Node{Name: formatPaddedName(index, controllerrpc.MaxServerNameBytes), Address: formatPaddedName(index, controllerrpc.MaxNameBytes)}
		largest.Members = append(largest.Members, clustermap.Member{Node: node, Incarnation: clustermap.IncarnationID(1<<63 + uint64(index))})
		largest.StorageServers = append(largest.StorageServers, clustermap.StorageServer{Node: node, BootID: math.MaxUint64})
		largest.DrainedNames = append(largest.DrainedNames, node.Name)
	}
	name := largest.DrainedNames[0]
	for index := range controllerrpc.MaxVolumeCount {
		largest.Volumes = largest.Volumes.PutVolume(clustermap.Volume{
			ID: clustermap.VolumeID(index + 1), Replicas: clustermaptest.NewReplicas(name, name), FormerServers: []string{name}, CapacityBytes: 1 << 40,
		})
	}
	for index := range controllerrpc.MaxOutcomeCount {
		largest.Outcomes = append(largest.Outcomes, clustermap.Outcome{
			Request: clustermap.Request{ID: formatPaddedName(index, 16), Fingerprint: math.MaxUint64}, DeletedBucketName: formatPaddedName(index, bucketNameBytes),
		})
	}
	for index := range controllerrpc.MaxBucketCount {
		bucket := clustermap.Bucket{ID: clustermap.BucketID(index + 1), Name: formatPaddedName(index, bucketNameBytes)}
		bucket.PublicPrefixes = []string{strings.Repeat("p", controllerrpc.MaxTotalSettingBytes/controllerrpc.MaxBucketCount)}
		bucket.Retention.Groups = []clustermap.Group{{Prefix: strings.Repeat("g", groupBytes/controllerrpc.MaxBucketCount)}}
		largest.Buckets = append(largest.Buckets, bucket)
	}
	for index := range controllerrpc.MaxAccessKeyCount {
		largest.AccessKeys = append(largest.AccessKeys, clustermap.AccessKey{ID: formatPaddedName(index, 128), Salt: make([]byte, 64), Ciphertext: make([]byte, 256)})
	}
	return largest
}

func requireLoadedMap(t *testing.T, store backend.Backend, expected *clustermap.Map) {
	loaded, err := LoadMap(inlineRuntime{}, store, nil)
	require.NoError(t, err)
	require.True(t, reflect.DeepEqual(expected, loaded), "the loaded map of version=%d differs from the committed one", loaded.Version)
}

func TestMapAtEveryLimitIsCommittedAdoptedAndCompacted(t *testing.T) {
	store, writer := electWriter(t)
	largest := newMapAtLimits()
	encoded, err := encodeValue(largest)
	require.NoError(t, err)
	require.Greater(t, len(encoded), backend.MaxValueBytes)
	require.NoError(t, writer.Commit(largest))
	requireLoadedMap(t, store, largest)

	writer, err = Elect(inlineRuntime{}, store, 2, nil)
	require.NoError(t, err)
	for range 3 * snapshotInterval {
		next := *writer.GetBase()
		next.Version++
		require.NoError(t, writer.Commit(&next))
		require.NoError(t, writer.Compact(&next))
	}
	requireLoadedMap(t, store, writer.GetBase())

	// The parts of the oldest retained snapshot remain, and those of the first two records do not.
	keys, err := store.List(getPartition(), partPrefix, "", 1000)
	require.NoError(t, err)
	require.Contains(t, keys[len(keys)-1], formatVersionKey(partPrefix, snapshotInterval))
	require.NoError(t, store.Put(getPartition(), keys[0], []byte("damaged")))
	_, err = LoadMap(inlineRuntime{}, store, nil)
	require.ErrorContains(t, err, "decode key")
}

func newMapWithGroups(groupCount int) *clustermap.Map {
	groups := make([]clustermap.Group, groupCount)
	for index := range groups {
		groups[index] = clustermap.Group{Prefix: formatPaddedName(index, 7), Cutoff: 1}
	}
	return &clustermap.Map{Version: 1, Shards: make([]clustermap.Shard, 1), Buckets: []clustermap.Bucket{{ID: 1, Retention: clustermap.Retention{Groups: groups}}}}
}

// The limit of 5 MiB on groups counts 32 bytes for each, so one bucket has at most 163,840.
func TestBucketWithTheMostGroupsIsDecoded(t *testing.T) {
	store, writer := electWriter(t)
	largest := newMapWithGroups(5 << 20 / 32)
	require.NoError(t, writer.Commit(largest))
	requireLoadedMap(t, store, largest)
}

func TestUndecodableMapIsNotProposed(t *testing.T) {
	store, writer := electWriter(t)
	require.ErrorIs(t, writer.Commit(newMapWithGroups(1<<20+1)), ErrUndecodable)
	version, err := ReadProposedVersion(store)
	require.NoError(t, err)
	require.Zero(t, version)

	valid := newMapWithGroups(1)
	require.NoError(t, writer.Commit(valid))
	requireLoadedMap(t, store, valid)
}
