package tcp

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/eventloop"
)

// GetClusterVersion implements rpc.Transport.
func (t *Transport) GetClusterVersion() *clusterversion.Tracker { return t.options.ClusterVersion }

// olderPeerTimeout is the silence after which an older peer counts as stopped. A process that hangs or has lost power leaves its connections open.
const olderPeerTimeout = 5 * time.Second

// olderPeer describes an accepted connection whose peer supports only lower versions.
type olderPeer struct {
	host string
	// activeAt is the Transport.getTime of the handshake or the latest frame.
	activeAt atomic.Int64
}

// ListOlderPeers returns the sorted IP addresses of the processes that have called this one within olderPeerTimeout, are still connected,
// and do not support its highest version.
func (t *Transport) ListOlderPeers() (hosts []string) {
	for _, value := range t.olderPeers.Range {
		if peer := value.(*olderPeer); t.getTime()-time.Duration(peer.activeAt.Load()) < olderPeerTimeout {
			hosts = append(hosts, peer.host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func (t *Transport) acceptOffer(socket *eventloop.Connection, local side, peer clusterversion.Offer) error {
	versions := t.options.ClusterVersion
	err := versions.AcceptOffer(peer)
	if err == nil && local == sideServer && peer.Supported.Max < versions.GetSupported().Max {
		older := &olderPeer{}
		older.host, _, _ = net.SplitHostPort(socket.RemoteAddr().String())
		older.activeAt.Store(int64(t.getTime()))
		t.olderPeers.Store(socket, older)
	}
	return err
}

// activateVersion runs in the connection's reader, which handles no frame meanwhile.
func (q *sendQueue) activateVersion(version clusterversion.Version) error {
	if err := q.transport.options.ClusterVersion.Activate(version); err != nil {
		q.transport.logWarning("cannot use the peer's cluster version", q.socket.RemoteAddr().String(), err)
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return nil
}
