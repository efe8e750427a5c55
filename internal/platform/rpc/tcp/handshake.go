package tcp

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
)

const (
	magic = "TENURE"
	// nonceBytes includes the origin.
	nonceBytes = 32
	helloBytes = len(magic) + 2 + nonceBytes
	// nameBytes is the size of the field for a cluster ID or node name. The configuration allows 32 bytes.
	nameBytes = 64
	// destinationBytes holds two names, and the three versions of a clusterversion.Offer.
	destinationBytes = 2*nameBytes + 6
)

// ErrRejected means that the two ends of a connection have incompatible names, secrets, certificates or versions.
var ErrRejected = errors.New("peer rejected")

type side string

const (
	sideClient side = "client"
	sideServer side = "server"
)

// destination names the server side of a connection.
type destination struct {
	clusterID, nodeName string
	// origin is set by the client side, and acceptsOrigin, which may be nil, by the server side.
	origin        origin
	acceptsOrigin func(origin) bool
	// offer is the sender's. acceptOffer, which may be nil, receives that of an authenticated peer.
	offer       clusterversion.Offer
	acceptOffer func(clusterversion.Offer) error
}

func (d destination) encode() []byte {
	encoded := make([]byte, 2*nameBytes)
	copy(encoded[:nameBytes], d.clusterID)
	copy(encoded[nameBytes:], d.nodeName)
	encoded, _ = binary.Append(encoded, binary.LittleEndian, d.offer) // An Offer has a fixed size.
	return encoded
}

func decodeDestination(encoded []byte) destination {
	decodeName := func(offset int) string { return strings.TrimRight(string(encoded[offset:offset+nameBytes]), "\x00") }
	decoded := destination{clusterID: decodeName(0), nodeName: decodeName(nameBytes)}
	_, _ = binary.Decode(encoded[2*nameBytes:], binary.LittleEndian, &decoded.offer)
	return decoded
}

// authenticate proves to each end that the other knows secret and expects the same destination (R23).
// Both ends send a hello, and then the destination with an HMAC of their own side, both hellos and the destination.
func authenticate(connection io.ReadWriter, secret []byte, local side, expected destination) error {
	localHello := append(binary.LittleEndian.AppendUint16([]byte(magic), uint16(expected.offer.Supported.Max)), make([]byte, nonceBytes)...)
	_, _ = rand.Read(localHello[helloBytes-nonceBytes:]) // rand.Read never fails.
	copy(localHello[helloBytes-originBytes:], expected.origin[:])
	remoteHello, err := exchangeBytes(connection, localHello)
	if err != nil {
		return err
	}
	if string(remoteHello[:len(magic)]) != magic {
		return fmt.Errorf("%w: the peer is not a Tenure node, or only one of the two nodes uses TLS", ErrRejected)
	}
	// A later release that changes the rest of the handshake chooses its form by the lower of the two hellos' versions.
	if version := clusterversion.Version(binary.LittleEndian.Uint16(remoteHello[len(magic):])); version < clusterversion.First {
		return fmt.Errorf("%w: %w", ErrRejected, &clusterversion.MismatchError{Local: expected.offer.Supported, Peer: clusterversion.Range{Max: version}})
	}
	if expected.acceptsOrigin != nil && !expected.acceptsOrigin(origin(remoteHello[helloBytes-originBytes:])) {
		expected.nodeName += unrelatedSuffix
	}
	return exchangeProofs(connection, secret, local, expected, localHello, remoteHello)
}

func exchangeProofs(connection io.ReadWriter, secret []byte, local side, expected destination, localHello, remoteHello []byte) error {
	remote := sideClient
	if local == sideClient {
		remote = sideServer
	}
	localNames := expected.encode()
	received, err := exchangeBytes(connection, append(localNames, computeProof(secret, local, localHello, remoteHello, localNames)...))
	if err != nil {
		return err
	}
	remoteNames, remoteProof := received[:destinationBytes], received[destinationBytes:]
	isProven := hmac.Equal(remoteProof, computeProof(secret, remote, remoteHello, localHello, remoteNames))
	switch found := decodeDestination(remoteNames); {
	case found.clusterID != expected.clusterID && isProven && local == sideClient: // One of the two clusters was restored from the other.
		return fmt.Errorf("%w: %w: the peer has cluster.id %q, expected %q", ErrRejected, rpc.ErrWrongNode, found.clusterID, expected.clusterID)
	case found.clusterID != expected.clusterID:
		return fmt.Errorf("%w: the peer has cluster.id %q, expected %q", ErrRejected, found.clusterID, expected.clusterID)
	case !isProven:
		return fmt.Errorf("%w: the peer has a different cluster.secret", ErrRejected)
	case found.nodeName == expected.nodeName, found.nodeName == rpc.AnyNodeName || expected.nodeName == rpc.AnyNodeName:
		return expected.checkOffer(found.offer)
	case local == sideClient:
		return fmt.Errorf("%w: %w: %q answers in place of %q", ErrRejected, rpc.ErrWrongNode, found.nodeName, expected.nodeName)
	default:
		return fmt.Errorf("%w: the connection is meant for node %q, and this is node %q", ErrRejected, found.nodeName, expected.nodeName)
	}
}

// checkOffer follows the other checks, so that only a process of the same cluster changes the active version or ends this process (R45).
func (d destination) checkOffer(peer clusterversion.Offer) error {
	if d.acceptOffer == nil {
		return nil
	}
	if err := d.acceptOffer(peer); err != nil {
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return nil
}

// exchangeBytes sends data, and receives as many bytes.
func exchangeBytes(connection io.ReadWriter, data []byte) ([]byte, error) {
	if _, err := connection.Write(data); err != nil {
		return nil, err
	}
	received := make([]byte, len(data))
	_, err := io.ReadFull(connection, received)
	return received, err
}

func computeProof(secret []byte, prover side, proverHello, verifierHello, names []byte) []byte {
	digest := hmac.New(sha256.New, secret)
	digest.Write([]byte("tenure handshake " + prover))
	digest.Write(proverHello)
	digest.Write(verifierHello)
	digest.Write(names)
	return digest.Sum(nil)
}
