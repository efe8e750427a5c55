package upgrade_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/object"
)

// runningBackup archives the cluster throughout the upgrade. A restore point has the index values unchanged, so it shows in which forms they are stored.
type runningBackup struct {
	*clientState
	path         string
	restoreCount int
}

// valueCounts counts the index values of one form.
type valueCounts struct{ objectCount, outcomeCount int }

func (s *clientState) startBackup() *runningBackup {
	backup := &runningBackup{clientState: s, path: filepath.Join(s.t.TempDir(), "archive")}
	s.requireCommand(s.previous, "backup", "start", "--to", backup.path, "--interval", "5s")
	return backup
}

// requirePreviousForms checks that values are compact only if the previous release stores that form, and that it can use the archive.
func (b *runningBackup) requirePreviousForms() {
	messagePack, compact := b.countValues()
	require.Positive(b.t, min(messagePack.objectCount, messagePack.outcomeCount))
	require.Equal(b.t, b.previous.maxVersion >= object.CompactVersion, compact != valueCounts{}, "compact values: %+v", compact)
	b.requireRestore(b.previous)
}

// requireBothForms follows the finalization.
func (b *runningBackup) requireBothForms() {
	messagePack, compact := b.countValues()
	require.Positive(b.t, min(messagePack.objectCount, messagePack.outcomeCount, compact.objectCount, compact.outcomeCount))
	b.requireRestore(b.next)
	b.requireRefusal(b.previous, archive.ErrLaterRelease.Error(), "backup", "verify", "--from", b.path)
}

// countValues creates a restore point, and reads all of it.
func (b *runningBackup) countValues() (messagePack, compact valueCounts) {
	b.requireCommand(b.next, "backup", "create")
	source, err := store.Open(store.Location{URL: b.path})
	require.NoError(b.t, err)
	ids, err := archive.ListPoints(source)
	require.NoError(b.t, err)
	point, _, err := archive.ReadPoint(source, ids[len(ids)-1])
	require.NoError(b.t, err)
	for _, shard := range point.Shards {
		iterator := archive.NewIterator(source, shard.Runs)
		for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
			entry, counts := iterator.GetEntry(), &messagePack
			if object.IsCompact(entry.Value) {
				counts = &compact
			}
			switch entry.Key[0] { // See docs/formats/log.md.
			case 'o':
				counts.objectCount++
			case 'r':
				counts.outcomeCount++
			}
		}
		require.NoError(b.t, iterator.Err())
	}
	b.t.Logf("values in MessagePack: %+v; compact: %+v", messagePack, compact)
	return messagePack, compact
}

// requireRestore lets program verify the archive, and restore the objects that exchangeState has written so far.
func (b *runningBackup) requireRestore(program release) {
	b.restoreCount++
	bucket := fmt.Sprint("restored-", b.restoreCount)
	b.requireCommand(program, "backup", "verify", "--from", b.path)
	b.requireCommand(program, "backup", "restore", "--at", "latest", bucketName+"/state-", "--to-bucket", bucket)
	client := sdktest.NewClient(b.Cluster, 0)
	for _, name := range b.names {
		content, err := readObject(client, bucket, name+"/a")
		require.NoError(b.t, err)
		require.Equal(b.t, name, content)
	}
}

// Bug 1512. The default of --keep would delete the older restore points of an archive with a longer period.
func TestReturnToAnArchiveNeedsItsPeriodBeforeTheFinalization(t *testing.T) {
	t.Parallel()
	f, path := startFixture(t, localcluster.Options{Gateways: 1, MetadataServers: 1}), filepath.Join(t.TempDir(), "archive")
	if f.previous.maxVersion >= archive.ClaimVersion {
		t.Skip("the restore points of the previous release record their period")
	}
	f.requireCommand(f.next, "backup", "start", "--to", path, "--keep", "90d")
	f.requireCommand(f.next, "backup", "create")
	f.requireCommand(f.next, "backup", "stop")
	require.Contains(t, f.requireCommand(f.next, "backup", "start", "--to", path), "for 2160h")
	f.requireCommand(f.next, "backup", "stop")
	require.Contains(t, f.requireCommand(f.next, "backup", "start", "--to", path+"-other"), "for 720h")
	f.requireCommand(f.next, "backup", "stop")
	f.requireRefusal(f.next, "pass --keep", "backup", "start", "--to", path)
	f.requireCommand(f.next, "backup", "start", "--to", path, "--keep", "90d")
}
