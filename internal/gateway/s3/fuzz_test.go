package s3

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/sigv4"
)

// noDeadlines is a connection that ignores deadlines.
type noDeadlines struct{ net.Conn }

func (noDeadlines) SetReadDeadline(time.Time) error  { return nil }
func (noDeadlines) SetWriteDeadline(time.Time) error { return nil }

const fuzzTimestamp = "20270101T000000Z"

func (r *request) authenticateAsRoot(t *testing.T) {
	require.NoError(t, r.api.AuthenticatePassword([]byte(rootCredentials.AccessKeyID), []byte(rootCredentials.SecretAccessKey), r.startedAt))
}

func newFuzzRequest(method, target, body string) *request {
	return newStoreRequest(newMemoryStore(), method, target, body)
}

func newStoreRequest(store api.Store, method, target, body string) *request {
	r := newServerWithoutLoops(store, getTestOptions()).acquireRequest(noDeadlines{}, &http1.Peer{IsLocal: true})
	r.method, r.target, r.body, r.contentLength = []byte(method), []byte(target), strings.NewReader(body), int64(len(body))
	r.presentFields = 1 << fieldContentLength
	r.startedAt, _ = time.Parse(sigv4.TimeFormat, fuzzTimestamp)
	return r
}

// FuzzAuthentication checks that no request is accepted without the secret.
func FuzzAuthentication(f *testing.F) {
	const credential = "ROOT/20270101/r/s3/aws4_request"
	f.Add("/bucket/a%20b?b=1&a", "Host: h\r\nX-Amz-Date: "+fuzzTimestamp+"\r\nAuthorization: AWS4-HMAC-SHA256 Credential="+
		credential+", SignedHeaders=host;x-amz-date, Signature="+strings.Repeat("0", 64)+"\r\n")
	f.Add("/", "Authorization: Basic Uk9PVDph\r\n")
	f.Add("http://h/bucket?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Expires=9&X-Amz-SignedHeaders=host&X-Amz-Signature=0&X-Amz-Date="+
		fuzzTimestamp+"&X-Amz-Credential="+credential, "Host: bucket.s3.test\r\n")
	f.Fuzz(func(t *testing.T, target, headers string) {
		r := newFuzzRequest("GET", target, "")
		if r.parseHeaderBlock([]byte(headers)) == nil && r.route() == nil {
			require.Error(t, cmp.Or(r.server.authenticator.authenticate(r), r.api.Authorize(permitAnyKey, r.name)))
		}
	})
}

// FuzzOperations checks that an authenticated request never fails for an unclassified reason, and that errors are valid XML.
func FuzzOperations(f *testing.F) {
	f.Add("PUT", "/bucket/key", "x-amz-meta-a: b\nx-amz-checksum-crc32: NhCmhg==\nContent-Encoding: aws-chunked\n", "hello")
	f.Add("PUT", "/bucket/key", "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\nx-amz-decoded-content-length: 1\n", "1\r\na\r\n0\r\n\r\n")
	f.Add("PUT", "/bucket/key?uploadId=a&partNumber=1", "x-amz-copy-source: a/b?versionId=null\nx-amz-copy-source-range: bytes=0-1\n", "")
	f.Add("POST", "/bucket?delete", "", "<Delete><Quiet>true</Quiet><Object><Key>a</Key><ETag>b</ETag></Object></Delete>")
	f.Add("POST", "/bucket/key?uploadId=a.Cio", "x-amz-checksum-crc32: NhCmhg==-1\n",
		"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ChecksumCRC32>NhCmhg==</ChecksumCRC32></Part></CompleteMultipartUpload>")
	f.Add("PUT", "/bucket?lifecycle", "",
		"<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>a</Prefix></Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
	f.Add("GET", "/bucket?list-type=2&encoding-type=url&continuation-token=YQ&max-keys=5", "", "")
	f.Fuzz(func(t *testing.T, method, target, headers, body string) {
		r := newFuzzRequest(method, target, body)
		if r.parseHeaderBlock([]byte(headers)) != nil || r.route() != nil {
			return
		}
		r.authenticateAsRoot(t)
		r.credentials.signer = chunkSigner{key: sigv4.NewKey("", "", "")}
		err := r.operation.checkMessage(&r.message)
		if err == nil {
			err = r.operation.serve(r)
		}
		r.finishResponse(err)
		require.NotEqual(t, 503, r.response.status, "%v", err)
		if err != nil {
			require.NoError(t, xml.Unmarshal(r.response.document.text, new(struct{})), "%q", r.response.document.text)
		}
	})
}

// FuzzSignedChunks checks that a changed encoding either fails or decodes to the original content.
func FuzzSignedChunks(f *testing.F) {
	f.Add("hello, chunks", uint8(4), uint16(70), uint8(1), "0")
	f.Fuzz(func(t *testing.T, content string, chunkSize uint8, position uint16, removedCount uint8, inserted string) {
		seed := chunkSigner{key: sigv4.NewKey("secret", fuzzTimestamp[:8], testRegion), timestamp: []byte(fuzzTimestamp)}
		decodeChunks := func(encoded string) (string, error) {
			var reader chunkReader
			reader.reset(iotest.HalfReader(strings.NewReader(encoded)), new(seed), sha256.New(), true)
			reader.trailerName = "x-amz-checksum-crc32"
			decoded, err := io.ReadAll(&reader)
			return string(decoded) + string(reader.trailerValue), err
		}
		encoded := encodeChunks(content, int(chunkSize)+1, new(seed), "x-amz-checksum-crc32:YWJjZA==")
		decoded, err := decodeChunks(encoded)
		require.NoError(t, err)
		require.Equal(t, content+"abcd", decoded)
		start := int(position) % len(encoded)
		if decoded, err = decodeChunks(encoded[:start] + inserted + encoded[min(start+int(removedCount), len(encoded)):]); err == nil {
			require.Equal(t, content+"abcd", decoded)
		}
	})
}

func FuzzRange(f *testing.F) {
	f.Add([]byte("bytes=1-9223372036854775807"), uint32(10))
	f.Add([]byte("bytes=-5"), uint32(0))
	f.Fuzz(func(t *testing.T, header []byte, size uint32) {
		selected, err := parseRange(header, int64(size))
		switch {
		case err != nil:
			require.Equal(t, 416, convertError(err).status)
		case selected.isPartial:
			require.True(t, selected.offset >= 0 && selected.length > 0 && selected.length <= int64(size)-selected.offset)
			require.True(t, bytes.HasPrefix(bytes.ToLower(header), []byte("bytes=")))
		default:
			require.Equal(t, byteRange{length: int64(size)}, selected)
		}
	})
}

// FuzzFraming checks that a request which is accepted ends where net/http ends it, so that a proxy cannot smuggle another.
func FuzzFraming(f *testing.F) {
	f.Add("PUT /bucket/key HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nbodyGET / HTTP/1.1\r\n")
	f.Add("PUT /bucket/key HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: Chunked\r\n\r\n4;a=b\r\nbody\r\n0\r\nTrailer: a\r\n\r\nnext")
	f.Add("GET /bucket/key HTTP/1.0\nConnection: keep-alive\n\nnext")
	f.Add("PUT /bucket/key HTTP/1.1\r\nHost: h\r\nContent-Length : 4\r\n\r\nbody")
	f.Fuzz(func(t *testing.T, text string) {
		input := http1.NewInput(iotest.HalfReader(strings.NewReader(text)))
		_, _ = input.AcquireReader().Peek(1)
		head, err := http1.PeekHead(input.AcquireReader(), func() error { return nil })
		if head == nil || err != nil {
			return
		}
		var parsed message
		if _, err := parsed.parseHead(head); err != nil {
			return
		}
		_, _ = input.AcquireReader().Discard(len(head))
		var content []byte
		if parsed.contentLength != 0 {
			var body http1.Body
			body.Reset(input, parsed.contentLength, checkTrailer)
			if content, err = io.ReadAll(&body); err != nil {
				return
			}
		}
		reference := bufio.NewReader(strings.NewReader(text))
		expected, err := http.ReadRequest(reference)
		if err != nil {
			return
		}
		expectedContent, err := io.ReadAll(expected.Body)
		if err != nil {
			return
		}
		remainder, _ := io.ReadAll(input)
		expectedRemainder, _ := io.ReadAll(reference)
		require.Equal(t, []string{expected.Method, expected.RequestURI, string(expectedContent), string(expectedRemainder)},
			[]string{string(parsed.method), string(parsed.target), string(content), string(remainder)})
	})
}
