package s3

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/sigv4"
	"tenure/internal/object/checksum"
)

func encodeChecksum(algorithm, content string) string {
	hasher, _ := checksum.New(algorithm)
	hasher.Write([]byte(content))
	return base64.StdEncoding.EncodeToString(hasher.Sum(nil))
}

// encodeChunks returns content in aws-chunked encoding. signer is nil for unsigned chunks.
func encodeChunks(content string, chunkSize int, signer *chunkSigner, trailer string) string {
	var text strings.Builder
	for _, chunk := range append(slices.Collect(slices.Chunk([]byte(content), chunkSize)), nil) {
		fmt.Fprintf(&text, "%x", len(chunk))
		if signer != nil {
			signer.previous = signer.key.SignChunk(signer.timestamp, signer.previous, sha256.Sum256(chunk))
			fmt.Fprintf(&text, ";chunk-signature=%s", signer.previous)
		}
		if text.WriteString("\r\n"); len(chunk) > 0 {
			fmt.Fprintf(&text, "%s\r\n", chunk)
		}
	}
	if trailer != "" {
		text.WriteString(trailer + "\r\n")
		if signer != nil {
			fmt.Fprintf(&text, "x-amz-trailer-signature:%s\r\n", signer.key.SignTrailer(signer.timestamp, signer.previous, []byte(trailer+"\n")))
		}
	}
	return text.String() + "\r\n"
}

// buildStreamingPut returns a request inside HTTP chunking, whose encoded body has passed through edit.
func (f *fixture) buildStreamingPut(format, content string, edit func(string) string) *http.Request {
	headers := []string{"x-amz-content-sha256: " + format, fmt.Sprint("x-amz-decoded-content-length: ", len(content)), "Content-Encoding: gzip, aws-chunked"}
	var trailer string
	if strings.HasSuffix(format, "TRAILER") {
		headers, trailer = append(headers, "x-amz-trailer: x-amz-checksum-crc32"), "x-amz-checksum-crc32:"+encodeChecksum(checksum.CRC32, content)
	}
	request := f.signRequest(f.buildRequest("PUT", "/bucket/key", "", headers...), time.Now())
	var signer *chunkSigner
	if !strings.Contains(format, "UNSIGNED") {
		timestamp := request.Header.Get("x-amz-date")
		_, seed, _ := strings.Cut(request.Header.Get("Authorization"), "Signature=")
		signer = &chunkSigner{sigv4.NewKey(f.credentials.SecretAccessKey, timestamp[:8], testRegion), []byte(timestamp), sigv4.Signature([]byte(seed))}
	}
	request.Body, request.GetBody = io.NopCloser(strings.NewReader(edit(encodeChunks(content, 8192, signer, trailer)))), nil
	return request
}

func TestStreamingPayloads(t *testing.T) {
	t.Run("received whole", func(t *testing.T) { checkStreamingPayloads(t, strings.Repeat("content\r\n", 5000)) })
	t.Run("streamed", func(t *testing.T) { checkStreamingPayloads(t, strings.Repeat("content\r\n", smallBodyBytes/8)) })
}

func checkStreamingPayloads(t *testing.T, content string) {
	for _, format := range []string{"STREAMING-UNSIGNED-PAYLOAD-TRAILER", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"} {
		t.Run(format, func(t *testing.T) {
			f := startFixture(t)
			for name, edit := range map[string]func(string) string{
				"changed byte":      func(body string) string { return strings.Replace(body, "content", "Content", 1) },
				"truncated":         func(body string) string { return body[:len(body)/2] },
				"no final chunk":    func(body string) string { return body[:strings.LastIndex(body, "\r\n0")+2] },
				"changed last line": func(body string) string { return body[:len(body)-9] + "#" + body[len(body)-8:] },
				"data after end":    func(body string) string { return body + "1\r\na\r\n" },
				"not chunked":       func(string) string { return content },
			} {
				require.Contains(t, []int{400, 403}, f.sendRequest(f.buildStreamingPut(format, content, edit)).status, name)
				f.sendSigned("GET", "/bucket/key", "").requireStatus(t, 404, "NoSuchKey")
			}
			for _, expected := range []string{"", content} {
				f.sendRequest(f.buildStreamingPut(format, expected, strings.Clone)).requireStatus(t, 200, "")
				result := f.sendSigned("GET", "/bucket/key", "")
				require.Equal(t, []string{expected, "gzip"}, []string{result.body, result.header.Get("Content-Encoding")})
				require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte(expected))), result.header.Get("ETag"))
			}
		})
	}
}

func TestDeclaredDigestsAreVerified(t *testing.T) {
	f := startFixture(t)
	otherMD5 := md5.Sum([]byte("other"))
	f.sendSigned("PUT", "/bucket/key", "body", "Content-MD5: "+base64.StdEncoding.EncodeToString(otherMD5[:])).requireStatus(t, 400, "BadDigest")
	f.sendSigned("PUT", "/bucket/key", "body", "Content-MD5: AAAA").requireStatus(t, 400, "InvalidDigest")
	f.sendSigned("PUT", "/bucket/key", "", "x-amz-content-sha256: "+hashPayload("other")).requireStatus(t, 400, "XAmzContentSHA256Mismatch")
	f.sendSigned("POST", "/bucket?delete", "<Delete/>", "x-amz-content-sha256: "+hashPayload("other")).requireStatus(t, 400, "XAmzContentSHA256Mismatch")
	for _, kind := range checksumKinds {
		name, target, expected := fieldNames[kind.field], "/bucket/"+kind.algorithm, encodeChecksum(kind.algorithm, "body")
		f.sendSigned("PUT", target, "other", name+": "+expected).requireStatus(t, 400, "BadDigest")
		f.sendSigned("GET", target, "").requireStatus(t, 404, "NoSuchKey")
		f.sendSigned("PUT", target, "body", name+": "+expected).requireStatus(t, 200, "")
		require.Equal(t, expected, f.sendSigned("GET", target, "", "x-amz-checksum-mode: ENABLED").header.Get(name))
		require.Empty(t, f.sendSigned("GET", target, "", "x-amz-checksum-mode: ENABLED", "Range: bytes=0-1").header.Get(name))
	}
	f.sendSigned("GET", "/bucket/key", "").requireStatus(t, 404, "NoSuchKey")
}

func TestTruncatedBodyStoresNothing(t *testing.T) {
	f := startFixture(t)
	text := f.encodeSigned("PUT", "/bucket/key", "0123456789", "x-amz-content-sha256: UNSIGNED-PAYLOAD")
	connection := f.openConnection().sendText(text[:len(text)-1])
	require.NoError(t, connection.CloseWrite())
	connection.readReply().requireStatus(t, 400, "IncompleteBody")
	f.sendSigned("GET", "/bucket/key", "").requireStatus(t, 404, "NoSuchKey")
}
