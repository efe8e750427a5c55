package s3

import (
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
)

func (*memoryStore) FindLifetime(object.Name, bool) object.Lifetime { return object.Lifetime{} }

func (*memoryStore) MayBeLost(*object.Object) bool { return false }

func (r reply) getMessage(t *testing.T) string {
	var failure struct{ Message string }
	require.NoError(t, xml.Unmarshal([]byte(r.body), &failure))
	return failure.Message
}

func TestInputThatSelectsNoFeatureIsAccepted(t *testing.T) {
	f := startFixture(t)
	for _, header := range []string{
		"x-amz-server-side-encryption:", "x-amz-grant-read:", "x-amz-object-lock-legal-hold: OFF", "x-amz-acl: bucket-owner-read",
		"x-amz-server-side-encryption-bucket-key-enabled: false", "x-amz-expected-bucket-owner: tenure", "x-amz-storage-class: REDUCED_REDUNDANCY",
	} {
		require.Equal(t, 200, f.sendSigned("PUT", "/bucket/key", "", header).status, header)
	}
	f.sendSigned("PUT", "/bucket/key?teamId=team&slug=name", "").requireStatus(t, 200, "")
	f.sendSigned("GET", "/bucket/key?1700000000", "").requireStatus(t, 200, "")
	f.sendSigned("GET", "/bucket?list-type=2", "", "If-None-Match: \"a\"", "If-Modified-Since: Sun, 06 Nov 1994 08:49:37 GMT").requireStatus(t, 200, "")
	f.sendSigned("PUT", "/bucket", "<CreateBucketConfiguration><Tags/></CreateBucketConfiguration>").requireStatus(t, 200, "")

	// CloudFront adds its header to a request that is already signed, or has no signature.
	request := f.signRequest(f.buildRequest("GET", "/bucket/key", ""), time.Now())
	request.Header.Set("X-Amz-Cf-Id", "id")
	f.sendRequest(request).requireStatus(t, 200, "")
	f.sendPlain("GET", "/bucket/key", "", "X-Amz-Cf-Id: id").requireStatus(t, 401, "AccessDenied")
	f.sendSigned("DELETE", "/bucket/key", "", "x-amz-if-match-size:").requireStatus(t, 501, "NotImplemented")
}

func TestMistakesGetAClientErrorThatNamesTheCause(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct{ request, header, code, message string }{
		{"POST /bucket/key", "", "MethodNotAllowed", "POST"},
		{"OPTIONS /bucket/key", "", "MethodNotAllowed", "OPTIONS"},
		{"PUT /", "", "MethodNotAllowed", "PUT"},
		{"PUT /bucket/key?uploads", "", "InvalidArgument", "PutObject does not take the query parameter uploads"},
		{"GET /bucket/key?versionId=7", "", "InvalidArgument", `"7"`},
		{"GET /bucket/key", "x-amz-copy-source: a/b", "InvalidRequest", "GetObject does not take the header x-amz-copy-source"},
		{"PUT /bucket/key", "x-amz-checksum-algorithm: CRC33", "InvalidRequest", "CRC33"},
		{"PUT /bucket/key", "x-amz-content-sha256: STREAMING-OTHER", "InvalidArgument", "x-amz-content-sha256"},
		{"PUT /bucket/key", "x-amz-storage-class: COLD", "InvalidStorageClass", "COLD"},
		{"PUT /bucket?lifecycle", "", "MalformedXML", "needs an XML body"},
		{"GET /bucket?versions&version-id-marker=null", "", "InvalidArgument", "needs a key-marker"},
		{"GET /?max-buckets=0", "", "InvalidArgument", "from 1 to 10000"},
		{"GET /?max-buckets=10001", "", "InvalidArgument", "from 1 to 10000"},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		result := f.sendSigned(method, target, "", strings.FieldsFunc(test.header, func(rune) bool { return false })...)
		require.Equal(t, test.code, result.code, test)
		require.Equal(t, 4, result.status/100, test)
		require.Contains(t, result.getMessage(t), test.message)
	}
	require.Zero(t, f.store.getLastWrite())
}

func TestBucketNames(t *testing.T) {
	for _, name := range strings.Fields("abc a.b-c 1.2.3 a--b xn-a my-s3alias-b " + strings.Repeat("a", 63)) {
		require.NoError(t, ValidateBucketName(name))
	}
	for _, name := range strings.Fields("ab Abc a_b -ab ab. a..b a.-b a-.b 999.0.0.01 xn--a sthree-a amzn-s3-demo-a a-s3alias a--ol-s3 a.mrap a--x-s3 a--table-s3") {
		require.ErrorContains(t, ValidateBucketName(name), "InvalidBucketName", name)
	}
}

func TestTokens(t *testing.T) {
	f := startFixture(t)
	for _, header := range []string{"Bearer ROOT:root-secret", "bearer  ROOT:root-secret", "ROOT:root-secret"} {
		f.sendPlain("PUT", "/bucket/key", "", "Authorization: "+header).requireStatus(t, 200, "")
		f.sendPlain("PUT", "/bucket/key", "", "Authorization: "+header, "X-Forwarded-For: 192.0.2.2").requireStatus(t, 403, "AccessDenied")
	}
	for header, status := range map[string]int{
		"Bearer ROOT:other": 401, "Bearer root-secret": 401, "Bearer :": 401, "OTHER:root-secret": 401, "root-secret": 400, "Bearer": 400, "Digest a=b": 400, "": 400,
	} {
		result := f.sendPlain("GET", "/bucket/public/key", "", "Authorization: "+header)
		require.Equal(t, status, result.status, header)
		require.NotContains(t, result.body, "root-secret")
	}
}

func TestSignatureMismatchNamesAChangedHost(t *testing.T) {
	f := startFixture(t)
	request := f.signRequest(f.buildRequest("GET", "/bucket/key", ""), time.Now())
	request.Host = "upstream:9000"
	require.Contains(t, f.sendRequest(request).requireStatus(t, 403, "SignatureDoesNotMatch").getMessage(t), `arrived with the Host "upstream:9000"`)
	request.Header.Set("X-Forwarded-Host", f.address)
	require.Contains(t, f.sendRequest(request).getMessage(t), `A proxy has changed the Host header, which is signed, from "`+f.address)
}

func TestListingsRepeatTheirParameters(t *testing.T) {
	f := startFixture(t)
	require.Contains(t, f.sendSigned("GET", "/bucket?max-keys=5000", "").body, "<MaxKeys>5000</MaxKeys>")
	require.Contains(t, f.sendSigned("GET", "/bucket?list-type=2&continuation-token=", "").body, "<ContinuationToken></ContinuationToken>")
}
