package s3

import (
	"encoding/base64"
	"net"
	"strings"
	"testing"

	"tenure/internal/gateway/http1"

	"github.com/stretchr/testify/require"
)

func formatBasicHeader(user, password string) string {
	return "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+password))
}

var rootBasicHeader = formatBasicHeader(rootCredentials.AccessKeyID, rootCredentials.SecretAccessKey)

// sendPlain sends a request that has only the given headers.
func (f *fixture) sendPlain(method, target, body string, headers ...string) reply {
	request := f.buildRequest(method, target, body, headers...)
	if !strings.Contains(strings.Join(headers, ""), "x-amz-content-sha256") {
		request.Header.Del("x-amz-content-sha256")
	}
	return f.sendRequest(request)
}

// addressedConnection has only addresses.
type addressedConnection struct {
	noDeadlines
	remoteIP string
}

func (addressedConnection) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP("192.0.2.1")} }

func (c addressedConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.remoteIP)} }

func TestBasicAuthenticationNeedsAConfidentialConnection(t *testing.T) {
	for _, test := range []struct {
		remoteIP, header         string
		usesTLS, proxy, expected bool
	}{
		{remoteIP: "127.0.0.1", expected: true},
		{remoteIP: "::1", expected: true},
		{remoteIP: "192.0.2.1", expected: true},
		{remoteIP: "192.0.2.2"},
		{remoteIP: "192.0.2.2", header: "X-Forwarded-Proto: https"},
		{remoteIP: "192.0.2.2", usesTLS: true, expected: true},
		{remoteIP: "192.0.2.2", proxy: true, expected: true},
		{remoteIP: "192.0.2.2", proxy: true, header: "X-Forwarded-Proto: http"},
		{remoteIP: "127.0.0.1", header: "X-Forwarded-For: 192.0.2.2"},
		{remoteIP: "127.0.0.1", header: "Forwarded: for=192.0.2.2"},
		{remoteIP: "127.0.0.1", header: "X-Forwarded-For: 192.0.2.2", proxy: true, expected: true},
	} {
		options := getTestOptions()
		options.ProxyTerminatesTLS = test.proxy
		server := newServerWithoutLoops(newMemoryStore(), options)
		prepareRequest := func(credentials string) error {
			connection := addressedConnection{remoteIP: test.remoteIP}
			r := server.acquireRequest(connection, new(http1.DescribePeer(connection, test.usesTLS)))
			r.method, r.target = []byte("GET"), []byte("/bucket/key")
			require.NoError(t, r.parseHeaderBlock([]byte(credentials+"\n"+test.header)))
			return r.prepareRequest()
		}
		if test.expected {
			require.NoError(t, prepareRequest(rootBasicHeader), "%+v", test)
			require.Same(t, errChallenge, prepareRequest(""), "%+v", test)
		} else {
			require.Same(t, errBasicInClear, prepareRequest(rootBasicHeader), "%+v", test)
			require.Same(t, errAnonymous, prepareRequest(""), "%+v", test)
		}
	}
}

func TestInvalidBasicCredentials(t *testing.T) {
	f := startFixture(t)
	for _, header := range []string{formatBasicHeader("ROOT", "other"), formatBasicHeader("ROOT", ""), formatBasicHeader("", ""), "Authorization: basic !", "Authorization: Basic Uk9PVA=="} {
		result := f.sendPlain("GET", "/bucket/public/key", "", header).requireStatus(t, 401, "AccessDenied")
		require.Equal(t, `Basic realm="Tenure"`, result.header.Get("WWW-Authenticate"))
	}
	f.sendPlain("PUT", "/bucket/key", "", rootBasicHeader, "Origin: https://example.com").requireStatus(t, 403, "AccessDenied")
	f.sendPlain("PUT", "/bucket/key", "", rootBasicHeader, "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "x-amz-decoded-content-length: 0").
		requireStatus(t, 400, "InvalidRequest")
	require.Zero(t, f.store.getLastWrite())
	f.sendPlain("PUT", "/bucket/key", "body", rootBasicHeader, "x-amz-content-sha256: "+hashPayload("other")).requireStatus(t, 400, "XAmzContentSHA256Mismatch")
}

func TestAnonymousRequestsOnlyDownload(t *testing.T) {
	f := startFixture(t)
	f.sendPlain("PUT", "/bucket/public/key", "content", rootBasicHeader).requireStatus(t, 200, "")
	result := f.sendPlain("GET", "/bucket/public/key", "")
	require.Equal(t, []string{"content", "sandbox"}, []string{result.body, result.header.Get("Content-Security-Policy")})
	f.sendPlain("GET", "/bucket/public/key?response-content-type=text/html", "").requireStatus(t, 400, "InvalidRequest")
	for _, operation := range f.server.operations[1:] {
		target := [...]string{scopeService: "/", scopeBucket: "/bucket", scopeObject: "/bucket/public/key"}[operation.scope] + "?" + operation.selector
		var headers []string
		expectedStatus := 401
		if operation.fields.contains(fieldCopySource) {
			headers, expectedStatus = []string{"x-amz-copy-source: bucket/public/key"}, 403
		} else if operation.name == "GetObject" || operation.name == "HeadObject" {
			expectedStatus = 200
		}
		require.Equal(t, expectedStatus, f.sendPlain(operation.method, target, "", headers...).status, operation.name)
	}
}
