package restore

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
	"tenure/internal/platform/knownissue"
)

// The archive's header accepts only the previous secret, under which the access keys of a later point do not work.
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
	var violation error
	if output, err := s.tryCommand("backup", "create"); err == nil {
		violation = errors.New("the archive of the previous cluster.secret has a new restore point: " + output)
	} else {
		require.Contains(t, output, "cluster.secret")
	}
	knownissue.Check(t, 1433, violation)
}
