package backendrpc

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMergeKeepsTheLaterObservationInEitherOrder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ earlier, later Observation }{
		"restart, after which only an older slot was used": {
			Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9, FirstEpoch: 1}, Observation{BootIDs: BootIDs{4, 4, 4}, Epoch: 1, FirstEpoch: 1},
		},
		"set that was created again": {
			Observation{BootIDs: BootIDs{4, 4, 4}, Epoch: 3, FirstEpoch: 1}, Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9, FirstEpoch: 7},
		},
		"set that was created again with the same boot IDs": {
			Observation{BootIDs: BootIDs{2, 2, 2}, CommitCounts: [ReplicaCount]CommitCounts{1: {100}}, Epoch: 3, FirstEpoch: 1}, Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9, FirstEpoch: 7},
		},
		"accepted loss": {
			Observation{BootIDs: BootIDs{4, 4, 4}, Epoch: 9, FirstEpoch: 7}, Observation{BootIDs: BootIDs{2, 2, 2}, LossCount: 1, Epoch: 1, FirstEpoch: 1},
		},
		"record of format 4": {
			Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9}, Observation{BootIDs: BootIDs{4, 4, 4}, Epoch: 1, FirstEpoch: 1},
		},
	} {
		for _, pair := range [][2]Observation{{test.earlier, test.later}, {test.later, test.earlier}} {
			pair[0].Merge(&pair[1])
			assert.Equal(t, test.later, pair[0], name)
		}
	}
}
