package operations

import (
	"errors"
	"regexp"
	"testing"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/platform/knownissue"
)

func TestKeyUpdateDoesNotIgnoreAFalseAdminFlag(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Gateways: 1, MetadataServers: 1})
	runCommand(t, cluster, "key", "create", "--id", "operator", "--admin")
	_, err := cluster.RunCommand("key", "update", "operator", "--admin=false", "--expires", "1h")
	var violation error
	if err == nil && regexp.MustCompile(`operator +admin`).MatchString(runCommand(t, cluster, "key", "list")) {
		violation = errors.New("'key update --admin=false --expires 1h' succeeded, and the key is still an administrator's")
	}
	knownissue.Check(t, 1424, violation)
}
