package restore

import (
	"cmp"
	"math"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cli/localcluster"
	"tenure/internal/node/archiverestore"
)

// openExpiringSource returns an archive whose restore points and whose files under prefix are gone from the first access to one of those files on.
// It then lists a later point, as after a pruning.
func openExpiringSource(t *testing.T, directory, prefix string) *archiverestore.Source {
	opened, err := store.Open(store.Location{URL: directory})
	require.NoError(t, err)
	var isPruned atomic.Bool
	successor := archive.PointID{Round: math.MaxInt64}.GetName()
	require.NoError(t, opened.Delete(successor))
	intercept := func(operation storetest.Operation, name string, execute func() error) error {
		if operation == storetest.OperationGet && (strings.HasPrefix(name, prefix) || isPruned.Load() && strings.HasPrefix(name, "points/")) {
			isPruned.Store(true)
			return cmp.Or(opened.Put(successor), store.ErrNotFound)
		}
		return execute()
	}
	source, err := archiverestore.OpenSource(storetest.Interceptor{Store: opened, Intercept: intercept}, directory)
	require.NoError(t, err)
	return source
}

func TestPointThatExpiresDuringARestoreIsNoDamage(t *testing.T) {
	t.Parallel()
	original, directory := startSite(t, "registry", "copy"), t.TempDir()
	original.putObject("registry", "small", buildBody("small", 100))
	original.putObject("registry", "large", buildBody("large", 1<<20))
	original.runCommand("backup", "start", "--to", directory)
	original.runCommand("backup", "create")
	prefixes := []string{"runs/", "packs/"}
	for _, prefix := range prefixes {
		source := openExpiringSource(t, directory, prefix)
		point, err := source.ReadPoint(source.Points[0])
		require.NoError(t, err)
		require.ErrorIs(t, archiverestore.NewPrefixRestore(t.Context(), original.GetAdminClient(), source, point, archiverestore.PrefixOptions{
			Bucket: point.Map.FindBucketByName("registry"), Target: "copy", Concurrency: 1,
			Report: func(result archiverestore.Result) { assert.Fail(t, "a key has a result", "%+v", result) },
		}).Run(t.Context()), archiverestore.ErrPointExpired, prefix)
	}
	original.KillAll()

	restored := createReplacement(original, localcluster.Options{MetadataServers: 1, StorageServers: 2})
	for _, prefix := range prefixes {
		restore := archiverestore.NewClusterRestore(restored.GetAdminClient(), openExpiringSource(t, directory, prefix))
		restore.AcceptsDamage, restore.ReportLost = true, func(_, key string, _ error) { assert.Fail(t, "an object is restored as lost", key) }
		require.Eventually(t, func() bool { return restore.Begin(time.Time{}) == nil }, time.Minute, 100*time.Millisecond)
		require.ErrorIs(t, restore.Run(t.Context()), archiverestore.ErrPointExpired, prefix)
	}
}

// The archive is pruned to its newest point just before the restore reads its first file.
func TestRunningRestoreKeepsItsPoint(t *testing.T) {
	t.Parallel()
	original, directory := startSite(t, "registry", "copy"), t.TempDir()
	original.putObject("registry", "key", buildBody("key", 100))
	original.runCommand("backup", "start", "--to", directory)
	original.runCommand("backup", "create")
	original.runCommand("backup", "stop")
	opened, err := store.Open(store.Location{URL: directory})
	require.NoError(t, err)
	header, err := archive.ReadHeader(opened)
	require.NoError(t, err)
	chain := archive.Chain{CreationID: header.CreationID, LastRound: math.MaxInt64}
	prune := sync.OnceFunc(func() {
		_, err := archive.Prune(opened, chain, math.MaxInt64, time.Now())
		assert.NoError(t, err)
	})
	source, err := archiverestore.OpenSource(storetest.Interceptor{Store: opened, Intercept: func(_ storetest.Operation, name string, execute func() error) error {
		if strings.HasPrefix(name, "runs/") {
			prune()
		}
		return execute()
	}}, directory)
	require.NoError(t, err)
	point, clusterVersion, err := archive.ReadPoint(opened, source.Points[len(source.Points)-1])
	require.NoError(t, err)
	empty := *point
	empty.Round, empty.Shards = point.Round+1, make([]archive.Shard, len(point.Shards))
	require.NoError(t, archive.WritePoint(opened, empty.GetID().GetName(), clusterVersion, &empty))

	restore := archiverestore.NewPrefixRestore(t.Context(), original.GetAdminClient(), source, point, archiverestore.PrefixOptions{
		Bucket: point.Map.FindBucketByName("registry"), Target: "copy", Concurrency: 1, Report: func(archiverestore.Result) {},
	})
	require.NoError(t, restore.Run(t.Context()))
	require.EqualValues(t, 1, restore.Counts[archiverestore.OutcomeCreated].Load())
	deletedCount, err := archive.Prune(opened, chain, math.MaxInt64, time.Now())
	require.NoError(t, err)
	require.Positive(t, deletedCount, "the restore has left its pin")
}

// Bug 1334.
func TestFailedRestoreKeepsItsPointUntilARepetitionSucceeds(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, "registry"), t.TempDir()
	body := buildBody("key", 100)
	s.putObject("registry", "key", body)
	s.runCommand("backup", "start", "--to", directory)
	arguments := []string{"backup", "restore", "--at", s.createPoint().Time, "registry", "--to-bucket", "copy"}
	listPins := func() []string {
		pins, err := filepath.Glob(filepath.Join(directory, "pin-*"))
		require.NoError(t, err)
		return pins
	}
	undo := editFiles(t, directory, "packs", damageBody(body))
	output := s.requireFailure("failed ", arguments...)
	require.NotEmpty(t, listPins())
	require.Contains(t, output, "is kept until")
	undo()
	s.runCommand(arguments...)
	require.Empty(t, listPins())
}
