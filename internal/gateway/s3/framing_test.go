package s3

import (
	"fmt"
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

func TestSlowDocumentsHoldOnlyTheMemoryOfTheirBytes(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes = 16 << 20 })
	document := "<Delete><Object><Key>a</Key></Object>" + strings.Repeat(" ", 1<<20) + "</Delete>"
	text := f.encodeSigned("POST", "/bucket?delete", document)
	var slow []*rawConnection
	for range 8 {
		slow = append(slow, f.openConnection().sendText(text[:40_000]))
	}
	waitUntil(t, func() bool { return f.server.counters.RequestsInFlight.Load() == 8 })
	f.sendSigned("GET", "/bucket?max-keys=1000", "").requireStatus(t, 200, "")
	slow[0].sendText(text[40_000:]).readReply().requireStatus(t, 200, "")
	// The digest of a body whose length is a multiple of the step is still verified.
	f.sendSigned("POST", "/bucket?delete", document[:documentStepBytes-9]+"</Delete>", "x-amz-content-sha256: "+hashPayload("other")).
		requireStatus(t, 400, "XAmzContentSHA256Mismatch")
}

func TestInvalidHeadsAreRefusedAndClose(t *testing.T) {
	f := startFixture(t)
	head := f.encodeUnframed("PUT", "/bucket/key")
	for text, status := range map[string]int{
		head + "Content-Length : 4\r\n\r\nbody":                    400,
		head + "Content-Length: +4\r\n\r\nbody":                    400,
		head + "Content-Length: 4\r\nHost: other\r\n\r\nbody":      400,
		head + "A: b\rContent-Length: 4\r\n\r\nbody":               400,
		head + "A: b\r\n \r\nContent-Length: 4\r\n\r\nbody":        400,
		head + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n": 501,
		"GET / HTTP/1.1\r\n\r\n":                                   400,
		"GET /a b HTTP/1.1\r\nHost: a\r\n\r\n":                     400,
		"GET / HTTP/2.0\r\nHost: a\r\n\r\n":                        400,
	} {
		connection := f.openConnection().sendText(text)
		require.Equal(t, status, connection.readReply().status, text)
		_, err := connection.reader.ReadByte()
		require.ErrorIs(t, err, io.EOF, text)
	}
	require.Zero(t, f.store.getLastWrite())
}

func TestPipelinedRequestsAreAnsweredInOrder(t *testing.T) {
	f := startFixture(t)
	document := "<Delete><Object><Key>key</Key></Object></Delete>"
	chunked := f.encodeUnframed("POST", "/bucket?delete") + fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\nA: b\r\n\r\n", len(document), document)
	get := f.encodeSigned("GET", "/bucket/key", "")
	connection := f.openConnection().sendText(f.encodeSigned("PUT", "/bucket/key", "body") + "\r\n" + get + chunked + f.encodeSigned("GET", "/bucket/absent", ""))
	connection.readReply().requireStatus(t, 200, "")
	require.Equal(t, "body", connection.readReply().body)
	connection.readReply().requireStatus(t, 200, "")
	connection.readReply().requireStatus(t, 404, "NoSuchKey")
}
