package backendrpc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"tenure/internal/platform/knownissue"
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

// A move of format 4 passed no loss count on, so a set that is created again can have a lower one than its predecessor.
func TestMergeKeepsASetThatWasCreatedAgainAfterALossOfFormat4(t *testing.T) {
	t.Parallel()
	actual, expected := Observation{BootIDs: BootIDs{4, 4, 4}, LossCount: 1, Epoch: 1}, Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9, FirstEpoch: 7}
	var violation error
	if actual.Merge(&expected); actual != expected {
		violation = fmt.Errorf("the merge has kept the predecessor's observation %+v", actual)
	}
	knownissue.Check(t, 363, violation)
}
