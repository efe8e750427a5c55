package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

// TestSlowStorageServersAttractNoNewConnections delays every message of 20 storage servers by 700 ms, for 2 s. Each new
// connection costs such a server a TLS handshake, so among hundreds of gateways those connections sustain the overload.
func TestSlowStorageServersAttractNoNewConnections(t *testing.T) {
	type connection struct {
		source, destination string
		lane                rpc.Lane
	}
	scenario := newPlacementScenario(3, 10, 24)
	scenario.StorageCount = 20
	var openCount, addedCount int
	runPlacementSeeds(t, scenario, 1, func(f *placementFixture) {
		isStorage, isOpen := map[string]bool{}, map[connection]bool{}
		for _, n := range f.listNodes(roleStorage) {
			isStorage[n.name] = true
		}
		f.SetRequestObserver(func(message simulator.Message) {
			if isStorage[message.Destination] {
				isOpen[connection{message.Source.GetName(), message.Destination, message.Lane}] = true
			}
		})
		f.startCreates(5 * time.Millisecond)
		f.Sleep(5 * time.Second)
		openCount = len(isOpen)
		for _, n := range f.listNodes(roleStorage) {
			defer f.DegradeLinks(simulator.Degradation{Source: n.name, Delay: 700 * time.Millisecond})()
		}
		f.Sleep(2 * time.Second)
		addedCount = len(isOpen) - openCount
	})
	t.Logf("the storage servers had %d connections, and got %d more while they were slow", openCount, addedCount)
	require.LessOrEqual(t, addedCount, openCount/4)
}

// The storage servers have a third of their CPU time to spare, and a stall of 600 ms makes every call to them late.
func TestStorageServersThatPayForConnectionsRecoverFromAStall(t *testing.T) {
	scenario := newPlacementScenario(3, 40, 24)
	scenario.StorageCount = 6
	runPlacementSeeds(t, scenario, 1, func(f *placementFixture) {
		f.startCreates(2 * time.Millisecond)
		f.Sleep(3 * time.Second)
		for _, n := range f.listNodes(roleStorage) {
			cost := simulator.Degradation{Destination: n.name, MessageCost: 3 * time.Millisecond, ConnectionCost: 60 * time.Millisecond, BusyTime: &n.busyTime}
			defer f.DegradeLinks(cost)()
			n.process.Pause()
			f.Schedule(600*time.Millisecond, n.process.Resume)
		}
		_, longest := f.measureLatencies(func() { f.Sleep(5 * time.Second) })
		t.Logf("the longest request took %v, and one server was busy for %v", longest, f.listNodes(roleStorage)[0].busyTime)
		require.Less(t, longest, 2*time.Second)
	})
}
