package s3

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodeUnframed returns the header lines of a signed request with an unsigned payload, without any framing header or the final empty line.
func (f *fixture) encodeUnframed(method, target string, headers ...string) string {
	text := f.encodeSigned(method, target, "", append(headers, "x-amz-content-sha256: UNSIGNED-PAYLOAD")...)
	return strings.TrimSuffix(strings.Replace(text, "Content-Length: 0\r\n", "", 1), "\r\n")
}

func TestBodyWithAmbiguousFramingStoresNothing(t *testing.T) {
	f := startFixture(t)
	head := f.encodeUnframed("PUT", "/bucket/key")
	for text, status := range map[string]int{
		strings.Replace(head, "HTTP/1.1", "HTTP/1.0", 1) + "\r\nbody": 411,
		head + "\r\nbody": 411,
		head + "Transfer-Encoding: identity\r\n\r\nbody":                                       411,
		f.encodeUnframed("PUT", "/bucket/key?uploadId=u&partNumber=1") + "\r\nbody":            411,
		head + "Content-Length: 4\r\nContent-Length: 3\r\n\r\nbody":                            400,
		head + "Content-Length: 4\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n": 400,
	} {
		connection := f.openConnection().sendText(text)
		require.Equal(t, status, connection.readReply().status, text)
		_, err := connection.reader.ReadByte()
		require.ErrorIs(t, err, io.EOF, "the remaining bytes must not be parsed as a request: %s", text)
	}
	// The body has aws-chunked framing, but the payload format declares none.
	f.sendSigned("PUT", "/bucket/key", "4\r\nbody\r\n0\r\n\r\n", "x-amz-decoded-content-length: 4").requireStatus(t, 400, "InvalidRequest")
	require.Zero(t, f.store.getLastWrite())
	f.openConnection().sendText(f.encodeUnframed("PUT", "/bucket/key", "x-amz-copy-source: bucket/other")+"\r\n").readReply().requireStatus(t, 200, "")
}
