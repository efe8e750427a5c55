package tcp

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"net"
	"syscall"

	"golang.org/x/crypto/chacha20poly1305"
)

// cipherSuite describes a cipher suite of TLS 1.3.
type cipherSuite struct {
	newHash  func() hash.Hash
	keyBytes int
	newAEAD  func(key []byte) (cipher.AEAD, error)
}

var cipherSuites = map[uint16]cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {sha256.New, 16, newAESGCM},
	tls.TLS_AES_256_GCM_SHA384:       {sha512.New384, 32, newAESGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {sha256.New, chacha20poly1305.KeySize, chacha20poly1305.New},
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
func (s cipherSuite) expandLabel(secret []byte, label string, size int) ([]byte, error) {
	label = "tls13 " + label
	info := append(binary.BigEndian.AppendUint16(nil, uint16(size)), byte(len(label)))
	return hkdf.Expand(s.newHash, secret, string(info)+label+"\x00", size)
}

// deriveCipher computes the keys of a traffic secret (RFC 8446, section 7.3).
func (s cipherSuite) deriveCipher(secret []byte) (derived recordCipher, err error) {
	if len(secret) != s.newHash().Size() {
		return derived, fmt.Errorf("a traffic secret has %d bytes, expected %d", len(secret), s.newHash().Size())
	}
	key, keyErr := s.expandLabel(secret, "key", s.keyBytes)
	iv, ivErr := s.expandLabel(secret, "iv", recordNonceBytes)
	copy(derived.iv[:], iv)
	derived.aead, err = s.newAEAD(key)
	return derived, cmp.Or(keyErr, ivErr, err)
}

// trafficSecrets receives the first application traffic secrets of one session, as its tls.Config.KeyLogWriter.
type trafficSecrets struct{ client, server []byte }

func (s *trafficSecrets) Write(line []byte) (int, error) {
	var label string
	var clientRandom, secret []byte
	_, err := fmt.Sscanf(string(line), "%s %x %x", &label, &clientRandom, &secret)
	switch label {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client = secret
	case "SERVER_TRAFFIC_SECRET_0":
		s.server = secret
	}
	return len(line), err
}

// handshakeSocket ends each read at the end of a record, so that crypto/tls buffers nothing that follows its handshake.
type handshakeSocket struct {
	net.Conn
	header [recordHeaderBytes]byte
	// position counts the bytes of the current record that have been read.
	position int
}

func (s *handshakeSocket) Read(data []byte) (int, error) {
	end := recordHeaderBytes
	if s.position >= recordHeaderBytes {
		if end += int(binary.BigEndian.Uint16(s.header[3:])); s.position == end {
			s.position, end = 0, recordHeaderBytes
		}
	}
	count, err := s.Conn.Read(data[:min(len(data), end-s.position)])
	if s.position < recordHeaderBytes {
		copy(s.header[s.position:], data[:count])
	}
	s.position += count
	return count, err
}

type drainableSocket interface {
	net.Conn
	frameSource
}

// startTLS performs the handshake with crypto/tls, and returns the two directions of the session.
// crypto/tls then sends nothing more, since each record of its own would reuse a nonce.
func startTLS(socket drainableSocket, config *tls.Config, local side) (*recordReader, *recordWriter, error) {
	var secrets trafficSecrets
	config = config.Clone()
	config.MinVersion, config.MaxVersion, config.SessionTicketsDisabled, config.KeyLogWriter = tls.VersionTLS13, tls.VersionTLS13, true, &secrets
	session, inputSecret, outputSecret := tls.Server(&handshakeSocket{Conn: socket}, config), &secrets.client, &secrets.server
	if local == sideClient {
		session, inputSecret, outputSecret = tls.Client(&handshakeSocket{Conn: socket}, config), outputSecret, inputSecret
	}
	if err := session.Handshake(); err != nil {
		return nil, nil, classifyHandshakeError(err)
	}
	suiteID := session.ConnectionState().CipherSuite
	suite, isKnown := cipherSuites[suiteID]
	if !isKnown {
		return nil, nil, fmt.Errorf("%w: unknown cipher suite %s", ErrRejected, tls.CipherSuiteName(suiteID))
	}
	input, inputErr := suite.deriveCipher(*inputSecret)
	output, outputErr := suite.deriveCipher(*outputSecret)
	return &recordReader{recordCipher: input, source: socket}, &recordWriter{recordCipher: output, destination: socket}, cmp.Or(inputErr, outputErr)
}

func classifyHandshakeError(err error) error {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	networkErr, isNetworkError := errors.AsType[net.Error](err)
	if isSystemError || errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || (isNetworkError && networkErr.Timeout()) {
		return err
	}
	return fmt.Errorf("%w: TLS failed; both nodes need the same TLS settings and certificate authority: %w", ErrRejected, err)
}
