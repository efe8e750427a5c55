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

	"tenure/internal/platform/rpc"
)

// ProtocolVersion covers the frames and every message. Nodes with different versions refuse each other.
const ProtocolVersion = 11

const (
	magic = "TENURE"
	// nonceBytes includes the origin.
	nonceBytes = 32
	helloBytes = len(magic) + 2 + nonceBytes
	// nameBytes is the size of the field for a cluster ID or node name. The configuration allows 32 bytes.
	nameBytes = 64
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
}

func (d destination) encode() []byte {
	encoded := make([]byte, 2*nameBytes)
	copy(encoded[:nameBytes], d.clusterID)
	copy(encoded[nameBytes:], d.nodeName)
	return encoded
}

func decodeDestination(encoded []byte) destination {
	return destination{clusterID: strings.TrimRight(string(encoded[:nameBytes]), "\x00"), nodeName: strings.TrimRight(string(encoded[nameBytes:]), "\x00")}
}

// authenticate proves to each end that the other knows secret and expects the same destination (R23).
// Both ends send a hello, and then the destination with an HMAC of their own side, both hellos and the destination.
func authenticate(connection io.ReadWriter, secret []byte, local side, expected destination) error {
	localHello := append(binary.LittleEndian.AppendUint16([]byte(magic), ProtocolVersion), make([]byte, nonceBytes)...)
	_, _ = rand.Read(localHello[helloBytes-nonceBytes:]) // rand.Read never fails.
	copy(localHello[helloBytes-originBytes:], expected.origin[:])
	remoteHello, err := exchangeBytes(connection, localHello)
	if err != nil {
		return err
	}
	if string(remoteHello[:len(magic)]) != magic {
		return fmt.Errorf("%w: the peer is not a Tenure node, or only one of the two nodes uses TLS", ErrRejected)
	}
	if version := binary.LittleEndian.Uint16(remoteHello[len(magic):]); version != ProtocolVersion {
		return fmt.Errorf("%w: %w", ErrRejected, &rpc.VersionError{Peer: int(version), Local: ProtocolVersion})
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
	remoteNames, remoteProof := received[:2*nameBytes], received[2*nameBytes:]
	isProven := hmac.Equal(remoteProof, computeProof(secret, remote, remoteHello, localHello, remoteNames))
	switch found := decodeDestination(remoteNames); {
	case found.clusterID != expected.clusterID && isProven && local == sideClient: // One of the two clusters was restored from the other.
		return fmt.Errorf("%w: %w: the peer has cluster.id %q, expected %q", ErrRejected, rpc.ErrWrongNode, found.clusterID, expected.clusterID)
	case found.clusterID != expected.clusterID:
		return fmt.Errorf("%w: the peer has cluster.id %q, expected %q", ErrRejected, found.clusterID, expected.clusterID)
	case !isProven:
		return fmt.Errorf("%w: the peer has a different cluster.secret", ErrRejected)
	case found.nodeName == expected.nodeName:
		return nil
	case found.nodeName == rpc.AnyNodeName || expected.nodeName == rpc.AnyNodeName:
		return nil
	case local == sideClient:
		return fmt.Errorf("%w: %w: %q answers in place of %q", ErrRejected, rpc.ErrWrongNode, found.nodeName, expected.nodeName)
	default:
		return fmt.Errorf("%w: the connection is meant for node %q, and this is node %q", ErrRejected, found.nodeName, expected.nodeName)
	}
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
