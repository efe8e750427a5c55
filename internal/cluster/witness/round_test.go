package witness

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/rollback"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

func buildFallbackMap(names string) *clustermap.Map {
	current := buildMapWithFailures(names, "", 0)
	current.Version, current.ClusterVersion = 1, fallbackVersion
	return current
}

func TestEveryWriteQuorumIntersectsEveryCheckAndThreeSilentServersBlockNoWrite(t *testing.T) {
	t.Parallel()
	const names = "abcdefgh"
	for serverCount := 1; serverCount <= len(names); serverCount++ {
		for hostCount := 1; hostCount <= serverCount; hostCount++ {
			current := buildFallbackMap(names[:serverCount])
			for index := range current.StorageServers {
				current.StorageServers[index].Host = fmt.Sprint(index % hostCount)
			}
			lists := newWitnessLists(current, time.Minute)
			for mask := range uint(1) << serverCount {
				isInMask, isOutsideMask := map[string]bool{}, map[string]bool{}
				var selected []clustermap.Node
				for index, server := range current.StorageServers {
					if isInMask[server.Name], isOutsideMask[server.Name] = mask>>index&1 == 1, mask>>index&1 == 0; isInMask[server.Name] {
						selected = append(selected, server.Node)
					}
				}
				description := fmt.Sprintf("server_count=%d host_count=%d mask=%b", serverCount, hostCount, mask)
				if rollback.SpansHosts(slices.DeleteFunc(slices.Clone(lists.nodes), func(node clustermap.Node) bool { return !isInMask[node.Name] })) {
					isWriteQuorum := lists.hasWriteQuorum(func(name string) bool { return isInMask[name] })
					require.Equal(t, isWriteQuorum, ListAwaitedWitnesses(current, time.Minute, isOutsideMask) != nil, description)
				}
				if serverCount-len(selected) <= rollback.ToleratedWitnessCount && rollback.SpansHosts(selected) {
					require.Empty(t, ListBlockingWitnesses(current, time.Minute, isInMask), description)
				}
			}
		}
	}
}

// roundFixture has the storage servers a to g, and a Publisher whose map lists b to g.
type roundFixture struct {
	clustermap.Watcher
	*simulator.Simulator
	publisher *Publisher
	current   *clustermap.Map
	// The servers of decliningNames record nothing. calledNames has one character for each call.
	decliningNames, calledNames string
}

func (f *roundFixture) GetMap() *clustermap.Map { return f.current }

func (f *roundFixture) setMap(next *clustermap.Map) {
	next.Version, f.current = f.current.Version+1, next
}

func runRoundFixture(t *testing.T, test func(*roundFixture)) {
	t.Parallel()
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		f := &roundFixture{Simulator: s, current: buildFallbackMap("bcdefg")}
		for name := range strings.SplitSeq("abcdefg", "") {
			exchange.Handle(s.StartProcess(name).GetEndpoint(), func(*ExchangeRequest) (*ExchangeReply, error) {
				f.calledNames += name
				return &ExchangeReply{IsRecorded: !strings.Contains(f.decliningNames, name)}, nil
			})
		}
		_, f.publisher = startPublisher(t, s, storageBootID, memberIncarnation)
		f.publisher.Watcher = f
		s.Sleep(2 * exchangeInterval)
		test(f)
	}))
}

func TestRoundCallsTheReserveWitnessOnlyWithoutAMajority(t *testing.T) {
	runRoundFixture(t, func(f *roundFixture) {
		f.decliningNames = "bc"
		require.NoError(t, f.publisher.ProtectChange())
		require.NotContains(t, f.calledNames, "g")
		f.decliningNames = "bcd"
		require.NoError(t, f.publisher.ProtectChange())
		require.Contains(t, f.calledNames, "g")
		f.decliningNames = "bcdg"
		require.ErrorContains(t, f.publisher.ProtectChange(), "no record: b, c, d, g")
		require.Zero(t, f.publisher.GetUnprotectedCount())
	})
}

func TestRoundBeforeTheFallbackVersionNeitherCallsTheReserveWitnessNorHoldsAnswers(t *testing.T) {
	runRoundFixture(t, func(f *roundFixture) {
		f.setMap(buildMapWithFailures("bcdefg", "", 0))
		f.decliningNames = "bcd"
		require.NoError(t, f.publisher.ProtectChange())
		require.EqualValues(t, 1, f.publisher.GetUnprotectedCount())
		require.NotContains(t, f.calledNames, "g")
	})
}

// The server a joins, and g leaves the list. A check on the earlier map would succeed without a, b and c.
func TestRoundAfterAChangeOfTheListNeedsAQuorumOfTheEarlierList(t *testing.T) {
	runRoundFixture(t, func(f *roundFixture) {
		f.setMap(buildFallbackMap("abcdefg"))
		f.decliningNames = "defg"
		require.Error(t, f.publisher.ProtectChange())
		f.decliningNames = "def"
		require.NoError(t, f.publisher.ProtectChange())
		f.decliningNames = "defg"
		require.NoError(t, f.publisher.ProtectChange(), "the earlier list is still required")
		require.Zero(t, f.publisher.GetUnprotectedCount())
	})
}

func TestDrainEndsTheWaitForAnEarlierListAndIsCounted(t *testing.T) {
	runRoundFixture(t, func(f *roundFixture) {
		next := buildFallbackMap("abcdefg")
		next.FindStorageServer("g").Draining, f.decliningNames = true, "defg"
		f.setMap(next)
		for range 2 {
			require.NoError(t, f.publisher.ProtectChange())
			require.EqualValues(t, 1, f.publisher.GetUnprotectedCount())
		}
	})
}

func TestRunningServerReadsTheRecordOfTheReserveWitness(t *testing.T) {
	runRoundFixture(t, func(f *roundFixture) {
		getRecord.Handle(f.StartProcess("h").GetEndpoint(), func(*rpc.Empty) (*Record, error) { return &Record{}, nil })
		require.Len(t, f.publisher.collectWitnessRecords(buildFallbackMap("bcdefh")).Records, 1)
	})
}

// In each layout, character i is the host, and the zone, of storage server i.
func TestLossOfTwoHostsOrOneZoneBlocksNoWriteAndNoCheckMissesItsQuorum(t *testing.T) {
	t.Parallel()
	for _, layout := range []struct{ hosts, zones string }{
		{"01230123", "00000000"}, {"000123", "000000"}, {"000012", "000000"}, {"0123401234", "0000000000"},
		{"012345", "000012"}, {"01234545", "00001212"}, {"012345", "000011"}, {"012012012", "012012012"},
	} {
		current := buildFallbackMap("abcdefghij"[:len(layout.hosts)])
		for index := range current.StorageServers {
			current.StorageServers[index].Host, current.StorageServers[index].Zone = layout.hosts[index:index+1], layout.zones[index:index+1]
		}
		requireWrites := func(isLost func(clustermap.Node) bool) {
			isRunning, isRunningAtCheck := map[string]bool{}, map[string]bool{}
			var remaining []clustermap.Node
			for _, server := range current.StorageServers {
				if isRunningAtCheck[server.Name] = isLost(server.Node); !isLost(server.Node) {
					isRunning[server.Name], remaining = true, append(remaining, server.Node)
				}
			}
			if rollback.SpansHosts(remaining) {
				require.Empty(t, ListBlockingWitnesses(current, time.Minute, isRunning), "layout=%v", layout)
				require.NotEmpty(t, ListAwaitedWitnesses(current, time.Minute, isRunningAtCheck), "layout=%v remaining=%v", layout, remaining)
			}
		}
		for _, first := range current.StorageServers {
			requireWrites(func(node clustermap.Node) bool { return node.Zone == first.Zone })
			for _, second := range current.StorageServers {
				requireWrites(func(node clustermap.Node) bool { return node.Host == first.Host || node.Host == second.Host })
			}
		}
	}
}
