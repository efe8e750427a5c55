package s3

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func formatLogLine(t *testing.T, target, headers string) string {
	r := newFuzzRequest("PUT", target, "")
	require.NoError(t, r.parseHeaderBlock([]byte(headers)))
	require.NoError(t, r.route())
	entry := describeRequest(r, nil, 0)
	return string(entry.AppendLine(nil))
}

func TestAccessLogOmitsTheCredentialsOfAMistakenURL(t *testing.T) {
	const secret = "5ec4e7"
	for _, address := range []string{
		"https://host/bucket/key?X-Amz-Date=1&X-Amz-Signature=" + secret, "bucket/key?AWSAccessKeyId=a&Signature=" + secret, "https://id:" + secret + "@host/bucket/key",
	} {
		escaped := url.QueryEscape(address)
		for _, source := range []string{address, escaped, strings.ToLower(escaped), url.QueryEscape(escaped), strings.ReplaceAll(escaped, "%2F", "/")} {
			line := formatLogLine(t, "/bucket/copy", "x-amz-copy-source: "+source)
			require.NotContains(t, line, secret)
			require.Regexp(t, `"copy_source":"[^"]*key(\?REDACTED)?"`, line)
		}
		require.NotContains(t, formatLogLine(t, "/bucket/"+escaped, ""), secret)
	}
	for _, key := range []string{"npm/https%3A%2F%2Fhost%3A80%2F%40babel%2Fcore", "https://host/react@18", "https://user@host", "why?/signature%20file"} {
		require.Contains(t, formatLogLine(t, "/bucket/"+url.QueryEscape(key), ""), `"key":"`+key+`"`)
	}
	line := formatLogLine(t, "/bucket/a%3Fb@c", "x-amz-copy-source: bucket/d%3Fe%40f")
	require.Contains(t, line, `"key":"a?b@c","copy_source":"bucket/d%3Fe%40f"`)
}

func TestPublicPrefixGivesAKeyWithoutAGrantNoMoreThanAnAnonymousReader(t *testing.T) {
	f := startFixture(t)
	f.sendSigned("PUT", "/bucket/public/key", "content").requireStatus(t, 200, "")
	require.Empty(t, f.sendSigned("GET", "/bucket/public/key?response-content-type=text/html", "").requireStatus(t, 200, "").header.Get("Content-Security-Policy"))
	f.credentials = f.createKey(&clustermap.AccessKey{ID: "outsider"})
	for _, parameter := range readParameters {
		if strings.HasPrefix(parameter, "response-") {
			f.sendSigned("GET", "/bucket/public/key?"+parameter+"=text/html", "").requireStatus(t, 400, "InvalidRequest")
		}
	}
	require.Equal(t, "sandbox", f.sendSigned("GET", "/bucket/public/key", "").requireStatus(t, 200, "").header.Get("Content-Security-Policy"))
}

func TestSecretIsRefusedIfAnyProxyReportsPlainHTTP(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.ProxyTerminatesTLS = true })
	for headers, expectedStatus := range map[string]int{
		"X-Forwarded-Proto: http|X-Forwarded-Proto: http": 403, "X-Forwarded-Proto: http, https": 403, "X-Forwarded-Proto: https ,HTTP": 403,
		"Forwarded: for=192.0.2.2;proto=http": 403, `Forwarded: proto=https, Proto="http";for=192.0.2.2`: 403,
		"X-Forwarded-Proto: https, https": 200, "Forwarded: for=192.0.2.2;proto=https;host=http": 200,
	} {
		for _, credentials := range []string{rootBasicHeader, "Authorization: Bearer ROOT:root-secret"} {
			require.Equal(t, expectedStatus, f.sendPlain("GET", "/", "", append(strings.Split(headers, "|"), credentials)...).status, headers)
		}
	}
}
