package tcp

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// ProtocolVersion covers the frames and every message. Nodes with different versions refuse each other.
const ProtocolVersion = 1

const (
	magic      = "TENURE"
	nonceBytes = 32
	helloBytes = len(magic) + 2 + nonceBytes
)

// ErrRejected means that the two ends of a connection have incompatible secrets, certificates or versions.
var ErrRejected = errors.New("peer rejected")

type side string

const (
	sideClient side = "client"
	sideServer side = "server"
)

// authenticate proves to each end that the other knows secret. Both ends send
// a hello, and then an HMAC of their own side and both hellos.
func authenticate(connection io.ReadWriter, secret []byte, local side) error {
	localHello := append(binary.LittleEndian.AppendUint16([]byte(magic), ProtocolVersion), make([]byte, nonceBytes)...)
	_, _ = rand.Read(localHello[helloBytes-nonceBytes:]) // rand.Read never fails.
	remoteHello, err := exchangeBytes(connection, localHello)
	if err != nil {
		return err
	}
	if string(remoteHello[:len(magic)]) != magic {
		return fmt.Errorf("%w: the peer is not a Tenure node, or only one of the two nodes uses TLS", ErrRejected)
	}
	if version := binary.LittleEndian.Uint16(remoteHello[len(magic):]); version != ProtocolVersion {
		return fmt.Errorf("%w: the peer has protocol version %d, expected %d", ErrRejected, version, ProtocolVersion)
	}
	remote := sideClient
	if local == sideClient {
		remote = sideServer
	}
	remoteProof, err := exchangeBytes(connection, computeProof(secret, local, localHello, remoteHello))
	if err != nil {
		return err
	}
	if !hmac.Equal(remoteProof, computeProof(secret, remote, remoteHello, localHello)) {
		return fmt.Errorf("%w: the peer has a different cluster.id or cluster.secret", ErrRejected)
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

func computeProof(secret []byte, prover side, proverHello, verifierHello []byte) []byte {
	digest := hmac.New(sha256.New, secret)
	digest.Write([]byte("tenure handshake " + prover))
	digest.Write(proverHello)
	digest.Write(verifierHello)
	return digest.Sum(nil)
}
