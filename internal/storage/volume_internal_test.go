package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/record"
)

func TestOnlyACaughtUpReplicaOfALostVolumeReportsALoss(t *testing.T) {
	invalid := record.Set{{Extent: 1, Start: 0, End: 2}}
	for name, test := range map[string]struct {
		edit     func(*volume)
		expected bool
	}{
		"the records were never received": {func(*volume) {}, true},
		"no replica could repair them":    {func(v *volume) { v.stored, v.lost = invalid, invalid }, true},
		"their repair is pending":         {func(v *volume) { v.stored = invalid }, false},
		"the replica is catching up":      {func(v *volume) { v.state = stateCatchingUp }, false},
		"the replica has moved":           {func(v *volume) { v.listed = false }, false},
		"a former server may hold them":   {func(v *volume) { v.entry.FormerServers = []string{"storage-3"} }, false},
		"no server is declared lost":      {func(v *volume) { v.entry.Lost = false }, false},
	} {
		replica := &volume{entry: &clustermap.Volume{Lost: true}, listed: true, state: stateSealed}
		test.edit(replica)
		require.Equal(t, test.expected, replica.hasLostRecords(invalid), name)
	}
}
