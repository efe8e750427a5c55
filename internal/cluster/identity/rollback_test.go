package identity_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/cluster/identity"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

func TestMetadataServerStartsUnlessItsWitnessesContradictTheBackend(t *testing.T) {
	published := &clustermap.Map{CreationID: 1, Version: 20, Terms: []clustermap.Term{{ID: 1}, {ID: 2, BaseVersion: 10}}, RefusedTerms: []clustermap.TermID{7}}
	disks := map[rune]identity.Disk{
		'=': {Joined: true, CreationID: 1, MapVersion: 20, TermID: 2},
		'<': {Joined: true, CreationID: 1, MapVersion: 10, TermID: 1},
		'>': {Joined: true, CreationID: 1, MapVersion: 30, TermID: 2},
		'h': {Joined: true, CreationID: 1, MapVersion: 15, TermID: 1},
		'e': {Joined: true, CreationID: 1, MapVersion: 30, TermID: 1},
		'r': {Joined: true, CreationID: 1, MapVersion: 30, TermID: 7},
		'u': {Joined: true, CreationID: 1, MapVersion: 30, TermID: 8},
		'c': {Joined: true, CreationID: 2, MapVersion: 90, TermID: 9},
	}
	const started = "returned <nil>"
	for _, test := range []struct {
		storage        string
		runningVersion clustermap.Version
		acceptsLoss    bool
		expected       string
		// abandonedVersion is the highest version that is passed to CommitLoss.
		abandonedVersion clustermap.Version
	}{
		{storage: "=<", expected: started},
		{storage: "==c", expected: started},
		{storage: "=c", expected: started},
		{storage: "==h", expected: started},
		{storage: "==>", expected: "storage-2 has used version 30"},
		// These are ahead of the map, in a term that has ended in it, that it has refused, and that it does not know.
		{storage: "==e", expected: started},
		{storage: "==r", expected: started},
		{storage: "==u", expected: "storage-2 has used version 30"},
		{storage: "er=", expected: "another history: storage-0, storage-1"},
		{storage: "==r", acceptsLoss: true, expected: started, abandonedVersion: 30},
		{storage: "cc", expected: "another creation of the cluster: storage-0, storage-1"},
		{storage: "hh<", expected: "another history: storage-0, storage-1"},
		{storage: ">>", runningVersion: 20, expected: started},
		{storage: "==", runningVersion: 21, expected: "running has used version 21"},
		{storage: "==c", acceptsLoss: true, expected: started},
		{storage: "cc", acceptsLoss: true, expected: "another creation"},
		{storage: "=>c", acceptsLoss: true, expected: started, abandonedVersion: 30},
		{storage: "==h", runningVersion: 20, acceptsLoss: true, expected: started, abandonedVersion: 20},
		{storage: "==", runningVersion: 40, acceptsLoss: true, expected: started, abandonedVersion: 40},
	} {
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			storage := newServers(t, "storage-", test.storage)
			for index, state := range test.storage {
				require.NoError(t, storage[index].disk.SaveDisk(disks[state]))
				storage[index].start(t, s, nil, storage, false)
			}
			if test.runningVersion > 0 {
				running := s.StartProcess("running")
				identity.ServeWatcher(running.GetEndpoint(), clustermaptest.NewWatcher(running, &clustermap.Map{Version: test.runningVersion}))
			}
			process, result, abandonedVersion := s.StartProcess("metadata"), "", clustermap.Version(0)
			check := &identity.RollbackCheck{
				Endpoint: process.GetEndpoint(), MetadataServers: []rpc.Peer{simulator.GetDefaultPeer("running")}, StorageServers: listPeers(storage, nil),
				ReadProposedVersion: func() (clustermap.Version, error) { return published.Version, nil },
				LoadMap:             func() (*clustermap.Map, error) { return published, nil },
				AcceptsLoss:         test.acceptsLoss, ReportDelay: func(reason error) { result = reason.Error() },
				CommitLoss: func(abandoned []clustermap.Position) error {
					for _, position := range abandoned {
						abandonedVersion = max(abandonedVersion, position.Version)
					}
					return nil
				},
			}
			process.Go(func() { result = fmt.Sprint("returned ", check.Wait(t.Context())) })
			s.Sleep(5 * time.Second)
			require.Contains(t, result, test.expected, "%+v", test)
			require.Equal(t, test.abandonedVersion, abandonedVersion, "%+v", test)
		}))
	}
}
