package tcp

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/clusterversion"
)

type rawMessage []byte

func (m rawMessage) MarshalMsg(data []byte) ([]byte, error) { return append(data, m...), nil }

type blockingSource struct{ io.Reader }

func (blockingSource) IsDrained() bool { return false }

type frameHandlerFunc func(frame) error

func (f frameHandlerFunc) handleFrame(received frame) error { return f(received) }

// readFrames calls deliver for each frame of source until either fails.
func readFrames(source io.Reader, deliver frameHandlerFunc) error {
	acceptVersion := func(clusterversion.Version) error { return nil }
	return (&frameReader{source: blockingSource{source}, allocateAttachment: buffer.Allocate, activateVersion: acceptVersion}).readFrames(deliver)
}

// FuzzReadFrames checks that the frames accepted from any input encode to a prefix of that input.
func FuzzReadFrames(f *testing.F) {
	request, _ := appendFrame(nil, frameHeader{callID: 1, tag: 7, time: 9}, rawMessage("message"), nil)
	failure, _ := appendFrame(nil, frameHeader{callID: 2, tag: tagError}, &errorMessage{Code: "code", Message: "text"}, buffer.Wrap(nil))
	f.Add(append(request, failure...))
	f.Add(bytes.Repeat([]byte{0xff}, headerBytes))
	f.Fuzz(func(t *testing.T, input []byte) {
		queue := sendQueue{transport: &Transport{}}
		require.Error(t, readFrames(iotest.HalfReader(bytes.NewReader(input)), func(received frame) error {
			require.Error(t, decodeError(received.message))
			queue.transport.options.ClusterVersion = clusterversion.NewTracker(nil, clusterversion.Options{Active: received.clusterVersion})
			require.NoError(t, queue.enqueueLocked(received.frameHeader, rawMessage(received.message), received.attachment))
			return nil
		}))
		require.True(t, bytes.HasPrefix(input, bytes.Join(queue.batch.appendSegments(nil), nil)))
	})
}

// FuzzAuthenticate checks that no input authenticates a peer that lacks the secret.
func FuzzAuthenticate(f *testing.F) {
	f.Add(append([]byte(magic+"\x0b\x00"), make([]byte, 2*nonceBytes+destinationBytes)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		require.Error(t, authenticate(bytes.NewBuffer(input), []byte("secret"), sideServer, testDestination))
	})
}
