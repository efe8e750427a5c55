package s3

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
)

func TestSignatureCoversTheRequest(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]struct {
		edit   func(*http.Request)
		status int
		code   string
	}{
		"unchanged":         {func(*http.Request) {}, 200, ""},
		"path":              {func(r *http.Request) { r.URL.Path += "2" }, 403, "SignatureDoesNotMatch"},
		"query":             {func(r *http.Request) { r.URL.RawQuery = "x-id=1" }, 403, "SignatureDoesNotMatch"},
		"method":            {func(r *http.Request) { r.Method = http.MethodDelete }, 403, "SignatureDoesNotMatch"},
		"host":              {func(r *http.Request) { r.Host = "other.s3.test" }, 403, "SignatureDoesNotMatch"},
		"removed condition": {func(r *http.Request) { r.Header.Del("If-None-Match") }, 403, "SignatureDoesNotMatch"},
		"added amz header":  {func(r *http.Request) { r.Header.Set("x-amz-copy-source", "bucket/other") }, 403, "AccessDenied"},
		"anonymous":         {func(r *http.Request) { r.Header.Del("Authorization") }, 403, "AccessDenied"},
		"version 2":         {func(r *http.Request) { r.Header.Set("Authorization", "AWS ROOT:abc") }, 400, "InvalidRequest"},
		"empty credential":  {func(r *http.Request) { r.Header.Set("Authorization", sigv4.Algorithm) }, 400, "AuthorizationHeaderMalformed"},
	} {
		t.Run(name, func(t *testing.T) {
			request := f.signRequest(f.buildRequest("PUT", "/bucket/key", "body", "If-None-Match: *", "x-amz-meta-a: b   c"), time.Now())
			test.edit(request)
			f.sendRequest(request).requireStatus(t, test.status, test.code)
		})
	}
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		f.sendRequest(f.signRequest(f.buildRequest("GET", "/", ""), time.Now().Add(skew))).requireStatus(t, 403, "RequestTimeTooSkewed")
	}
	f.credentials.SecretAccessKey = "incorrect"
	f.sendSigned("GET", "/", "").requireStatus(t, 403, "SignatureDoesNotMatch")
	f.credentials.AccessKeyID = "UNKNOWN"
	f.sendSigned("GET", "/", "").requireStatus(t, 403, "InvalidAccessKeyId")
}

func TestEmptyRootSecretDisablesTheRootKey(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.RootSecretKey = "" })
	f.credentials.SecretAccessKey = ""
	f.sendSigned("GET", "/", "").requireStatus(t, 403, "InvalidAccessKeyId")
}

func TestPresignedURL(t *testing.T) {
	f := startFixture(t)
	presignRequest := func(method, target, body string, signedAt time.Time, headers ...string) *http.Request {
		request := f.buildRequest(method, target, body, headers...)
		request.Header.Del("x-amz-content-sha256")
		signed, header, err := newSigner().PresignHTTP(t.Context(), f.credentials, request, sigv4.UnsignedPayload, "s3", testRegion, signedAt)
		require.NoError(t, err)
		request.URL, err = url.Parse(signed)
		require.NoError(t, err)
		request.Header = header
		return request
	}
	hourAgo := time.Now().Add(-time.Hour)
	const query = "?X-Amz-Expires=7200&x-amz-meta-color=blue&x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32"
	f.sendRequest(presignRequest("PUT", "/bucket/key"+query, "body", hourAgo, "If-None-Match: *")).requireStatus(t, 200, "")
	require.Equal(t, "*", f.store.getLastWrite().Conditions.IfNoneMatch)

	read := f.sendRequest(presignRequest("GET", "/bucket/key?X-Amz-Expires=7200&response-content-type=a%2Fb", "", hourAgo))
	require.Equal(t, []string{"body", "blue", "a/b"}, []string{read.body, read.header.Get("x-amz-meta-color"), read.header.Get("Content-Type")})

	f.sendRequest(presignRequest("GET", "/bucket/key?X-Amz-Expires=60", "", hourAgo)).requireStatus(t, 403, "AccessDenied")
	f.sendRequest(presignRequest("GET", "/bucket/key?X-Amz-Expires=604801", "", hourAgo)).requireStatus(t, 400, "AuthorizationQueryParametersError")
	f.sendRequest(presignRequest("PUT", "/bucket/key?X-Amz-Expires=7200&x-amz-acl=public-read", "", hourAgo)).requireStatus(t, 501, "NotImplemented")
	require.Contains(t, f.sendRequest(f.buildRequest("GET", "/bucket/key?AWSAccessKeyId=ROOT&Signature=a", "")).body, "s3v4")
}

func (f *fixture) selectAccessKey(key *clustermap.AccessKey) {
	f.store.runLocked(func() { f.store.accessKeys[key.ID] = key })
	f.credentials = aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: sigv4.DeriveSecret(getTestOptions().ClusterSecret, key.ID, key.Salt)}
}

func TestRecreatedKeyRejectsItsOldSecret(t *testing.T) {
	f := startFixture(t)
	f.selectAccessKey(&clustermap.AccessKey{ID: "RUNNER", Salt: []byte("first")})
	f.sendSigned("GET", "/", "").requireStatus(t, 200, "")
	previous := f.credentials
	f.selectAccessKey(&clustermap.AccessKey{ID: "RUNNER", Salt: []byte("second")})
	f.sendSigned("GET", "/", "").requireStatus(t, 200, "")
	f.credentials = previous
	f.sendSigned("GET", "/", "").requireStatus(t, 403, "SignatureDoesNotMatch")
}

func TestGrants(t *testing.T) {
	f := startFixture(t)
	f.selectAccessKey(&clustermap.AccessKey{ID: "RUNNER", Grants: []clustermap.Grant{
		{Bucket: "bucket", Prefix: "read/"}, {Bucket: "bucket", Prefix: "write/", Writable: true},
	}})
	for _, test := range []struct {
		request string
		headers []string
		status  int
	}{
		{"PUT /bucket/write/a", nil, 200},
		{"GET /bucket/write/a", nil, 200},
		{"GET /bucket/read/a", nil, 404},
		{"GET /bucket/private", nil, 403},
		{"HEAD /bucket/private", nil, 403},
		{"GET /other/read/a", nil, 403},
		{"PUT /bucket/read/a", nil, 403},
		{"DELETE /bucket/read/a", nil, 403},
		{"POST /bucket/read/a?uploads", nil, 403},
		{"PUT /bucket/read/a?uploadId=u&partNumber=1", nil, 403},
		{"PUT /bucket/write/b", []string{"x-amz-copy-source: /bucket/read/a"}, 200},
		{"PUT /bucket/write/b", []string{"x-amz-copy-source: /bucket/private"}, 403},
		{"PUT /bucket/write/b?uploadId=u&partNumber=1", []string{"x-amz-copy-source: other/read/a"}, 403},
		{"GET /bucket?list-type=2&prefix=read%2Fa", nil, 200},
		{"GET /bucket?list-type=2&prefix=read", nil, 403},
		{"GET /bucket", nil, 403},
		{"GET /bucket?versions", nil, 403},
		{"GET /bucket?uploads", nil, 403},
		{"HEAD /bucket", nil, 200},
		{"HEAD /other", nil, 403},
		{"PUT /bucket", nil, 409},
		{"PUT /other", nil, 403},
		{"DELETE /bucket", nil, 403},
		{"PUT /bucket?lifecycle", nil, 403},
		{"DELETE /bucket?lifecycle", nil, 403},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		require.Equal(t, test.status, f.sendSigned(method, target, "", test.headers...).status, test.request)
	}
	buckets := f.sendSigned("GET", "/", "").body
	require.Contains(t, buckets, "<Name>bucket</Name>")
	require.NotContains(t, buckets, "other")

	deleted := f.sendSigned("POST", "/bucket?delete", "<Delete><Object><Key>write/a</Key></Object><Object><Key>read/a</Key></Object></Delete>")
	require.Contains(t, deleted.body, "<Deleted><Key>write/a</Key></Deleted><Error><Key>read/a</Key><Code>AccessDenied</Code>")
	authorization := clustermap.Authorization{MapVersion: 1, SecretID: f.store.accessKeys["RUNNER"].GetSecret().GetID("RUNNER")}
	write := f.store.getLastWrite()
	require.NotNil(t, write.Client)
	write.Client = nil // It belongs to a request that the server may be recycling.
	require.Equal(t, object.Write{Caller: object.Caller{AccessKeyID: "RUNNER", ArrivedAt: initialClusterTime, Authorization: authorization}, Name: object.Name{Bucket: "bucket", Key: "write/a"}}, write)
}
