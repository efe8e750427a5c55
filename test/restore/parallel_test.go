package restore

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cli/localcluster"
	"tenure/internal/node/archiverestore"
	"tenure/internal/platform/knownissue"
)

const parallelObjectCount, parallelObjectBytes = 16, 1 << 20

// createRestoreSite returns an empty site, and an archive of large objects.
func createRestoreSite(t *testing.T) (*site, store.Store) {
	original, directory := startSite(t, "registry"), t.TempDir()
	for index := range parallelObjectCount {
		original.putObject("registry", fmt.Sprint(index), buildBody(fmt.Sprint(index), parallelObjectBytes))
	}
	original.runCommand("backup", "start", "--to", directory)
	original.runCommand("backup", "create")
	original.KillAll()
	opened, err := store.Open(store.Location{URL: directory})
	require.NoError(t, err)
	return createReplacement(original, localcluster.Options{MetadataServers: 1, StorageServers: 2}), opened
}

// beginRestore returns a restore that calls readPack before each read of a pack.
func (s *site) beginRestore(opened store.Store, readPack func() error) *archiverestore.ClusterRestore {
	source, err := archiverestore.OpenSource(storetest.Interceptor{Store: opened, Intercept: func(_ storetest.Operation, name string, execute func() error) error {
		if strings.HasPrefix(name, "packs/") {
			if err := readPack(); err != nil {
				return err
			}
		}
		return execute()
	}}, "archive")
	require.NoError(s.t, err)
	restore := archiverestore.NewClusterRestore(s.GetAdminClient(), source)
	require.Eventually(s.t, func() bool { return restore.Begin(time.Time{}) == nil }, time.Minute, 100*time.Millisecond)
	return restore
}

// Bug 1340. The reads are slow, so every command begins before a shard is done.
func TestParallelRestoresCopyEachShardOnce(t *testing.T) {
	t.Parallel()
	s, opened := createRestoreSite(t)
	restores := make([]*archiverestore.ClusterRestore, 4)
	for index := range restores {
		restores[index] = s.beginRestore(opened, func() error { time.Sleep(300 * time.Millisecond); return nil })
	}
	var commands errgroup.Group
	for _, restore := range restores {
		commands.Go(func() error { return restore.Run(t.Context()) })
	}
	require.NoError(t, commands.Wait())
	var bodyBytes int64
	for _, restore := range restores {
		bodyBytes += restore.BodyBytes.Load()
	}
	require.EqualValues(t, parallelObjectCount*parallelObjectBytes, bodyBytes)
}

// The attempt fails after it has stored one body, to which no shard refers.
func TestInterruptedRestoreFreesItsBodies(t *testing.T) {
	t.Parallel()
	s, opened := createRestoreSite(t)
	var readCount atomic.Int64
	var restore *archiverestore.ClusterRestore
	restore = s.beginRestore(opened, func() error {
		if readCount.Add(1) == 1 {
			return nil
		}
		assert.Eventually(t, func() bool { return restore.BodyBytes.Load() > 0 }, time.Minute, 10*time.Millisecond)
		return io.ErrClosedPipe
	})
	require.ErrorIs(t, restore.Run(t.Context()), io.ErrClosedPipe)
	require.Equal(t, shardCount, restore.CountRemainingShards())
	time.Sleep(3 * time.Second) // Collection has a grace period of 1 s.
	var violation error
	for _, node := range s.GetAdminClient().ReadStatus().Nodes {
		if node.Storage != nil && node.Storage.UsedBytes >= parallelObjectBytes {
			violation = fmt.Errorf("%s keeps used_bytes=%d, and no shard is restored", node.Name, node.Storage.UsedBytes)
		}
	}
	knownissue.Check(t, 1471, violation)
}
