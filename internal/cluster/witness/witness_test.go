package witness

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/knownissue"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

const (
	storageName                                = "storage-0"
	storageBootID     clustermap.BootID        = 7
	memberIncarnation clustermap.IncarnationID = 9
)

type memoryStore struct {
	encoded      []byte
	diskPosition clustermap.Position
	beforeSave   func()
}

func (m *memoryStore) LoadWitnessRecord() ([]byte, error) { return m.encoded, nil }

func (m *memoryStore) SaveWitnessRecord(encoded []byte) error {
	if m.beforeSave != nil {
		m.beforeSave()
	}
	m.encoded = encoded
	return nil
}

type fixedWatcher struct {
	clustermap.Watcher
	current *clustermap.Map
}

func (w fixedWatcher) GetMap() *clustermap.Map { return w.current }

func newFixedWatcher(listedBootID clustermap.BootID) fixedWatcher {
	return fixedWatcher{current: &clustermap.Map{
		Members:        []clustermap.Member{{Incarnation: memberIncarnation}},
		StorageServers: []clustermap.StorageServer{{Node: clustermap.Node{Name: storageName, Address: storageName}, BootID: listedBootID}},
	}}
}

func startWitness(s *simulator.Simulator, listedBootID clustermap.BootID, store *memoryStore) *simulator.Process {
	process := s.StartProcess(storageName)
	Serve(ServerDependencies{
		Endpoint: process.GetEndpoint(), Watcher: newFixedWatcher(listedBootID), Store: store, BootID: storageBootID, Logger: slog.New(slog.DiscardHandler),
		GetDiskPosition: func() clustermap.Position { return store.diskPosition },
	})
	return process
}

// runPublisher returns what a new metadata server has after a few exchanges.
func runPublisher(t *testing.T, s *simulator.Simulator, listedBootID clustermap.BootID, incarnation clustermap.IncarnationID, seen ...backendrpc.Observation) []backendrpc.Observation {
	process, publisher := startPublisher(t, s, listedBootID, incarnation, seen...)
	defer process.Crash()
	s.Sleep(3 * time.Second)
	return publisher.Client.ListObservations()
}

func startPublisher(t *testing.T, s *simulator.Simulator, listedBootID clustermap.BootID, incarnation clustermap.IncarnationID,
	seen ...backendrpc.Observation,
) (*simulator.Process, *Publisher) {
	process, topology := s.StartProcess("metadata-0"), backend.Topology{Model: backend.ModelOrdered}
	for _, name := range []string{"backend-0", "backend-1", "backend-2"} {
		topology.Servers = append(topology.Servers, backend.Server{Name: name, Address: name, Host: name})
	}
	client, err := backendclient.New(process.GetEndpoint(), topology, backendclient.GetDefaultOptions())
	require.NoError(t, err)
	client.AdoptObservations(seen)
	return process, StartPublisher(t.Context(), PublisherDependencies{
		Endpoint: process.GetEndpoint(), Watcher: newFixedWatcher(listedBootID), Client: client, GetIncarnation: func() clustermap.IncarnationID { return incarnation },
	})
}

func TestWitnessStoresEachCommitBeforeItsAnswerUnlessItsDiskStalls(t *testing.T) {
	t.Parallel()
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		store := &memoryStore{}
		witness := startWitness(s, storageBootID, store)
		_, publisher := startPublisher(t, s, storageBootID, memberIncarnation)
		observation := backendrpc.Observation{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}
		commitBatches := func(count int) (storedCount int, duration time.Duration) {
			for range count {
				s.Sleep(s.DrawSkewedDuration(2 * time.Second))
				observation.CommitCounts[1][backend.ClassLog]++
				publisher.Client.AdoptObservations([]backendrpc.Observation{observation})
				startTime := s.Now()
				publisher.RecordCommit(memberIncarnation)
				duration += s.Now() - startTime
				if saved, err := loadRecord(store); err == nil && slices.Contains(saved.Observations, observation) {
					storedCount++
				}
			}
			return storedCount, duration
		}
		storedCount, _ := commitBatches(100)
		require.Equal(t, 100, storedCount)

		store.beforeSave = func() { witness.Sleep(time.Second) }
		_, duration := commitBatches(100)
		require.Less(t, duration, 2*commitTimeout)

		store.beforeSave = nil
		s.Sleep(2 * time.Second)
		commitBatches(1)
		s.Sleep(commitTimeout)
		storedCount, _ = commitBatches(100)
		require.Equal(t, 100, storedCount)
	}))
}

// The log is in only one of the replica sets.
func TestCommitRecordsEveryReplicaSetThatHasChanged(t *testing.T) {
	t.Parallel()
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		store := &memoryStore{}
		startWitness(s, storageBootID, store)
		observations := []backendrpc.Observation{
			{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}, {Set: backendrpc.ReplicaSet{3, 4, 5}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1},
		}
		_, publisher := startPublisher(t, s, storageBootID, memberIncarnation, observations...)
		for range 50 {
			observations[s.GetRandom().IntN(len(observations))].CommitCounts[1][backend.ClassControl]++
			publisher.Client.AdoptObservations(observations)
			publisher.RecordCommit(memberIncarnation)
			saved, err := loadRecord(store)
			require.NoError(t, err)
			require.ElementsMatch(t, observations, saved.Observations)
		}
	}))
}

func TestObservationsPassOnlyBetweenProcessesOfOneMap(t *testing.T) {
	t.Parallel()
	observation := backendrpc.Observation{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		store := &memoryStore{}
		unregistered := startWitness(s, storageBootID+1, store)
		runPublisher(t, s, storageBootID, memberIncarnation, observation)
		require.Nil(t, store.encoded, "a server that is not registered has changed its disk")
		unregistered.Crash()

		registered := startWitness(s, storageBootID, store)
		runPublisher(t, s, storageBootID, memberIncarnation+1, observation)
		require.Nil(t, store.encoded, "the observations of a process that is no member were saved")
		runPublisher(t, s, storageBootID, memberIncarnation, observation)
		saved, err := loadRecord(store)
		require.NoError(t, err)
		require.Equal(t, []backendrpc.Observation{observation}, saved.Observations)

		require.Equal(t, saved.Observations, runPublisher(t, s, storageBootID, memberIncarnation))
		require.Empty(t, runPublisher(t, s, storageBootID+1, memberIncarnation), "the observations of a witness of another history were adopted")
		registered.Crash()
		startWitness(s, storageBootID, store)
		require.Empty(t, runPublisher(t, s, storageBootID, memberIncarnation), "a saved record has reached a running server")
	}))
}

// A server saves its record and its identity at different times, and a controller refuses only the term of the identity.
func TestRefusedDiskIsNoWitnessWhateverTheTermOfItsRecord(t *testing.T) {
	t.Parallel()
	observations := []backendrpc.Observation{{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}}
	diskPosition := clustermap.Position{Version: 30, TermID: 3}
	for _, recordPosition := range []clustermap.Position{{Version: 20, TermID: 2}, diskPosition, {Version: 40, TermID: 4}} {
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			encoded, err := (&Record{Position: recordPosition, Observations: observations}).MarshalMsg(nil)
			require.NoError(t, err)
			startWitness(s, storageBootID+1, &memoryStore{encoded: envelope.Wrap(recordFormatVersion, encoded), diskPosition: diskPosition})
			process, publisher := startPublisher(t, s, storageBootID+1, memberIncarnation)
			client := publisher.Client
			check, restored := &Check{Endpoint: process.GetEndpoint(), Client: client}, newFixedWatcher(storageBootID+1).current
			restored.Version, restored.RefusedTerms = 10, []clustermap.TermID{diskPosition.TermID}
			restored.SetTerm(1, 0)
			check.adoptRecords(restored)
			require.Empty(t, client.ListObservations(), "recordPosition=%+v", recordPosition)
			restored.RefusedTerms = nil
			check.adoptRecords(restored)
			require.Equal(t, observations, client.ListObservations())
		}))
	}
}

// The maps of earlier releases lack StorageServer.Failed, so a server that repair has replaced looks like a new, empty one.
func TestUpgradeNamesAWaiverOfRepairedStorageServers(t *testing.T) {
	t.Parallel()
	var refusal error
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		upgraded := &clustermap.Map{}
		for index, name := range []string{"storage-1", "storage-2", "storage-3", "storage-4", "storage-5", "storage-6"} {
			upgraded.StorageServers = append(upgraded.StorageServers, clustermap.StorageServer{Node: clustermap.Node{Name: name, Address: name, Host: name}})
			if index >= 3 {
				getRecord.Handle(s.StartProcess(name).GetEndpoint(), func(*rpc.Empty) (*Record, error) { return &Record{}, nil })
			}
		}
		evidence := (&Check{Endpoint: s.StartProcess("metadata-0").GetEndpoint()}).collectRecords(upgraded)
		requireWaiverEndsTheWait(t, upgraded, evidence, "storage-1", "storage-2", "storage-3")
		refusal = checkQuorums(upgraded, evidence)
	}))
	t.Run("without a waiver", func(t *testing.T) { knownissue.Check(t, 274, refusal) })
}

func TestFirstRequestAfterARestartKeepsOnlyARecordOfTheCurrentTerm(t *testing.T) {
	t.Parallel()
	const currentTermID clustermap.TermID = 2
	earlier := backendrpc.Observation{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}
	received := backendrpc.Observation{Set: backendrpc.ReplicaSet{3, 4, 5}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}
	for termID, expected := range map[clustermap.TermID][]backendrpc.Observation{currentTermID: {earlier, received}, 1: {received}} {
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			encoded, err := (&Record{Position: clustermap.Position{TermID: termID}, Observations: []backendrpc.Observation{earlier}}).MarshalMsg(nil)
			require.NoError(t, err)
			store, watcher := &memoryStore{encoded: envelope.Wrap(recordFormatVersion, encoded)}, newFixedWatcher(storageBootID)
			watcher.current.SetTerm(currentTermID, 0)
			Serve(ServerDependencies{
				Endpoint: s.StartProcess(storageName).GetEndpoint(), Watcher: watcher, Store: store, BootID: storageBootID, Logger: slog.New(slog.DiscardHandler),
			})
			runPublisher(t, s, storageBootID, memberIncarnation, received)
			saved, err := loadRecord(store)
			require.NoError(t, err)
			require.ElementsMatch(t, expected, saved.Observations, "termID=%d", termID)
		}))
	}
}

func TestWitnessWithACorruptRecordAnswersNoCheckUntilAnExchange(t *testing.T) {
	t.Parallel()
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		peers := []rpc.Peer{startWitness(s, storageBootID, &memoryStore{encoded: []byte("corrupt")}).GetPeer()}
		endpoint := s.StartProcess("checker").GetEndpoint()
		require.Nil(t, fetchRecords(endpoint, getRecord, peers)[0])
		runPublisher(t, s, storageBootID, memberIncarnation, backendrpc.Observation{BootIDs: backendrpc.BootIDs{2, 4, 6}})
		require.NotNil(t, fetchRecords(endpoint, getRecord, peers)[0])
	}))
}
