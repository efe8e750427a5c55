package witness

import (
	"fmt"
	"testing"
	"time"

	"tenure/internal/platform/knownissue"
)

// Three hosts have the servers ab, cd and ef. The first host and e are down.
func TestStartBesideALostHostAndOneDeadStorageServer(t *testing.T) {
	t.Parallel()
	current := buildMapWithFailures("abcdef", "", 0)
	for index := range current.StorageServers {
		current.StorageServers[index].Host = fmt.Sprint("host-", index/2)
	}
	var replies replySummary
	replies.selectWitnesses(current, newWitnessLists(current, time.Hour), map[string]bool{"c": true, "d": true, "f": true})
	knownissue.Check(t, 422, replies.checkWitnessQuorum())
}
