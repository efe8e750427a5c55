package tcp

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

type blockingSocket struct{ net.Conn }

func (blockingSocket) IsDrained() bool { return false }

func connectSockets(t *testing.T) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

// The peer is crypto/tls, which starts to send as soon as its handshake ends.
func TestRecordsInteroperateWithTheStandardLibrary(t *testing.T) {
	var options Options
	newTLSOption(t)(&options)
	var segments [][]byte
	for _, size := range []int{0, 1, 28, recordPayloadBytes - 1, recordPayloadBytes, 0, largeAttachmentBytes, 5, 3 * maxRecordBatchBytes, 1, 0} {
		segments = append(segments, generateBytes(size))
	}
	expected := bytes.Join(segments, nil)
	for local, newPeer := range map[side]func(net.Conn, *tls.Config) *tls.Conn{sideClient: tls.Server, sideServer: tls.Client} {
		socket, peerSocket := connectSockets(t)
		peer, receivedByPeer := newPeer(peerSocket, options.TLS), make([]byte, len(expected))
		var group errgroup.Group
		group.Go(func() error { _, err := peer.Write(expected); return err })
		group.Go(func() error { _, err := io.ReadFull(peer, receivedByPeer); return err })
		reader, writer, err := startTLS(blockingSocket{socket}, options.TLS, local)
		require.NoError(t, err)
		require.NoError(t, writer.writeSegments(slices.Clone(segments)))
		for _, segment := range segments {
			received := make([]byte, len(segment))
			_, err := io.ReadFull(reader, received)
			require.NoError(t, err)
			require.Equal(t, segment, received)
		}
		require.NoError(t, group.Wait())
		require.Equal(t, expected, receivedByPeer)
		require.NoError(t, peer.CloseWrite())
		_, err = reader.Read(make([]byte, 100))
		require.ErrorContains(t, err, "close notify")
	}
}

func deriveTestCipher(t testing.TB, suite cipherSuite) recordCipher {
	derived, err := suite.deriveCipher(generateBytes(suite.newHash().Size()))
	require.NoError(t, err)
	return derived
}

func encryptRecords(t testing.TB, suite cipherSuite, contents ...string) (records [][]byte) {
	var output bytes.Buffer
	writer := recordWriter{recordCipher: deriveTestCipher(t, suite), destination: &output}
	for _, content := range contents {
		_, err := writer.Write([]byte(content))
		require.NoError(t, err)
		records = append(records, bytes.Clone(output.Next(output.Len())))
	}
	return records
}

func decryptRecords(t testing.TB, suite cipherSuite, input []byte) (string, error) {
	content, err := io.ReadAll(&recordReader{recordCipher: deriveTestCipher(t, suite), source: blockingSource{iotest.HalfReader(bytes.NewReader(input))}})
	return string(content), err
}

func TestChangedRepeatedAndOmittedRecordsAreRejected(t *testing.T) {
	for _, suite := range cipherSuites {
		records := encryptRecords(t, suite, "first", "second", "third")
		content, err := decryptRecords(t, suite, slices.Concat(records...))
		require.NoError(t, err)
		require.Equal(t, "firstsecondthird", content)
		invalidRecords := [][]byte{records[0], records[2]}
		for index := range records[1] {
			changed := bytes.Clone(records[1])
			changed[index] ^= 1
			invalidRecords = append(invalidRecords, changed)
		}
		for _, invalid := range invalidRecords {
			content, err := decryptRecords(t, suite, slices.Concat(records[0], invalid, make([]byte, maxRecordBytes)))
			require.ErrorIs(t, err, errInvalidRecord)
			require.Equal(t, "first", content)
		}
	}
}

func TestMissingTrafficSecretIsAnError(t *testing.T) {
	_, err := cipherSuites[tls.TLS_AES_128_GCM_SHA256].deriveCipher(nil)
	require.ErrorContains(t, err, "a traffic secret has 0 bytes")
}

// FuzzReadRecords checks that no input yields other data than a prefix of what was sent.
func FuzzReadRecords(f *testing.F) {
	suite := cipherSuites[tls.TLS_AES_128_GCM_SHA256]
	f.Add(slices.Concat(encryptRecords(f, suite, "first", "second")...))
	f.Add([]byte{contentApplicationData, 3, 3, 0xff, 0xff})
	f.Add([]byte{contentApplicationData, 3, 3, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		content, _ := decryptRecords(t, suite, input)
		require.Contains(t, []string{"", "first", "firstsecond"}, content)
	})
}
