package s3_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/node/config"
)

// sendPlain sends an unsigned request for a path in the bucket. credentials is "ID:secret", or empty.
func (f *fixture) sendPlain(credentials, method, path, body string, headers ...string) (status int, header http.Header, content string) {
	f.t.Helper()
	request := &http.Request{Header: http.Header{}}
	if id, secret, found := strings.Cut(credentials, ":"); found {
		request.SetBasicAuth(id, secret)
		headers = append(headers, "Authorization: "+request.Header.Get("Authorization"))
	}
	return sendHTTP(f.t, method, "http://"+f.GetEndpoints()[0]+"/"+*f.bucket+path, body, headers...)
}

func (f *fixture) getPlainStatus(credentials, method, path string, headers ...string) int {
	f.t.Helper()
	status, _, _ := f.sendPlain(credentials, method, path, "", headers...)
	return status
}

func (f *fixture) waitForPlainStatus(expected int, credentials, method, path string) {
	f.t.Helper()
	f.waitForCode(fmt.Sprint(expected), func() string { return fmt.Sprint(f.getPlainStatus(credentials, method, path)) })
}

func TestPlainHTTPClients(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"Basic authentication": testBasicAuthentication, "public prefix": testPublicPrefix, "rotation": testSecretRotation, "expiry": testKeyExpiry,
		"writer": testWriterHeader,
	})
}

func testBasicAuthentication(t *testing.T, f *fixture) {
	f.requirePut("main/a", []byte("content"))
	mustSucceed(f.RunCommand("rule", "set", *f.bucket+"/branch/", "create-only"))(t)
	_, secret := f.createAccessKey("--read", *f.bucket+"/main/", "--write", *f.bucket+"/branch/")
	credentials := *f.bucket + ":" + secret
	status, header, _ := f.sendPlain("", "GET", "/main/a", "")
	require.Equal(t, 401, status)
	require.Equal(t, `Basic realm="Tenure"`, header.Get("WWW-Authenticate"))
	_, _, content := f.sendPlain(credentials, "GET", "/main/a", "")
	require.Equal(t, "content", content)
	require.Equal(t, map[string]int{"200": 1, "412": 7}, runConcurrently(8, func(int) string {
		status, _, _ := f.sendPlain(credentials, "PUT", "/branch/a", "artifact", "If-None-Match: *")
		return fmt.Sprint(status)
	}))
	f.requireContent("branch/a", []byte("artifact"))
	require.Equal(t, 404, f.getPlainStatus(credentials, "HEAD", "/branch/absent"))
	require.Equal(t, 401, f.getPlainStatus(credentials+"x", "GET", "/main/a"))
	for _, request := range []string{"PUT /branch/a", "DELETE /branch/a", "PUT /main/b", "GET /other", "GET /"} {
		method, path, _ := strings.Cut(request, " ")
		require.Equal(t, 403, f.getPlainStatus(credentials, method, path), request)
	}
	status, _, content = f.sendPlain(credentials, "GET", "/main/a", "", "X-Forwarded-For: 192.0.2.1")
	require.Equal(t, 403, status)
	require.Contains(t, content, "s3.proxy_terminates_tls")
}

func testPublicPrefix(t *testing.T, f *fixture) {
	f.requirePut("public/a", []byte("content"))
	f.requirePut("private", []byte("content"))
	require.Equal(t, 401, f.getPlainStatus("", "GET", "/public/a"))
	mustSucceed(f.RunCommand("public", "set", *f.bucket+"/public/"))(t)
	_, _, content := f.sendPlain("", "GET", "/public/a", "")
	require.Equal(t, "content", content)
	for request, expected := range map[string]int{
		"HEAD /public/a": 200, "GET /public/absent": 404, "GET /public/../private": 404, "GET /private": 401, "GET /absent": 401, "GET -absent/public/a": 401,
		"GET /?prefix=public/": 401, "GET /?list-type=2&prefix=public/": 401, "PUT /public/b": 401, "DELETE /public/a": 401,
	} {
		method, path, _ := strings.Cut(request, " ")
		require.Equal(t, expected, f.getPlainStatus("", method, path), request)
	}
	runner, _ := f.createAccessKey("--write", *f.bucket+"/branch/")
	runner.requireContent("public/a", []byte("content"))
	mustSucceed(runner.copyObject("public/a", "branch/a", nil))(t)
	require.Equal(t, "AccessDenied", getCode(runner.reader.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: new("public/")})))
	require.Len(t, mustSucceed(f.reader.GetObjectAcl(t.Context(), &s3.GetObjectAclInput{Bucket: f.bucket, Key: new("public/a")}))(t).Grants, 2)

	mustSucceed(f.RunCommand("public", "delete", *f.bucket+"/public/"))(t)
	f.waitForPlainStatus(401, "", "GET", "/public/a")
}

func testWriterHeader(t *testing.T, f *fixture) {
	mustSucceed(f.RunCommand("public", "set", *f.bucket+"/public/"))(t)
	runner, secret := f.createAccessKey("--write", *f.bucket)
	runner.requirePut("public/a", nil)
	response := awsmiddleware.GetRawResponse(f.headObject("public/a").ResultMetadata).(*smithyhttp.Response)
	require.Equal(t, *f.bucket, response.Header.Get("x-tenure-writer"))
	f.requirePut("public/a", nil)
	for credentials, expected := range map[string]string{*f.bucket + ":" + secret: f.Config.S3.AccessKey, "": ""} {
		status, header, _ := f.sendPlain(credentials, "HEAD", "/public/a", "")
		require.Equal(t, 200, status)
		require.Equal(t, expected, header.Get("x-tenure-writer"))
	}
}

func testSecretRotation(t *testing.T, f *fixture) {
	f.requirePut("key", nil)
	runner, oldSecret := f.createAccessKey("--read", *f.bucket)
	runner.requireContent("key", nil)
	var rotated map[string]any
	require.NoError(t, json.Unmarshal([]byte(mustSucceed(f.RunCommand("key", "rotate", *f.bucket, "--overlap", "5s", "--json"))(t)), &rotated))
	newSecret := rotated["secret_key"].(string)
	// The new secret works at once, in both forms, and so does the old one.
	rotatedClient := sdktest.NewClient(f.Cluster, 1, func(options *s3.Options) { options.Credentials = sdktest.ProvideCredentials(*f.bucket, newSecret) })
	mustSucceed(rotatedClient.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: new("key")}))(t)
	runner.requireContent("key", nil)
	for _, secret := range []string{newSecret, oldSecret} {
		require.Equal(t, 200, f.getPlainStatus(*f.bucket+":"+secret, "GET", "/key"))
	}
	f.waitForPlainStatus(401, *f.bucket+":"+oldSecret, "GET", "/key")
	require.Equal(t, "SignatureDoesNotMatch", getCode(runner.readObject("key")))
	require.Equal(t, 200, f.getPlainStatus(*f.bucket+":"+newSecret, "GET", "/key"))
}

func testKeyExpiry(t *testing.T, f *fixture) {
	f.requirePut("key", nil)
	runner, secret := f.createAccessKey("--read", *f.bucket, "--expires", "5s")
	runner.requireContent("key", nil)
	f.waitForPlainStatus(403, *f.bucket+":"+secret, "GET", "/key")
	_, err := runner.readObject("key")
	require.ErrorContains(t, err, "The access key expired at")
}

func TestBasicAuthenticationBehindAProxy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, func(settings *config.Config) { settings.S3.ProxyTerminatesTLS = true }))
	credentials := f.Config.S3.AccessKey + ":" + f.Config.S3.SecretKey
	require.Equal(t, 200, f.getPlainStatus(credentials, "PUT", "/key", "X-Forwarded-For: 192.0.2.1", "X-Forwarded-Proto: https"))
	require.Equal(t, 403, f.getPlainStatus(credentials, "PUT", "/key", "X-Forwarded-For: 192.0.2.1", "X-Forwarded-Proto: http"))
}
