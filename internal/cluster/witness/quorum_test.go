package witness

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/rollback"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

func TestNoZoneOfThreeHasMostWitnesses(t *testing.T) {
	t.Parallel()
	current := &clustermap.Map{}
	for number := range 36 {
		node := clustermap.Node{Name: fmt.Sprintf("storage-%02d", number), Host: fmt.Sprint(number / 2), Zone: fmt.Sprint(number / 12)}
		current.StorageServers = append(current.StorageServers, clustermap.StorageServer{Node: node})
	}
	var names []string
	for _, peer := range listWitnesses(current, 0, time.Minute) {
		names = append(names, peer.Name)
	}
	require.Equal(t, []string{"storage-00", "storage-12", "storage-24", "storage-02", "storage-14"}, names)
}

// buildMapWithFailures returns a map without volumes, with one storage server and host for each character of names. Those in failedNames have failed for downtime.
func buildMapWithFailures(names, failedNames string, downtime time.Duration) *clustermap.Map {
	current := &clustermap.Map{}
	for name := range strings.SplitSeq(names, "") {
		server := clustermap.StorageServer{Node: clustermap.Node{Name: name, Address: name, Host: name}}
		if strings.Contains(failedNames, name) {
			server.Failed, server.Downtime = true, downtime
		}
		current.StorageServers = append(current.StorageServers, server)
	}
	return current
}

func TestFailedServerWithoutVolumesGetsCommitsUntilTheRepairDelay(t *testing.T) {
	t.Parallel()
	publisher := &Publisher{PublisherDependencies: PublisherDependencies{RepairDelay: time.Minute}}
	require.Len(t, publisher.getWitnessList(buildMapWithFailures("abc", "b", time.Second)).peers, 3)
	require.Len(t, publisher.getWitnessList(buildMapWithFailures("abc", "b", time.Minute)).peers, 2)
}

// The lists are abcde and defg. Whether or not a, b and c run again, a start without d and e needs the record of f or g, which answer last.
func TestCommitAwaitsEachListThatCanConfirmAStart(t *testing.T) {
	t.Parallel()
	for _, runningNames := range []string{"defg", "abcdefg"} {
		var recordedNames, namesAtReturn string
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			for name := range strings.SplitSeq(runningNames, "") {
				endpoint := s.StartProcess(name).GetEndpoint()
				exchange.Handle(endpoint, func(request *ExchangeRequest) (*ExchangeReply, error) {
					if strings.Contains("fg", name) {
						endpoint.Runtime.Sleep(commitTimeout / 2)
					}
					if request.IsForCommit {
						recordedNames += name
					}
					return &ExchangeReply{IsRecorded: true}, nil
				})
			}
			_, publisher := startPublisher(t, s, storageBootID, memberIncarnation)
			*publisher.Watcher.GetMap(), publisher.RepairDelay = *buildMapWithFailures("abcdefg", "abc", time.Second), time.Minute
			s.Sleep(3 * exchangeInterval)
			publisher.RecordCommit(memberIncarnation)
			namesAtReturn = recordedNames
		}))
		assert.True(t, strings.ContainsAny(namesAtReturn, "fg"), "runningNames=%s namesAtReturn=%s", runningNames, namesAtReturn)
	}
}

// A server that has failed for less than RepairDelay counts as missing, and replaces no other witness. A repaired one blocks no start.
func TestStartCountsFailedServersThatMayHaveReturned(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		names, failedNames, runningNames string
		downtime                         time.Duration
		mayStart                         bool
	}{
		{"abc", "b", "a", time.Second, false}, {"abc", "b", "a", time.Hour, true}, {"abc", "b", "ab", time.Hour, true}, {"abc", "b", "ac", time.Hour, true},
		{"abcde", "abc", "de", time.Second, false}, {"abcde", "abc", "de", time.Hour, true}, {"abcde", "abc", "d", time.Hour, true},
		{"abcdef", "a", "abc", time.Hour, false}, {"abcdef", "a", "bcd", time.Hour, true}, {"abcdef", "a", "def", time.Hour, true},
		{"abcd", "ab", "ab", time.Second, false}, {"abcd", "ab", "abc", time.Second, true},
	} {
		var quorumErr error
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			for name := range strings.SplitSeq(test.runningNames, "") {
				getRecord.Handle(s.StartProcess(name).GetEndpoint(), func(*rpc.Empty) (*Record, error) { return &Record{}, nil })
			}
			check := &Check{Endpoint: s.StartProcess("metadata-0").GetEndpoint(), RepairDelay: time.Minute}
			current := buildMapWithFailures(test.names, test.failedNames, test.downtime)
			quorumErr = checkQuorums(current, check.collectRecords(current))
		}))
		assert.Equal(t, test.mayStart, quorumErr == nil, "%+v", test)
	}
}

// After the snapshot of the map, any drain of l was canceled, and failures or other drains have made it a witness.
func TestStartReadsTheRecordOfAServerThatBecameAWitnessLater(t *testing.T) {
	t.Parallel()
	expected := []backendrpc.Observation{{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}}
	for _, isDraining := range []bool{false, true} {
		var evidence *rollback.Evidence
		current := buildMapWithFailures("abcdefghijkl", "", 0)
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			for index, record := range []*Record{{}, {}, {}, {Observations: expected}} {
				getRecord.Handle(s.StartProcess("abcl"[index:index+1]).GetEndpoint(), func(*rpc.Empty) (*Record, error) { return record, nil })
			}
			current.FindStorageServer("l").Draining = isDraining
			evidence = (&Check{Endpoint: s.StartProcess("metadata-0").GetEndpoint()}).collectRecords(current)
		}))
		require.Equal(t, expected, evidence.ListObservations(current))
		require.NoError(t, checkQuorums(current, evidence), "silent servers that are no witnesses block the start")
	}
}

// After the snapshot of the map, d has joined or returned, and has become a witness.
func TestStartReadsTheRecordOfAServerThatIsLostOrAbsentInTheMap(t *testing.T) {
	t.Parallel()
	expected := []backendrpc.Observation{{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}}
	withLostServer := buildMapWithFailures("abcd", "", 0)
	withLostServer.FindStorageServer("d").Lost = true
	for _, current := range []*clustermap.Map{withLostServer, buildMapWithFailures("abc", "", 0)} {
		var evidence *rollback.Evidence
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			process := s.StartProcess("d")
			getRecord.Handle(process.GetEndpoint(), func(*rpc.Empty) (*Record, error) { return &Record{Observations: expected}, nil })
			evidence = (&Check{Endpoint: s.StartProcess("metadata-0").GetEndpoint(), StorageServers: []rpc.Peer{process.GetPeer()}}).collectRecords(current)
		}))
		assert.Equal(t, expected, evidence.ListObservations(current), "serverCount=%d", len(current.StorageServers))
	}
}

// The records are of format 4. The epoch of a replica set falls when its newest slots leave, and its boot IDs when it is created again.
func TestStartAdoptsTheLatestRecordInAnyOrderOfServers(t *testing.T) {
	t.Parallel()
	stale := &Record{Position: clustermap.Position{Version: 1}, Observations: []backendrpc.Observation{{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 2, 2}, Epoch: 9}}}
	stale.Observations = append(stale.Observations, backendrpc.Observation{Set: backendrpc.ReplicaSet{3, 4, 5}, BootIDs: backendrpc.BootIDs{4, 4, 4}, Epoch: 1})
	latest := &Record{Position: clustermap.Position{Version: 2}, Observations: []backendrpc.Observation{{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{4, 4, 4}, Epoch: 1}}}
	latest.Observations = append(latest.Observations, backendrpc.Observation{Set: backendrpc.ReplicaSet{3, 4, 5}, BootIDs: backendrpc.BootIDs{2, 2, 2}, Epoch: 9})
	for _, records := range [][]*Record{{stale, latest}, {latest, stale}} {
		var actual []backendrpc.Observation
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			for index, record := range records {
				getRecord.Handle(s.StartProcess("ab"[index:index+1]).GetEndpoint(), func(*rpc.Empty) (*Record, error) { return record, nil })
			}
			_, publisher := startPublisher(t, s, storageBootID, memberIncarnation)
			current := buildMapWithFailures("ab", "", 0)
			current.Version = latest.Position.Version
			(&Check{Endpoint: publisher.Endpoint, Client: publisher.Client}).adoptRecords(current)
			actual = publisher.Client.ListObservations()
		}))
		require.ElementsMatch(t, slices.Concat(latest.Observations, stale.Observations), actual, "only the layout can order these observations")
	}
}

// The map holds the downtime at which a server reached the earlier repair delay.
func TestStartAfterALongerRepairDelayNamesAWaiverOfRepairedServers(t *testing.T) {
	t.Parallel()
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		for name := range strings.SplitSeq("defgh", "") {
			getRecord.Handle(s.StartProcess(name).GetEndpoint(), func(*rpc.Empty) (*Record, error) { return &Record{}, nil })
		}
		check := &Check{Endpoint: s.StartProcess("metadata-0").GetEndpoint(), RepairDelay: time.Hour}
		current := buildMapWithFailures("abcdefgh", "abc", time.Minute)
		requireWaiverEndsTheWait(t, current, check.collectRecords(current), "a", "b", "c")
	}))
}

func requireSavedObservations(t *testing.T, publisher *Publisher) []backendrpc.Observation {
	current := publisher.Watcher.GetMap()
	evidence := publisher.collectEvidence(current)
	require.NoError(t, checkQuorums(current, evidence))
	return evidence.ListObservations(current)
}

// The witnesses that answer first have been rolled back with the backend.
func TestSavedObservationsIncludeThoseOfTheSlowestWitness(t *testing.T) {
	t.Parallel()
	expected := []backendrpc.Observation{{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}}
	var actual []backendrpc.Observation
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		for _, name := range []string{"a", "b"} {
			getRecord.Handle(s.StartProcess(name).GetEndpoint(), func(*rpc.Empty) (*Record, error) { return &Record{}, nil })
		}
		slowEndpoint := s.StartProcess("c").GetEndpoint()
		getRecord.Handle(slowEndpoint, func(*rpc.Empty) (*Record, error) {
			slowEndpoint.Runtime.Sleep(callTimeout / 2)
			return &Record{Observations: expected}, nil
		})
		_, publisher := startPublisher(t, s, storageBootID, memberIncarnation)
		*publisher.Watcher.GetMap() = *buildMapWithFailures("abc", "", 0)
		actual = requireSavedObservations(t, publisher)
	}))
	require.Equal(t, expected, actual)
}
