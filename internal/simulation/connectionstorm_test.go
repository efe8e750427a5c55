package simulation

import (
	"fmt"
	"testing"
	"time"

	"tenure/internal/platform/knownissue"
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
	var violation error
	if addedCount > openCount/4 {
		violation = fmt.Errorf("the storage servers had %d connections, and got %d more while they were slow", openCount, addedCount)
	}
	knownissue.Check(t, 60, violation)
}
