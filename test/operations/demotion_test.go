package operations

import (
	"testing"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
)

func TestKeyUpdateDoesNotIgnoreAFalseAdminFlag(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1})
	runCommand(t, cluster, "key", "create", "--id", "operator", "--admin")
	requireCommandError(t, cluster, "pass either --admin", "key", "update", "operator", "--admin=false", "--expires", "1h")
	runCommand(t, cluster, "key", "update", "operator", "--admin=false", "--read", "cache")
}
