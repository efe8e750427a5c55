package clustermap_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestOnlyOneRoundContinuesAHead(t *testing.T) {
	draft := clustermap.NewDraft(&clustermap.Map{})
	draft.StartBackup(clustermap.BackupSettings{ArchiveID: 1}, time.Time{})
	base, first := draft.Backup, clustermap.BackupProgress{HeadRound: 1, HeadNonce: 7}
	draft.RequestRestorePoint()
	require.True(t, draft.UpdateBackupProgress(base, first))
	require.True(t, draft.UpdateBackupProgress(base, first), "a repetition must succeed")
	require.False(t, draft.UpdateBackupProgress(base, clustermap.BackupProgress{HeadRound: 2, HeadNonce: 8}))

	continued, second := draft.Backup, clustermap.BackupProgress{HeadRound: 3, HeadNonce: 9}
	draft.StopBackup()
	require.False(t, draft.UpdateBackupProgress(continued, second))
	draft.StartBackup(clustermap.BackupSettings{ArchiveID: 1}, time.Time{})
	require.Equal(t, first, draft.Backup.Progress)

	draft = clustermap.NewDraft(&draft.Map)
	draft.StartBackup(clustermap.BackupSettings{ArchiveID: 2}, time.Time{})
	require.False(t, draft.UpdateBackupProgress(base, second), "the round belongs to another archive")
	require.Zero(t, draft.Backup.Progress)
}
