package roster

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// ErrUnsettled delays a decision that a joined node could refute, until the keepers have heard from all.
var ErrUnsettled = errors.New("waiting for the nodes without a [[node]] table to announce themselves to the backend servers")

// Client reads the roster. A nil Client reads an empty, settled one.
type Client struct {
	Endpoint rpc.Endpoint
	// ListKeepers does not block.
	ListKeepers func() []rpc.Peer
	// SelfName is that of this node.
	SelfName string
	// ExpectsJoinedNodes makes a metadata server's start wait for a settled List. It is clear in a cluster on one machine, which starts faster.
	ExpectsJoinedNodes bool
}

// SelectKeepers returns the first servers of the latest known layout that have slots.
func SelectKeepers(directory *backendclient.Directory) (keepers []rpc.Peer) {
	layout, _ := directory.GetPlacement()
	for index, peer := range directory.ListPeers() {
		if len(keepers) < keeperCount && layout.CountSlots(index) > 0 {
			keepers = append(keepers, peer)
		}
	}
	return keepers
}

// ReadList merges the keepers' lists, sorted by name and then by age. It returns once most have sent a settled one, or after callTimeout.
func (c *Client) ReadList() List {
	if c == nil {
		return List{IsSettled: true}
	}
	var mutex sync.Mutex
	keepers, changed := c.ListKeepers(), c.Endpoint.Runtime.NewSignal()
	entries, settled, pendingCount := map[string]Entry{}, quorum.Tally{Total: len(keepers)}, len(keepers)
	for _, peer := range keepers {
		listEntries.Send(c.Endpoint, peer, callTimeout, &rpc.Empty{}, func(list *List, err error) {
			defer changed.Notify()
			mutex.Lock()
			defer mutex.Unlock()
			if pendingCount--; err != nil {
				return
			} else if list.IsSettled {
				settled.Count++
			}
			for _, entry := range list.Entries {
				if other, isKnown := entries[entry.Node.Address]; !isKnown || entry.supersedes(&other) {
					entries[entry.Node.Address] = entry
				}
			}
		})
	}
	mutex.Lock()
	defer mutex.Unlock()
	for pendingCount > 0 && !settled.IsMajority() {
		mutex.Unlock()
		changed.Wait(sched.Forever)
		mutex.Lock()
	}
	return List{IsSettled: settled.Count > 0, Entries: slices.SortedFunc(maps.Values(entries), func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Node.Name, b.Node.Name), cmp.Compare(a.Age, b.Age), cmp.Compare(a.Node.Address, b.Node.Address))
	})}
}

// AddMetadataServers returns configured, followed by the other metadata servers of the roster, and List.IsSettled.
func (c *Client) AddMetadataServers(configured []rpc.Peer) (peers []rpc.Peer, isSettled bool) {
	return c.addPeers(configured, false)
}

// AddNodes is AddMetadataServers for gateways too.
func (c *Client) AddNodes(configured []rpc.Peer) (peers []rpc.Peer, isSettled bool) {
	return c.addPeers(configured, true)
}

func (c *Client) addPeers(configured []rpc.Peer, includesGateways bool) (peers []rpc.Peer, isSettled bool) {
	list, peers := c.ReadList(), slices.Clip(configured)
	for _, entry := range list.Entries {
		if !entry.HasLeft && entry.Node.Name != c.SelfName && (includesGateways || !entry.IsGateway) {
			peers = append(peers, entry.Node.GetPeer())
		}
	}
	return peers, list.IsSettled
}

// StartAnnouncing lists self in the roster until leave is called, which blocks for at most callTimeout.
func (c *Client) StartAnnouncing(self clustermap.Node, isGateway bool) (leave func()) {
	ctx, cancel := context.WithCancel(context.Background())
	entry := Entry{Node: self, IsGateway: isGateway, BootID: c.Endpoint.Runtime.Random()}
	sched.RunPeriodically(ctx, c.Endpoint.Runtime, announcementInterval, func() {
		for _, peer := range c.ListKeepers() {
			announce.Send(c.Endpoint, peer, announcementInterval, &entry, func(*rpc.Empty, error) {})
		}
	})
	return func() {
		cancel()
		last, keepers := entry, c.ListKeepers()
		last.HasLeft = true
		_ = sched.RunParallel(c.Endpoint.Runtime, len(keepers), len(keepers), func(index int) error {
			_, _ = announce.Call(c.Endpoint, keepers[index], callTimeout, &last) // An entry that misses this expires.
			return nil
		})
	}
}
