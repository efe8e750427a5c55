package witness

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/rollback"
)

func TestAcceptedLossCoversEveryPositionOfItsCreation(t *testing.T) {
	t.Parallel()
	published := &clustermap.Map{CreationID: 1, Version: 20, Terms: []clustermap.Term{{ID: 1}, {ID: 2, BaseVersion: 10}}, RefusedTerms: []clustermap.TermID{7}}
	disks := map[rune]identity.NodePosition{
		'=': {CreationID: 1, Position: clustermap.Position{Version: 20, TermID: 2}}, '>': {CreationID: 1, Position: clustermap.Position{Version: 30, TermID: 2}},
		'h': {CreationID: 1, Position: clustermap.Position{Version: 15, TermID: 1}}, 'r': {CreationID: 1, Position: clustermap.Position{Version: 30, TermID: 7}},
		'c': {CreationID: 2, Position: clustermap.Position{Version: 90, TermID: 9}},
	}
	for _, test := range []struct {
		storage                          string
		runningVersion, abandonedVersion clustermap.Version
	}{{"==r", 0, 30}, {"==c", 0, 0}, {"cc", 0, 0}, {"=>c", 0, 30}, {"==h", 20, 20}, {"==", 40, 40}} {
		evidence := &rollback.Evidence{Disks: &identity.Positions{}, Members: []identity.NodePosition{{Position: clustermap.Position{Version: test.runningVersion}}}}
		for _, state := range test.storage {
			evidence.Disks.Joined = append(evidence.Disks.Joined, disks[state])
		}
		var abandonedVersion clustermap.Version
		if isContradicted, abandoned := listAbandonedPositions(&rollback.Local{Map: published, ProposedVersion: published.Version}, evidence); isContradicted {
			for _, position := range abandoned {
				abandonedVersion = max(abandonedVersion, position.Version)
			}
		}
		assert.Equal(t, test.abandonedVersion, abandonedVersion, "%+v", test)
	}
}
