package identity

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestDeclarationOfALossCanBeRepeated(t *testing.T) {
	t.Parallel()
	f, servers, _ := startLossFixture(t, 4)
	f.unmountDisks(servers[0])
	f.declareLost(servers[:1])
	f.WaitForMap(func(current *clustermap.Map) bool { return current.FindStorageServer(servers[0].Name) == nil })
	require.Contains(t, f.declareLost(servers[:1]), servers[0].Name+" is drained")
}

func TestDeletingLostObjectsFailsWhileAnotherPieceIsDamaged(t *testing.T) {
	t.Parallel()
	f, servers, keys := startLossFixture(t, 4)
	f.unmountDisks(servers...)
	f.declareLost(servers)
	f.requireReportedLoss(keys)
	f.createObjects() // All earlier objects may have been on the lost servers.
	damagedKey := f.keys[slices.IndexFunc(f.keys, func(key string) bool { return !slices.Contains(keys, key) })]
	paths, err := filepath.Glob(filepath.Join(f.Directory, "storage-*", "data", "volumes", "*", "*.extent"))
	require.NoError(t, err)
	for _, path := range paths {
		content, _ := os.ReadFile(path) // Collection may have removed it.
		if offset := bytes.Index(content, buildBody(damagedKey)[:512]); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{0}, int64(offset))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
	output, err := f.RunCommand("fsck", "--delete-lost", "--yes")
	require.Contains(t, output, "Deleted")
	require.ErrorContains(t, err, "have no good copy")
	require.ErrorContains(t, err, "exit status 4")
}
