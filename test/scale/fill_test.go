package scale_test

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"tenure/internal/backend"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/metadata"
	"tenure/internal/metadata/index"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// A filled entry has a key of filledKeyBytes in hexadecimal digits and no value, which is 1/entryScale of an object's entry.
	// Blocks and chunks are smaller by the same factor, so the counts of blocks, summaries and backend values are those of real objects.
	filledKeyBytes = 6
	entryScale     = 16
	// paddingValueBytes is the size of the backend values that stand for the shards of other owners.
	paddingValueBytes  = 64
	paddingConcurrency = 4096
	fillConcurrency    = 4
)

// runSizePercents holds the shares of a shard's runs, newest first. They are those that merges leave in a shard of 14 million entries.
var runSizePercents = []float64{0.07, 0.07, 0.35, 0.35, 0.35, 1.75, 1.75, 1.75, 7.72, 7.72, 7.72, 35.2, 35.2}

// fillCluster creates cluster as a restore of template, with objectCount entries in benchBucket and valueCount values on each backend server.
func fillCluster(b *testing.B, cluster *clustertest.Cluster, template *clustermap.Map, objectCount, valueCount int) {
	client, servers := cluster.GetAdminClient(), cluster.GetProcesses(config.RoleBackend)
	for _, process := range slices.Concat(servers, cluster.GetProcesses(config.RoleStorage)) {
		require.NoError(b, process.Start())
	}
	cluster.WaitForState("the backend is created", func() (bool, any) {
		err := identity.RequestRestore(client.Endpoint, []rpc.Peer{servers[0].GetPeer()}, "filled")
		return err == nil, err
	})
	clustertest.StartProcesses(b, servers...)

	runtime, restored := client.Endpoint.Runtime, clustermap.NewRestoredMap(template, clustermap.CreationID(rand.Uint64()|1))
	restored.ClusterVersion = template.ClusterVersion
	require.NoError(b, client.Endpoint.GetClusterVersion().Activate(restored.ClusterVersion))
	require.NoError(b, sched.RunParallel(runtime, len(restored.Shards), fillConcurrency, func(shard int) error {
		manifest, err := fillShard(client, restored, clustermap.ShardID(shard), objectCount/len(restored.Shards))
		restored.Shards[shard].Source = clustermap.Source{Kind: clustermap.SourceManifest, Manifest: manifest}
		return err
	}))
	indexValueCount := int(cluster.ReadMetric(servers[0], "tenure_backend_keys"))
	b.Logf("the index has %d backend values", indexValueCount)
	require.NoError(b, padBackend(client, len(restored.Shards), max(0, valueCount-indexValueCount)))

	writer, err := mapstore.Elect(runtime, client.Backend, 1, nil)
	require.NoError(b, err)
	require.NoError(b, writer.Commit(restored))
}

// fillShard returns the manifest of an index with entryCount entries. Their keys are spread over the range in which tenure bench creates objects.
func fillShard(client *admin.Client, current *clustermap.Map, shard clustermap.ShardID, entryCount int) (manifest string, err error) {
	builder, err := metadata.NewShardBuilder(client.Endpoint.Runtime, client.Backend, current, shard)
	if err != nil {
		return "", err
	}
	if manifest, err = builder.Finish(); err != nil { // Its empty usage table spares the owner a scan.
		return "", err
	}
	prefix := append(binary.BigEndian.AppendUint32([]byte("o"), uint32(current.FindBucketByName(benchBucket).ID)), "cas/"...)
	options := index.GetDefaultOptions()
	options.BlockBytes, options.ChunkBytes, options.DirectoryKeyPrefix = options.BlockBytes/entryScale, options.ChunkBytes/entryScale, prefix[:1]
	options.ReadWriteTime = func(_, _ []byte) clustermap.ClusterTime { return current.ClusterTime }
	store := index.NewStore(client.Endpoint.Runtime, manifestScaler{client.Backend}, options, slog.New(slog.DiscardHandler))
	filled, err := store.Open(shard, current.Version, manifest)
	if err != nil {
		return "", err
	}
	for _, percent := range runSizePercents {
		if err := importRun(filled.NewImporter(), prefix, uint64(percent/100*float64(entryCount))+1); err != nil {
			return "", err
		}
	}
	return filled.WriteManifest()
}

// manifestScaler multiplies the size of each run in a manifest by entryScale. An owner selects merges by those
// sizes, so it would otherwise merge each flush of real entries with entryScale times as many entries as a full owner does.
type manifestScaler struct{ backend.Backend }

// Put implements backend.Backend.
func (s manifestScaler) Put(partition backend.Partition, key string, value []byte) error {
	const runsFieldIndex, byteCountFieldIndex = 0, 4 // See manifestRecord and runRecord in package index.
	if !strings.HasPrefix(key, "manifest-") {
		return s.Backend.Put(partition, key, value)
	}
	version := value[0]
	payload, err := envelope.Unwrap(version, value)
	if err != nil {
		return err
	}
	manifest, _, err := msgp.ReadIntfBytes(payload)
	if err != nil {
		return err
	}
	for _, run := range manifest.([]any)[runsFieldIndex].([]any) {
		fields := run.([]any)
		fields[byteCountFieldIndex] = fields[byteCountFieldIndex].(int64) * entryScale
	}
	if payload, err = msgp.AppendIntf(nil, manifest); err != nil {
		return err
	}
	return s.Backend.Put(partition, key, envelope.Wrap(version, payload))
}

func importRun(importer *index.Importer, prefix []byte, entryCount uint64) error {
	var key []byte
	var number [8]byte
	stride := 1 << (8 * filledKeyBytes) / entryCount
	for position := range entryCount {
		binary.BigEndian.PutUint64(number[:], position*stride+rand.Uint64N(stride))
		key = hex.AppendEncode(append(key[:0], prefix...), number[len(number)-filledKeyBytes:])
		if err := importer.AddEntry(key, nil, index.KindSet, 0); err != nil {
			return err
		}
	}
	return importer.Finish()
}

// padBackend puts valueCount values with the keys of runs into the placement groups of the shards, in partitions that no owner lists.
func padBackend(client *admin.Client, shardCount, valueCount int) error {
	const valuesPerRun = 4096
	value, nonce := make([]byte, paddingValueBytes), rand.Uint64()
	return sched.RunParallel(client.Endpoint.Runtime, valueCount, paddingConcurrency, func(number int) error {
		shard, position := number%shardCount, number/shardCount
		partition := backend.Partition{Class: backend.ClassIndex, Name: fmt.Sprintf("%d-", shard)}
		return client.Backend.Put(partition, fmt.Sprintf("run-%016x-%016x-%08x/%06x", 1, nonce, position/valuesPerRun, position%valuesPerRun), value)
	})
}
