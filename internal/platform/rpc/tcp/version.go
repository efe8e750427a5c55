package tcp

import (
	"fmt"
	"net"
	"slices"

	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/eventloop"
)

// GetClusterVersion implements rpc.Transport.
func (t *Transport) GetClusterVersion() *clusterversion.Tracker { return t.options.ClusterVersion }

// ListOlderPeers returns the sorted IP addresses of the processes that are connected to this one, and do not support its highest version.
func (t *Transport) ListOlderPeers() (hosts []string) {
	for _, host := range t.olderPeers.Range {
		hosts = append(hosts, host.(string))
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func (t *Transport) acceptOffer(socket *eventloop.Connection, local side, peer clusterversion.Offer) error {
	versions := t.options.ClusterVersion
	err := versions.AcceptOffer(peer)
	if err == nil && local == sideServer && peer.Supported.Max < versions.GetSupported().Max {
		host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
		t.olderPeers.Store(socket, host)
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
