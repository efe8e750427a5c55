package restore

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

// Bug 1433. The archive's header accepts only the previous secret, under which the access keys of a later point do not work.
func TestBackupAddsNoPointAfterAReplacementOfTheSecret(t *testing.T) {
	t.Parallel()
	s := startSite(t, "bucket")
	s.runCommand("backup", "start", "--to", filepath.Join(t.TempDir(), "archive"))
	s.createPoint()
	s.KillAll()
	s.Config.Cluster.Secret = config.Generate().Cluster.Secret
	require.NoError(t, s.Config.Save(s.ConfigPath))
	s.ResetAdminClient()
	s.StartAll()
	s.requireFailure("cluster.secret", "backup", "create")
}
