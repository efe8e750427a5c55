package tcp

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"tenure/internal/platform/rpc"
)

const (
	originPeerCount = 4
	originBytes     = originPeerCount * crc32.Size
	// unrelatedSuffix extends the name with which a node answers a connection whose origin it does not accept.
	unrelatedSuffix = " of an unrelated configuration"
)

// origin holds checksums of the first Options.ConfiguredPeers of a dialing process, or zeros if it dials one of its ConfiguredPeers.
// A cluster that was restored at new addresses has the names, the secret and the stored addresses of its
// original, which may still run. Only their configurations differ, so a stored address needs a node that both have (R23).
type origin [originBytes]byte

func computePeerChecksum(peer rpc.Peer) uint32 {
	return crc32.ChecksumIEEE([]byte(peer.Name + " " + peer.Address))
}

func (o *Options) getDialedDestination(target rpc.Peer) destination {
	dialed := destination{clusterID: o.ClusterID, nodeName: target.Name}
	if !slices.Contains(o.ConfiguredPeers, target) {
		for index, peer := range o.ConfiguredPeers[:min(len(o.ConfiguredPeers), originPeerCount)] {
			binary.LittleEndian.PutUint32(dialed.origin[index*crc32.Size:], computePeerChecksum(peer))
		}
	}
	return dialed
}

func (o *Options) getOwnDestination() destination {
	return destination{clusterID: o.ClusterID, nodeName: o.NodeName, acceptsOrigin: o.acceptsOrigin}
}

func (o *Options) acceptsOrigin(received origin) bool {
	if received == (origin{}) || len(o.ConfiguredPeers) == 0 {
		return true
	}
	var checksums [originPeerCount]uint32
	for index := range checksums {
		checksums[index] = binary.LittleEndian.Uint32(received[index*crc32.Size:])
	}
	return slices.ContainsFunc(o.ConfiguredPeers, func(peer rpc.Peer) bool { return slices.Contains(checksums[:], computePeerChecksum(peer)) })
}
