package witness

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/knownissue"
)

// checkStartWithout returns an error if the check of a new backend boot waits for the storage servers of absentNames.
func checkStartWithout(current *clustermap.Map, absentNames string) error {
	isRunning := map[string]bool{}
	for _, server := range current.StorageServers {
		isRunning[server.Name] = !strings.Contains(absentNames, server.Name)
	}
	if awaited := ListAwaitedWitnesses(current, time.Minute, isRunning); awaited != nil {
		return fmt.Errorf("a start with absent_names=%s waits for the witnesses %v", absentNames, awaited)
	}
	return nil
}

func TestStartWithoutTwoOfFiveStorageServers(t *testing.T) {
	t.Parallel()
	current := buildFallbackMap("abcde")
	require.NoError(t, checkStartWithout(current, "a"))
	knownissue.Check(t, 422, checkStartWithout(current, "ab"))
}

// Eight storage servers are on four hosts. Zone 1 has the host of b and f, and zone 2 those of c, d, g and h.
func TestStartWithoutTheZoneThatHasTwoOfFourHosts(t *testing.T) {
	t.Parallel()
	current := buildFallbackMap("abcdefgh")
	for index := range current.StorageServers {
		current.StorageServers[index].Host, current.StorageServers[index].Zone = fmt.Sprint(index%4), fmt.Sprint(min(2, index%4))
	}
	require.NoError(t, checkStartWithout(current, "bf"))
	knownissue.Check(t, 1790, checkStartWithout(current, "cdgh"))
}
