package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
)

func TestKeysAreKeptByteForByte(t *testing.T) {
	f := startFixture(t)
	for _, key := range []string{"a//b", "../a/./b", "/leading", "trailing/", "a b+c%2F", "é☃?#&=", "scheme://b/c", "\x01\n", strings.Repeat("k", 1024)} {
		f.sendSigned("PUT", "/bucket/"+string(sigv4.AppendEncodedPath(nil, key)), "").requireStatus(t, 200, "")
		require.Equal(t, object.Name{Bucket: "bucket", Key: key}, f.store.getLastWrite().Name)
	}
	f.sendSigned("PUT", "/bucket/a+b=c://d", "").requireStatus(t, 200, "")
	require.Equal(t, "a+b=c://d", f.store.getLastWrite().Key)
}

func TestVirtualHostStyle(t *testing.T) {
	f := startFixture(t)
	for host, expected := range map[string]object.Name{
		"my.bucket.s3.test:9000": {Bucket: "my.bucket", Key: "first/second"},
		"s3.test":                {Bucket: "first", Key: "second"},
		"nots3.test":             {Bucket: "first", Key: "second"},
	} {
		request := f.buildRequest("PUT", "/first/second", "")
		request.Host = host
		f.sendRequest(f.signRequest(request, time.Now())).requireStatus(t, 200, "")
		require.Equal(t, expected, f.store.getLastWrite().Name)
	}
}

func TestRefusedRequestsDoNotReachTheStore(t *testing.T) {
	f := startFixture(t)
	formatRule := func(content string) string {
		return "<LifecycleConfiguration><Rule><Status>Enabled</Status>" + content + "</Rule></LifecycleConfiguration>"
	}
	const expiration = "<Expiration><Days>1</Days></Expiration>"
	const part = "<Part><PartNumber>2</PartNumber><ETag>a</ETag></Part>"
	for _, test := range []struct{ request, headers, body, code string }{
		{"PUT /bucket/key?acl", "", "", "NotImplemented"},
		{"PUT /bucket/key?tagging", "", "", "NotImplemented"},
		{"PUT /bucket/key?partNumber=1", "", "", "InvalidArgument"},
		{"DELETE /bucket/key?tagging", "", "", "NotImplemented"},
		{"DELETE /bucket/key?versionId=7", "", "", "InvalidArgument"},
		{"DELETE /bucket?policy", "", "", "NotImplemented"},
		{"PUT /bucket?versioning", "", "", "NotImplemented"},
		{"TRACE /bucket/key", "", "", "MethodNotAllowed"},
		{"PUT /bucket/key", "If-Match: a|If-None-Match: *", "", "NotImplemented"},
		{"PUT /bucket/key", "If-Unmodified-Since: Sun, 06 Nov 1994 08:49:37 GMT", "", "NotImplemented"},
		{"PUT /bucket/key", "Content-Range: bytes 0-0/2", "a", "InvalidRequest"},
		{"PUT /bucket/key", "x-amz-server-side-encryption: AES256", "", "NotImplemented"},
		{"PUT /bucket/key", "x-amz-acl: public-read", "", "NotImplemented"},
		{"PUT /bucket/key", "x-amz-write-offset-bytes: 1", "", "NotImplemented"},
		{"PUT /bucket/key", "x-amz-checksum-sha512: AAAA", "", "NotImplemented"},
		{"PUT /bucket/key", "x-amz-copy-source-if-match: a", "", "InvalidRequest"},
		{"PUT /bucket/key", "x-amz-content-sha256: STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD", "", "NotImplemented"},
		{"PUT /bucket/key?uploadId=u&partNumber=1", "If-None-Match: *", "", "NotImplemented"},
		{"DELETE /bucket/key", "If-None-Match: *", "", "NotImplemented"},
		{"DELETE /bucket/key", "x-amz-if-match-size: 1", "", "NotImplemented"},
		{"POST /bucket?delete", "If-Match: a", "", "NotImplemented"},
		{"PUT /bucket?lifecycle", "", formatRule("<Filter><Tag/></Filter><Expiration><Days>1</Days></Expiration>"), "NotImplemented"},
		{"PUT /bucket?lifecycle", "", formatRule("<Filter/><Expiration><Days>0</Days></Expiration>"), "InvalidArgument"},
		{"PUT /bucket?lifecycle", "", formatRule("<Filter>logs/</Filter>" + expiration), "MalformedXML"},
		{"PUT /bucket?lifecycle", "", formatRule("<Filter><Prefix><Value>logs/</Value></Prefix></Filter>" + expiration), "MalformedXML"},
		{"PUT /bucket?lifecycle", "", formatRule("<Filter><Prefix>logs/</Prefix><Prefix/></Filter>" + expiration), "MalformedXML"},
		{"PUT /bucket?lifecycle", "", formatRule("<Filter><Prefix>logs/</Prefix></Filter><Filter><Prefix/></Filter>" + expiration), "MalformedXML"},
		{"PUT /bucket?lifecycle", "", formatRule("<Prefix>logs/</Prefix><Prefix/>" + expiration), "MalformedXML"},
		{"PUT /bucket?lifecycle", "", formatRule(expiration + "</Rule><Prefix>logs/</Prefix><Rule><Status>Disabled</Status>" + expiration), "MalformedXML"},
		{"POST /bucket?delete", "", "<Delete><Object><Key>a</Key><ETag>1</ETag><Key>b</Key></Object></Delete>", "MalformedXML"},
		{"POST /bucket?delete", "", "<Delete><Object><Key>a</Key><ETag>1</ETag><ETag>*</ETag></Object></Delete>", "MalformedXML"},
		{"POST /bucket?delete", "", "<Delete><Object><Key>a<b/></Key></Object></Delete>", "MalformedXML"},
		{"PUT /bucket/key", "If-Match:", "", "InvalidArgument"},
		{"PUT /bucket/%FF", "", "", "InvalidArgument"},
		{"PUT /bucket/key", "Idempotency-Key: " + strings.Repeat("a", 257), "", "InvalidArgument"},
		{"PUT /bucket/key?uploadId=u&partNumber=10001", "", "", "InvalidArgument"},
		{"PUT /bucket/key?uploadId=u&partNumber=1", "x-amz-copy-source: a/b|x-amz-copy-source-range: bytes=2-1", "", "InvalidArgument"},
		{"PUT /bucket/key", "x-amz-copy-source: a/b|x-amz-copy-source-if-unmodified-since: yesterday", "", "InvalidArgument"},
		{"GET /bucket?max-keys=-1", "", "", "InvalidArgument"},
		{"PUT /bucket/key?uploadId=&partNumber=1", "", "", "NoSuchUpload"},
		{"PUT /bucket/key", "x-amz-copy-source: bucket/key", "", "InvalidRequest"},
		{"PUT /bucket/" + strings.Repeat("k", 1025), "", "", "KeyTooLongError"},
		{"PUT /bucket/key", "x-amz-meta-a: " + strings.Repeat("v", 2048), "", "MetadataTooLarge"},
		{"PUT /bucket/key", "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER|x-amz-decoded-content-length: 5368709121", "", "EntityTooLarge"},
		{"PUT /Bucket", "", "", "InvalidBucketName"},
		{"PUT /192.0.2.1", "", "", "InvalidBucketName"},
		{"POST /bucket?delete", "", "<Delete>" + strings.Repeat("<Object><Key>a</Key></Object>", 1001) + "</Delete>", "MalformedXML"},
		{"POST /bucket?delete", "", "<Delete>" + strings.Repeat("<a>", 100), "MalformedXML"},
		{"POST /bucket?delete", "", strings.Repeat(" ", maxDocumentBytes+1), "MaxMessageLengthExceeded"},
		{"POST /bucket/key?uploadId=u", "", "<CompleteMultipartUpload/>", "InvalidRequest"},
		{"POST /bucket/key?uploadId=u", "", "<CompleteMultipartUpload>" + part + part + "</CompleteMultipartUpload>", "InvalidPartOrder"},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		headers := strings.FieldsFunc(test.headers, func(character rune) bool { return character == '|' })
		require.Equal(t, test.code, f.sendSigned(method, target, test.body, headers...).code, "%.100s %.100s", test.request, test.headers)
		require.Zero(t, f.store.getLastWrite())
	}
}

func TestRequestIDPrefersIdempotencyKey(t *testing.T) {
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/key", "", "amz-sdk-invocation-id: sdk")
	require.Equal(t, "sdk", f.store.getLastWrite().IdempotencyKey)
	f.sendSigned("DELETE", "/bucket/key", "", "amz-sdk-invocation-id: sdk", "Idempotency-Key: explicit")
	require.Equal(t, "explicit", f.store.getLastWrite().IdempotencyKey)
}

func TestFormat1UploadIDCarriesInitialCondition(t *testing.T) {
	f := startFixture(t)
	const uploadID = "upload.Cio" // "\n*" in base64: If-None-Match: *.
	const parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber></Part></CompleteMultipartUpload>"
	f.sendSigned("POST", "/bucket/key?uploadId="+uploadID, parts).requireStatus(t, 200, "")
	require.Equal(t, object.Conditions{IfNoneMatch: "*"}, f.store.getLastWrite().Conditions)
	f.sendSigned("POST", "/bucket/key?uploadId="+uploadID, parts, "If-Match: a").requireStatus(t, 400, "InvalidRequest")
}

func TestUnknownOutcomeIsSlowDown(t *testing.T) {
	f := startFixture(t)
	for _, cause := range []error{object.ErrUnavailable, errors.New("unclassified")} {
		f.store.setIntercept(func(string, object.Name) error { return cause })
		for _, result := range []reply{
			f.sendSigned("PUT", "/bucket/key", "body", "If-None-Match: *"),
			f.sendSigned("GET", "/bucket/key", ""),
			f.sendSigned("POST", "/bucket?delete", "<Delete><Object><Key>a</Key></Object></Delete>"),
		} {
			result.requireStatus(t, 503, "SlowDown")
			require.Equal(t, []string{"1", "1000"}, []string{result.header.Get("Retry-After"), result.header.Get("x-amz-retry-after")})
		}
	}
	f.store.setIntercept(func(string, object.Name) error { return fmt.Errorf("wrapped: %w", object.ErrPreconditionFailed) })
	require.Contains(t, f.sendSigned("PUT", "/bucket/key", "", "If-Match: a").body, "<Condition>If-Match</Condition>")
}

func TestConditionalAndRangedReads(t *testing.T) {
	f := startFixture(t)
	const content = "0123456789"
	tag := f.sendSigned("PUT", "/bucket/key", content).header.Get("ETag")
	formatDate := func(offset int64) string { return time.Unix(1e9+offset, 0).UTC().Format(http.TimeFormat) }
	for _, test := range []struct {
		headers string
		status  int
		body    string
	}{
		{"Range: bytes=0-8", 206, content[:9]},
		{"Range: bytes=1-", 206, content[1:]},
		{"Range: bytes=-2", 206, "89"},
		{"Range: bytes=0-99999999999999999999", 206, content},
		{"Range: bytes=-15", 206, content},
		{"Range: bytes=10-", 416, ""},
		{"Range: bytes=-0", 416, ""},
		{"Range: bytes=1-0", 200, content},
		{"Range: 0-1", 200, content},
		{"Range: bytes=0-1,3-4", 200, content},
		{"Range: bytes=0-1|If-Range: " + tag, 206, "01"},
		{`Range: bytes=0-1|If-Range: "other"`, 200, content},
		{"If-Match: other|Range: bytes=99-", 412, ""},
		{"If-Match: other|If-Match: " + tag + "|If-Unmodified-Since: " + formatDate(-1), 200, content},
		{"If-Unmodified-Since: " + formatDate(-1), 412, ""},
		{"If-Unmodified-Since: " + formatDate(0), 200, content},
		{"If-None-Match: " + tag, 304, ""},
		{"If-None-Match: other|If-Modified-Since: " + formatDate(0), 200, content},
		{"If-Modified-Since: " + formatDate(0), 304, ""},
		{"If-Modified-Since: " + formatDate(1e10), 200, content},
	} {
		result := f.sendSigned("GET", "/bucket/key", "", strings.Split(test.headers, "|")...)
		head := f.sendSigned("HEAD", "/bucket/key", "", strings.Split(test.headers, "|")...)
		require.Equal(t, []int{test.status, test.status}, []int{result.status, head.status}, test.headers)
		if test.status < 400 {
			require.Equal(t, []string{test.body, tag}, []string{result.body, result.header.Get("ETag")}, test.headers)
		}
		if test.status != 304 {
			require.NotEmpty(t, head.header.Get("Content-Length"), test.headers)
		}
	}
	require.Equal(t, "bytes 8-9/10", f.sendSigned("GET", "/bucket/key", "", "Range: bytes=-2").header.Get("Content-Range"))
}

func TestReadRestartsAfterSupersededVersion(t *testing.T) {
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/key", "content")
	var openCount atomic.Int32
	f.store.setIntercept(func(operation string, _ object.Name) error {
		if operation == "open" && openCount.Add(1) < 3 {
			return object.ErrSuperseded
		}
		return nil
	})
	result := f.sendSigned("GET", "/bucket/key", "")
	require.Equal(t, "content", result.body)
	require.Len(t, result.header.Values("ETag"), 1)
}

func TestStatistics(t *testing.T) {
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/key", "12345")
	f.sendSigned("GET", "/bucket/key", "")
	f.sendSigned("GET", "/bucket/absent", "")
	statistics := f.server.GetStatistics()
	require.Equal(t, []uint64{5, 5}, []uint64{statistics.ReceivedBytes, statistics.SentBytes})
	require.EqualValues(t, 1, statistics.OpenConnections)
	require.Len(t, statistics.Operations, 2)
	require.Equal(t, "GetObject", statistics.Operations[1].Name)
	require.Equal(t, map[int]uint64{200: 1, 404: 1}, statistics.Operations[1].StatusCounts)
	require.Len(t, statistics.Operations[1].LatencyCounts, len(statistics.LatencyBounds)+1)
}

func TestInvocationIDOfTheCppSDKIsNoRequestID(t *testing.T) {
	const userAgent = "User-Agent: aws-sdk-cpp/1.11.833 ua/2.1 api/S3"
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/key", "", userAgent, "amz-sdk-invocation-id: sdk", "Idempotency-Key: explicit").requireStatus(t, 200, "")
	require.Equal(t, "explicit", f.store.getLastWrite().IdempotencyKey)
	f.sendSigned("PUT", "/bucket/key", "", userAgent, "amz-sdk-invocation-id: sdk").requireStatus(t, 200, "")
	require.Empty(t, f.store.getLastWrite().IdempotencyKey)
}
