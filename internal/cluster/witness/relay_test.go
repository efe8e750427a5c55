package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

func TestWitnessBehindACutLinkRecordsAndAnswers(t *testing.T) {
	t.Parallel()
	observation := backendrpc.Observation{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		store, relay := &memoryStore{}, s.StartProcess("relay").GetPeer()
		witness := startWitness(s, storageBootID, store).GetPeer()
		s.BlockLink("metadata-0", storageName)
		publishing, _ := startPublisher(t, s, storageBootID, memberIncarnation, observation)
		publishing.SetFallbackRelays(func() []rpc.Peer { return []rpc.Peer{relay} })
		require.True(t, s.WaitUntil(5*time.Second, func() bool { return store.encoded != nil }), "the witness has recorded nothing")

		s.BlockLink("metadata-1", storageName)
		starting, finished := s.StartProcess("metadata-1"), s.NewSignal()
		check := &Check{Endpoint: starting.GetEndpoint(), StorageServers: []rpc.Peer{witness, relay}}
		starting.Go(func() {
			for check.getRecords([]rpc.Peer{witness})[0] == nil {
				starting.Sleep(time.Second)
			}
			finished.Notify()
		})
		require.True(t, finished.Wait(5*time.Second), "the starting server has got no record")
	}))
}

// Most witnesses answer directly, but only the one behind the cut link has recorded the write.
func TestSavedObservationsAreReadBehindACutLinkWithoutATimeout(t *testing.T) {
	t.Parallel()
	expected := []backendrpc.Observation{{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}}
	var actual []backendrpc.Observation
	var duration time.Duration
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		for index, record := range []*Record{{Observations: expected}, {}, {}} {
			getRecord.Handle(s.StartProcess("abc"[index:index+1]).GetEndpoint(), func(*rpc.Empty) (*Record, error) { return record, nil })
		}
		s.BlockLink("metadata-0", "a")
		_, publisher := startPublisher(t, s, storageBootID, memberIncarnation)
		*publisher.Watcher.GetMap() = *buildMapWithFailures("abc", "", 0)
		s.Sleep(3 * exchangeInterval)
		startTime := s.Now()
		actual = requireSavedObservations(t, publisher)
		duration = s.Now() - startTime
	}))
	require.Equal(t, expected, actual)
	require.Less(t, duration, callTimeout/2)
}
