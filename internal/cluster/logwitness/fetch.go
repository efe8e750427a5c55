package logwitness

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// readTimeout limits a seal's wait for a witness that answers probes. It waits for a silent one for half a second.
	readTimeout         = 2 * time.Second
	healthCheckInterval = 100 * time.Millisecond
)

// FetchCopies returns, by sequence, the batches of the log of incarnation that the witnesses of lists hold. It waits for all of them,
// since the first to answer may be rolled back too. Beside the batches it returns an error if a copied one may be missing,
// or if the backend lacks what the cluster witnesses have recorded (R35).
func (c *Client) FetchCopies(incarnation clustermap.IncarnationID, lists []List) (map[uint64][]byte, error) {
	current, endpoint := c.Watcher.GetMap(), c.Endpoint.WithRelays(clustermap.ListRelays(c.Watcher))
	if current == nil {
		return nil, fmt.Errorf("read the log copies of incarnation %s: the process has no cluster map yet", incarnation)
	}
	var peers []rpc.Peer
	for _, list := range lists {
		for _, listed := range list.Witnesses {
			if server := current.FindStorageServer(listed.Name); server != nil && !slices.Contains(peers, server.GetPeer()) {
				peers = append(peers, server.GetPeer())
			}
		}
	}
	replies := make([]*ReadReply, len(peers))
	_ = sched.RunParallel(endpoint.Runtime, len(peers), len(peers), func(index int) error {
		isReachable := endpoint.GetHealth(peers[index]).IsReachable
		if reply, err := readCopies.CallWhile(endpoint, peers[index], readTimeout, &LogRequest{incarnation}, healthCheckInterval, isReachable); err == nil {
			replies[index] = reply
		}
		return nil
	})
	batches, hasAnswered := map[uint64][]byte{}, map[string]bool{}
	for index, reply := range replies {
		if reply != nil {
			hasAnswered[peers[index].Name] = true
			for found := range scanEntries(reply.Data.GetBytes()) {
				batches[found.sequence] = found.batch
			}
		}
	}
	// A round since the check of the present boots may have released copies, or admitted one whose map the backend lacks.
	waivedNames, err := c.VerifyBackend()
	for _, list := range lists {
		if names := list.listAwaited(current, hasAnswered, waivedNames); names != nil && err == nil {
			err = fmt.Errorf("a backend server has restarted since the last batch, and %s may hold the only copies of later ones; start those. "+
				"If they stay down, and no backend disk was rolled back, run 'tenure witness waive %s'", strings.Join(names, ", "), strings.Join(names, " "))
		}
	}
	return batches, err
}

// listAwaited returns the silent witnesses that can return and are not waived. It returns nil if those are on one host, whose loss must not
// block a takeover (P5). No answer stands for another witness, since a server cannot tell that its journal is damaged, deleted or old.
func (l List) listAwaited(current *clustermap.Map, hasAnswered map[string]bool, waivedNames []string) (names []string) {
	var silent []*clustermap.StorageServer
	for _, listed := range l.Witnesses {
		server := current.FindStorageServer(listed.Name)
		if !hasAnswered[listed.Name] && server != nil && !server.Lost && server.DiskID == listed.DiskID && !slices.Contains(waivedNames, listed.Name) {
			silent, names = append(silent, server), append(names, listed.Name)
		}
	}
	if !spansHosts(silent) {
		return nil
	}
	return names
}
