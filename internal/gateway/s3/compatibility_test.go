package s3

import (
	"encoding/xml"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func TestHeaderNamesHaveNoCase(t *testing.T) {
	f := startFixture(t)
	text := f.encodeSigned("PUT", "/bucket/key", "body", "Expect: 100-continue", "x-amz-meta-Color: Red")
	for _, convert := range []func(string) string{strings.ToLower, strings.ToUpper} {
		lines := strings.Split(strings.TrimSuffix(text, "body"), "\r\n")
		for index, line := range lines[1:] {
			if name, value, found := strings.Cut(line, ":"); found {
				lines[index+1] = convert(name) + ":" + value
			}
		}
		connection := f.openConnection()
		require.NoError(t, connection.SetDeadline(time.Now().Add(10*time.Second)))
		connection.sendText(strings.Join(lines, "\r\n")).readReply().requireStatus(t, 100, "")
		connection.sendText("body").readReply().requireStatus(t, 200, "")
	}
	connection := f.openConnection()
	for range 2 {
		connection.sendText("HEAD /bucket/public/a HTTP/1.0\r\nconnection: Keep-Alive\r\n\r\n")
		response, err := http.ReadResponse(connection.reader, &http.Request{Method: "HEAD"})
		f.readReply(response, err).requireStatus(t, 404, "")
	}
	// botocore reports the names of user metadata as they were transmitted.
	connection.sendText(f.encodeSigned("HEAD", "/bucket/key", ""))
	var head string
	for !strings.HasSuffix(head, "\r\n\r\n") {
		line, err := connection.reader.ReadString('\n')
		require.NoError(t, err)
		head += line
	}
	require.Contains(t, head, "\r\nx-amz-meta-color: Red\r\n")
}

func TestTokensHaveNoCase(t *testing.T) {
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/key", "content")
	result := f.sendSigned("POST", "/bucket/key?uploads", "", "x-amz-checksum-algorithm: crc32", "x-amz-checksum-type: full_object").requireStatus(t, 200, "")
	require.Equal(t, "FULL_OBJECT", result.header.Get("x-amz-checksum-type"))
	f.sendSigned("PUT", "/bucket/key", "", "x-amz-copy-source: bucket/key", "x-amz-metadata-directive: replace").requireStatus(t, 200, "")
	f.sendSigned("GET", "/bucket/key", "", "Range: Bytes=0-1").requireStatus(t, 206, "")
	require.Contains(t, f.sendSigned("GET", "/bucket?list-type=2&fetch-owner=True&encoding-type=URL", "").body, "<Owner>")
}

func TestTabsInSignedHeaders(t *testing.T) {
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/key", "", "x-amz-meta-a: b\t c").requireStatus(t, 200, "")
	// botocore signs each run of white space as one space.
	request := f.signRequest(f.buildRequest("PUT", "/bucket/key", "", "x-amz-meta-a: b c"), time.Now())
	request.Header.Set("x-amz-meta-a", "b\t c")
	f.sendRequest(request).requireStatus(t, 200, "")
	require.Equal(t, "b\t c", f.sendSigned("HEAD", "/bucket/key", "").header.Get("x-amz-meta-a"))
}

func TestAbsoluteRequestTarget(t *testing.T) {
	f := startFixture(t)
	text := f.encodeSigned("PUT", "/bucket/a%20b?x-id=PutObject", "")
	absolute := strings.Replace(text, "PUT /", "PUT HTTP://"+f.address+"/", 1)
	for _, accepted := range []string{absolute, strings.Replace(absolute, "Host: "+f.address, "Host: other.s3.test", 1)} {
		f.openConnection().sendText(accepted).readReply().requireStatus(t, 200, "")
		require.Equal(t, object.Name{Bucket: "bucket", Key: "a b"}, f.store.getLastWrite().Name)
	}
	f.openConnection().sendText(strings.Replace(text, "PUT /", "PUT http://other.s3.test/", 1)).readReply().requireStatus(t, 403, "SignatureDoesNotMatch")
	f.openConnection().sendText(strings.Replace(f.encodeSigned("GET", "/", ""), "GET /", "GET http://"+f.address, 1)).readReply().requireStatus(t, 200, "")
}

func TestUnknownParameters(t *testing.T) {
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/key", "")
	for request, status := range map[string]int{
		"GET /bucket?list-type=2&metadata=true": 200,
		"GET /bucket?lifecycle&withUpdatedAt=1": 404,
		"GET /bucket/key?v=123":                 200,
		"GET /bucket/key?response-location=a":   200,
		"GET /bucket?acl":                       200,
		"GET /bucket/key?acl":                   200,
		"GET /bucket/absent?acl":                404,
		"GET /bucket?notification":              501,
		"GET /bucket?events":                    501,
		"GET /bucket/key?retention=true":        501,
		"GET /bucket?start-after=a":             400,
		"GET /bucket/key?If-Match=a":            501,
		"PUT /bucket/key?metadata=true":         501,
		"DELETE /bucket/key?force=true":         501,
	} {
		method, target, _ := strings.Cut(request, " ")
		result := f.sendSigned(method, target, "")
		require.Equal(t, status, result.status, request)
		require.Empty(t, result.header.Get("Location"), request)
	}
}

func TestUnsatisfiableRangeReportsTheSize(t *testing.T) {
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/key", "")
	result := f.sendSigned("GET", "/bucket/key", "", "Range: bytes=0-99").requireStatus(t, 416, "InvalidRange")
	require.Contains(t, result.body, "<RangeRequested>bytes=0-99</RangeRequested><ActualObjectSize>0</ActualObjectSize>")
	require.Equal(t, "bytes */0", result.header.Get("Content-Range"))
}

func TestNotModifiedRepeatsCacheHeaders(t *testing.T) {
	f := startFixture(t)
	tag := f.sendSigned("PUT", "/bucket/key", "content", "Cache-Control: max-age=60", "Content-Type: text/plain").header.Get("ETag")
	result := f.sendSigned("GET", "/bucket/key", "", "If-None-Match: "+tag).requireStatus(t, 304, "")
	require.Equal(t, []string{"max-age=60", ""}, []string{result.header.Get("Cache-Control"), result.header.Get("Content-Type")})
}

func TestCompletionDocument(t *testing.T) {
	f := startFixture(t)
	completeWithRoot := func(root string) reply {
		return f.sendSigned("POST", "/bucket/a%20b%2B?uploadId=u", "<"+root+"><Part><PartNumber>1</PartNumber></Part></"+root+">")
	}
	require.Contains(t, completeWithRoot("CompletedMultipartUpload").body, "<Location>http://"+f.address+"/bucket/a%20b%2B</Location>")
	completeWithRoot("Delete").requireStatus(t, 400, "MalformedXML")
}

func TestListBucketsByRegion(t *testing.T) {
	f := startFixture(t)
	require.Contains(t, f.sendSigned("GET", "/?bucket-region=us-east-1", "").body, "<BucketRegion>us-east-1</BucketRegion>")
	require.Contains(t, f.sendSigned("GET", "/?bucket-region=eu-west-1", "").body, "<Buckets></Buckets>")
}

func TestExpectedSizeOfZeroIsVerified(t *testing.T) {
	f := startFixture(t)
	completeWithPart := func(tag string) reply {
		document := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + tag + "</ETag></Part></CompleteMultipartUpload>"
		return f.sendSigned("POST", "/bucket/key?uploadId=u", document, "x-amz-mp-object-size: 0")
	}
	completeWithPart(sampleTag).requireStatus(t, 400, "BadDigest")
	completeWithPart(`"d41d8cd98f00b204e9800998ecf8427e"`).requireStatus(t, 200, "")
}

func TestEchoedParametersAreValidXML(t *testing.T) {
	f := startFixture(t)
	var listed struct{ Prefix string }
	require.NoError(t, xml.Unmarshal([]byte(f.sendSigned("GET", "/bucket?prefix=%3C%FF", "").body), &listed))
	require.Equal(t, "<\uFFFD", listed.Prefix)
}

func TestDefaultDeleteMarkerSetting(t *testing.T) {
	f := startFixture(t)
	for value, status := range map[string]int{"false": 200, "true": 501} {
		document := "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days><ExpiredObjectDeleteMarker>" +
			value + "</ExpiredObjectDeleteMarker></Expiration></Rule></LifecycleConfiguration>"
		require.Equal(t, status, f.sendSigned("PUT", "/bucket?lifecycle", document).status)
	}
}
