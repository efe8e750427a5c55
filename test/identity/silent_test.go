package identity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A machine that has lost power refuses no connection. The operator needs the keys before declaring its disk lost.
func TestCheckListsTheKeysOfSilentServers(t *testing.T) {
	t.Parallel()
	f, servers, keys := startLossFixture(t, 4)
	for _, server := range servers {
		server.Pause()
	}
	output, err := f.RunCommand("fsck")
	require.ErrorContains(t, err, "lack a verified copy")
	for _, key := range keys {
		require.Regexp(t, `"`+key+`".*unreachable.*unreachable`, output)
	}
}
