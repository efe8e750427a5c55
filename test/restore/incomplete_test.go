package restore

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cli/localcluster"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/tools/s3client"
)

// writeArchiveWithoutBodies stores an object that a cutoff covers, and one whose bytes were lost.
func writeArchiveWithoutBodies(t *testing.T, directory, clusterSecret string) {
	const bucketID, cutoff = 1, 5000
	target, err := store.Open(store.Location{URL: directory})
	require.NoError(t, err)
	archived := clustermap.NewDraft(&clustermap.Map{Version: 99, ClusterTime: 2 * cutoff})
	archived.Initialize(shardCount)
	archived.CreateBucket("registry", 0)
	archived.Buckets[0].Retention.Groups = []clustermap.Group{{Prefix: "expired", Cutoff: cutoff}}
	point := &archive.Point{
		Round: archived.Version, Time: time.Now().UnixMilli(), IsConsistent: true, Map: archived.Map, Buckets: []clustermap.BucketID{bucketID},
		Shards: make([]archive.Shard, shardCount),
	}
	blocks := archive.NewFileWriter(target, archive.FileRuns, point.Round, 1<<20, rand.Uint64)
	for _, key := range []string{"expired", "lost"} {
		value, err := (&object.Object{Size: 10, WrittenAt: cutoff - 1, Pieces: []object.Piece{{Volume: 2, Length: 10}}}).MarshalMsg(nil)
		require.NoError(t, err)
		writer := archive.NewRunWriter(blocks, archive.DefaultBlockBytes, nil)
		require.NoError(t, writer.AddEntry(&archive.Entry{Key: archive.GetObjectKey(bucketID, key), Value: value, Bucket: bucketID, IsLost: key == "lost"}))
		runs, err := writer.Finish()
		require.NoError(t, err)
		shard := &point.Shards[archived.GetShardID(bucketID, key)]
		shard.Runs = append(shard.Runs, runs...)
	}
	_, _, err = blocks.Finish()
	require.NoError(t, err)
	version := uint32(clusterversion.GetSupported().Max)
	require.NoError(t, archive.WriteHeader(target, version, &archive.Header{ClusterID: "former", SecretCheck: archive.ComputeSecretCheck([]byte(clusterSecret))}))
	require.NoError(t, archive.WritePoint(target, point.GetID().GetName(), version, point))
}

func TestLostObjectIsNeverAbsentAndExpiredOneStaysAbsent(t *testing.T) {
	t.Parallel()
	s, directory := createSite(t, localcluster.Options{MetadataServers: 1, StorageServers: 2, IsRestore: true}), t.TempDir()
	writeArchiveWithoutBodies(t, directory, s.Config.Cluster.Secret)
	require.NoError(t, s.StartProcesses())
	require.Contains(t, s.runCommand("restore", "--from", directory), `lost  registry "lost": the cluster had lost`)
	for key, expectedStatus := range map[string]int{"lost": http.StatusOK, "expired": http.StatusNotFound} {
		require.Equal(t, expectedStatus, s.sendRequest("registry", s3client.Request{Method: http.MethodHead, Key: key}).Status)
	}
	err := s.NewClient("registry").Do(t.Context(), &s3client.Request{Method: http.MethodGet, Key: "lost", SingleAttempt: true}, &s3client.Response{})
	require.ErrorContains(t, err, "DataLost")
	require.NotContains(t, s.requireFailure(`"lost"`, "fsck"), "expired")

	output := s.requireFailure(`failed     "lost"`, "backup", "restore", "--from", directory, "--at", "latest", "registry", "--to-bucket", "copy")
	require.Contains(t, output, "Created 0, overwrote 0 (0 B); identical 0, different 0, failed 1")
	s.deleteObject("registry", "lost")
	s.runCommand("fsck")
}

func TestDamagedBodiesCostOnlyTheirObjects(t *testing.T) {
	t.Parallel()
	original, directory := startSite(t, "registry"), t.TempDir()
	bodies := map[string][]byte{"damaged/small": buildBody("small", 100), "damaged/large": buildBody("large", 1<<20)}
	for key, body := range bodies {
		original.putObject("registry", key, body)
	}
	for index := range smallObjectCount {
		original.putObject("registry", fmt.Sprint("intact/", index), buildBody(fmt.Sprint(index), 100))
	}
	expected := original.readObjects("registry", "intact/")
	original.runCommand("backup", "start", "--to", directory)
	original.runCommand("backup", "create")
	original.KillAll()
	for _, body := range bodies {
		editFiles(t, directory, "packs", damageBody(body))
	}
	restored := createReplacement(original, localcluster.Options{MetadataServers: 1, StorageServers: 2})
	undo := editFiles(t, directory, "runs", func([]byte) []byte { return nil })
	require.NotContains(t, restored.requireFailure("/runs/", "restore", "--from", directory, "--accept-damage"), "--accept-damage")
	undo()
	restored.requireFailure("With --accept-damage", "restore", "--from", directory)
	require.Contains(t, restored.runCommand("restore", "--from", directory, "--accept-damage"), "without their bytes: 2.")
	require.Equal(t, expected, restored.readObjects("registry", "intact/"))
	for key := range bodies {
		create := s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true}
		require.Equal(t, http.StatusPreconditionFailed, restored.sendRequest("registry", create).Status)
		restored.requireFailure(key, "fsck")
	}
	require.Contains(t, restored.runCommand("fsck", "--delete-lost", "--yes"), "Deleted 2 of 2")
	for key := range bodies {
		require.Equal(t, http.StatusNotFound, restored.sendRequest("registry", s3client.Request{Method: http.MethodGet, Key: key}).Status)
	}
	restored.runCommand("fsck")
}
