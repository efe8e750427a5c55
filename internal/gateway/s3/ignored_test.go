package s3

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

const unsignedPayloadHeader = "x-amz-content-sha256: UNSIGNED-PAYLOAD"

// sendChunked sends a signed request with HTTP chunking, and with trailer after its body.
func (f *fixture) sendChunked(method, target, body string, trailer http.Header, headers ...string) reply {
	request := f.buildRequest(method, target, body, headers...)
	request.Body, request.GetBody, request.ContentLength = io.NopCloser(strings.NewReader(body)), nil, 0
	request.TransferEncoding, request.Trailer = []string{"chunked"}, trailer
	return f.sendRequest(f.signRequest(request, time.Now()))
}

func TestDecodedLengthIsVerifiedForEveryBodyAndFraming(t *testing.T) {
	f := startFixture(t)
	for request, body := range map[string]string{
		"PUT /bucket/key": "body", "PUT /bucket/key?x-large": strings.Repeat("a", 2*smallBodyBytes), "PUT /bucket/key?uploadId=u&partNumber=1": "body", "PATCH /bucket/key": "[]",
		"POST /bucket?delete": validDocuments["POST /bucket?delete"], "POST /bucket/key?uploadId=u": validDocuments["POST /bucket/key?uploadId=u"],
	} {
		method, target, _ := strings.Cut(request, " ")
		for _, declared := range []any{0, 1, len(body) - 1, len(body) + 1, 1 << 20, "text", len(body)} {
			headers := []string{unsignedPayloadHeader, "Content-Type: " + patchMediaType, "Idempotency-Key: id", fmt.Sprint("x-amz-decoded-content-length: ", declared)}
			expectedStatus := 400
			if declared == len(body) {
				expectedStatus = 200
			}
			require.Equal(t, expectedStatus, f.sendSigned(method, target, body, headers...).status, "%s, declared=%v", request, declared)
			require.Equal(t, expectedStatus, f.sendChunked(method, target, body, nil, headers...).status, "chunked %s, declared=%v", request, declared)
		}
	}
}

func TestUndeclaredChunkFramingIsNotStored(t *testing.T) {
	const framed = "4\r\nbody\r\n0\r\n\r\n"
	f := startFixture(t)
	for _, encoding := range []string{"Content-Encoding: aws-chunked", "Content-Encoding: gzip, AWS-Chunked"} {
		f.sendSigned("PUT", "/bucket/key", framed, encoding).requireStatus(t, 400, "InvalidRequest")
		f.sendChunked("PUT", "/bucket/key", framed, nil, unsignedPayloadHeader, encoding).requireStatus(t, 400, "InvalidRequest")
		f.sendSigned("PUT", "/bucket/empty", "", encoding).requireStatus(t, 200, "")
	}
	f.sendSigned("GET", "/bucket/key", "").requireStatus(t, 404, "NoSuchKey")
}

func TestDigestInAnHTTPTrailerIsRefused(t *testing.T) {
	f := startFixture(t)
	for _, name := range []string{"X-Amz-Checksum-Crc32", "Content-Md5"} {
		f.sendChunked("PUT", "/bucket/key", "body", http.Header{name: {"AAAAAQ=="}}).requireStatus(t, 501, "NotImplemented")
	}
	f.sendSigned("GET", "/bucket/key", "").requireStatus(t, 404, "NoSuchKey")
	f.sendChunked("PUT", "/bucket/key", "body", http.Header{"Server-Timing": {"a"}}).requireStatus(t, 200, "")
}

func TestChecksumOfAnEmptyBodyInTheQueryIsVerified(t *testing.T) {
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/key?x-amz-checksum-crc32=AAAAAA%3D%3D", "body").requireStatus(t, 400, "BadDigest")
	f.sendSigned("PUT", "/bucket/key?x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32", "body").requireStatus(t, 400, "BadDigest")
}

func TestEmptyAmzHeaderIsIgnoredUnlessItSelectsACopy(t *testing.T) {
	f := startFixture(t)
	for _, name := range fieldNames[fieldDecodedLength:] {
		if !isAmzHeader([]byte(name)) {
			continue
		}
		expectedStatus := 200
		if strings.HasPrefix(name, "x-amz-copy-source") {
			expectedStatus = 400
		}
		require.Equal(t, expectedStatus, f.sendSigned("PUT", "/bucket/key", "body", name+":").status, name)
	}
}

func TestNoElementOfAPartIsIgnored(t *testing.T) {
	f := startFixture(t)
	for elements, expectedCode := range map[string]string{
		"<ETag>a</ETag><checksumCRC32>AAAAAQ==</checksumCRC32>": "MalformedXML",
		"<ETag>a</ETag><Other/>":                                "MalformedXML",
		"<ETag>a</ETag><ChecksumCRC32>AAAAAQ==</ChecksumCRC32><ChecksumCRC32C>AAAAAQ==</ChecksumCRC32C>": "InvalidRequest",
		"<ETag>a</ETag><ChecksumCRC32>AAAAAQ==</ChecksumCRC32><ChecksumCRC32C/>":                         "",
		"<ETag> *</ETag>": "InvalidPart", "<ETag>x,a</ETag>": "InvalidPart",
	} {
		document := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>" + elements + "</Part></CompleteMultipartUpload>"
		require.Equal(t, expectedCode, f.sendSigned("POST", "/bucket/key?uploadId=u", document).code, elements)
	}
}

func TestCopyWithABodyIsRefused(t *testing.T) {
	const source = "x-amz-copy-source: bucket/source"
	f := startFixture(t)
	for _, target := range []string{"/bucket/key", "/bucket/key?uploadId=u&partNumber=1"} {
		f.sendSigned("PUT", target, "body", source).requireStatus(t, 400, "InvalidRequest")
		f.sendChunked("PUT", target, "body", nil, source).requireStatus(t, 400, "InvalidRequest")
	}
	require.Zero(t, f.store.getLastWrite())
	f.sendChunked("PUT", "/bucket/key", "", nil, source).requireStatus(t, 200, "")
}

func TestBodyIsRequestedOnlyAfterEveryHeaderIsChecked(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct {
		request, header string
		contentLength   int64
	}{
		{"PUT /bucket/key", "x-amz-meta-a: " + strings.Repeat("a", object.MaxUserMetadataBytes+1), 4},
		{"PUT /bucket/key", "Content-MD5: AAAA", 4},
		{"PUT /bucket/key", "x-amz-checksum-crc32: A", 4},
		{"PUT /bucket/key", "Accept: */*", object.MaxPutBytes + 1},
		{"PUT /bucket/key?uploadId=u&partNumber=0", "Accept: */*", 4},
		{"PUT /bucket/key", "x-amz-copy-source: bucket/source", 4},
		{"PATCH /bucket/key", "Content-Type: text/plain", 4},
		{"POST /bucket?delete", "Accept: */*", maxDocumentBytes + 1},
	} {
		head := fmt.Sprintf("%s HTTP/1.1\r\nHost: a\r\n%s\r\nExpect: 100-continue\r\n%s\r\nContent-Length: %d\r\n\r\n", test.request, rootBasicHeader, test.header, test.contentLength)
		response, err := http.ReadResponse(f.openConnection().sendText(head).reader, nil)
		require.GreaterOrEqual(t, f.readReply(response, err).status, 400, "%.100v", test)
		require.True(t, response.Close)
	}
	for request, body := range map[string]string{"POST /bucket?delete": validDocuments["POST /bucket?delete"], "GET /": "body", "PUT /bucket/key": ""} {
		method, target, _ := strings.Cut(request, " ")
		connection := f.openConnection().sendText(strings.TrimSuffix(f.encodeSigned(method, target, body, "Expect: 100-continue"), body))
		connection.readReply().requireStatus(t, 100, "")
		connection.sendText(body).readReply().requireStatus(t, 200, "")
	}
}

func TestDeleteObjectsAcceptsEveryKeyAsAListingWritesIt(t *testing.T) {
	f := startFixture(t)
	keysByText := map[string]string{"a&#x1F;&#x000b;&#001;": "a\x1f\x0b\x01", "<![CDATA[&#1;]]>&#2;": "&#1;\x02", "&amp;#1;": "&#1;", "&#xFFFE;&#65535;": "\ufffe\uffff"}
	for _, character := range append([]rune("\ufffe\uffff\ufffd\u0085"), []rune(string(listBytesBelow(' ')))...) {
		var listing document
		listing.addText("Key", "a"+string(character))
		keysByText[strings.TrimSuffix(strings.TrimPrefix(string(listing.text), "<Key>"), "</Key>")] = "a" + string(character)
	}
	for text, key := range keysByText {
		f.sendSigned("POST", "/bucket?delete", xml.Header+"<Delete><Object><Key>"+text+"</Key></Object></Delete>").requireStatus(t, 200, "")
		require.Equal(t, key, f.store.getLastWrite().Key)
	}
}

func listBytesBelow(limit byte) (values []byte) {
	for value := range limit {
		values = append(values, value)
	}
	return values
}

// Searching each unclosed section to the end of the document would take quadratic time.
func TestUnclosedCDATASectionIsScannedOnce(t *testing.T) {
	text := []byte(strings.Repeat("<![CDATA[&#1;", 100))
	require.Len(t, restrictedPattern.FindAll(text, -1), 1)
	require.Equal(t, text, newRestrictedEscaper().escapeDocument(text))
	document := "<Delete><Object><Key>" + strings.Repeat("<![CDATA[&#1;", maxDocumentBytes/16)
	startFixture(t).sendSigned("POST", "/bucket?delete", document).requireStatus(t, 400, "MalformedXML")
}

// s3cmd sends the headers of a response with its next request.
func TestHeadersOfResponsesAreIgnoredInARequest(t *testing.T) {
	f := startFixture(t)
	for _, name := range strings.Fields(`x-amz-request-id x-amz-expiration x-amz-abort-date x-amz-abort-rule-id x-amz-mp-parts-count
		x-amz-bucket-region x-amz-retry-after x-tenure-writer accept-ranges content-security-policy etag last-modified location retry-after`) {
		require.Equal(t, 200, f.sendSigned("PUT", "/bucket/key", "body", name+": 1").status, name)
	}
}
