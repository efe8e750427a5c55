package s3client_test

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/sigv4"
	"tenure/internal/tools/s3client"
	"tenure/internal/tools/s3client/s3mock"
)

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func getOptions(endpoints ...string) s3client.Options {
	options := s3client.GetDefaultOptions()
	options.Endpoints, options.Bucket, options.AccessKey, options.SecretKey = endpoints, "bucket", "access", "secret"
	return options
}

func newClient(t *testing.T, options s3client.Options) *s3client.Client {
	client, err := s3client.New(options)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestSignatureMatchesAWSSigner(t *testing.T) {
	endpoint := startServer(t, func(_ http.ResponseWriter, received *http.Request) {
		body, _ := io.ReadAll(received.Body)
		digest := sha256.Sum256(body)
		signingTime, err := time.Parse(sigv4.TimeFormat, received.Header.Get("X-Amz-Date"))
		assert.NoError(t, err)
		expected, err := http.NewRequest(received.Method, "http://"+received.Host+received.RequestURI, nil)
		assert.NoError(t, err)
		expected.Header = received.Header.Clone()
		expected.Header.Del("Content-Length")
		signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
		credentials := aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}
		assert.NoError(t, signer.SignHTTP(received.Context(), credentials, expected, hex.EncodeToString(digest[:]), "s3", "us-east-1", signingTime))
		expectedAuthorization, authorization := expected.Header.Get("Authorization"), received.Header.Get("Authorization")
		assert.Equal(t, expectedAuthorization[len(expectedAuthorization)-64:], authorization[len(authorization)-64:], received.RequestURI)
	})
	client := newClient(t, getOptions(endpoint))
	for _, request := range []*s3client.Request{
		{Method: http.MethodPut, Key: "a b/../c+d", IfAbsent: true, Body: []byte("body")},
		{Method: http.MethodDelete, Key: "key", IfMatch: "0123-1"},
		{Method: http.MethodGet, Query: url.Values{"prefix": {"a b+/~"}, "list-type": {"2"}}},
	} {
		require.NoError(t, client.Do(t.Context(), request, &s3client.Response{}))
	}
}

func TestRetryKeepsRequestIDAndChangesEndpoint(t *testing.T) {
	requestIDs, hosts := make(chan string, 3), make(chan string, 3)
	handler := func(writer http.ResponseWriter, request *http.Request) {
		requestIDs <- request.Header.Get("Idempotency-Key")
		hosts <- request.Host
		switch len(hosts) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			writer.WriteHeader(http.StatusPreconditionFailed)
		}
	}
	client := newClient(t, getOptions(startServer(t, handler), startServer(t, handler), startServer(t, handler)))
	var response s3client.Response
	request := &s3client.Request{Method: http.MethodPut, Key: "key"}
	require.NoError(t, client.Do(t.Context(), request, &response))
	require.Equal(t, http.StatusPreconditionFailed, response.Status)
	require.Equal(t, 3, response.AttemptCount)
	require.NotEmpty(t, request.ID)
	require.Equal(t, []string{request.ID, request.ID, request.ID}, []string{<-requestIDs, <-requestIDs, <-requestIDs})
	require.Len(t, slices.Compact([]string{<-hosts, <-hosts, <-hosts}), 3, "consecutive attempts must use different endpoints")
}

func TestUnansweredRequestEndsAtTimeout(t *testing.T) {
	client := newClient(t, getOptions(startServer(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })))
	err := client.Do(t.Context(), &s3client.Request{Method: http.MethodGet, Key: "key", Timeout: 50 * time.Millisecond}, &s3client.Response{})
	require.ErrorIs(t, err, s3client.ErrNoAnswer)
}

func TestTLSRequiresTrustedCertificate(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	options, request := getOptions(server.URL), &s3client.Request{Method: http.MethodGet, SingleAttempt: true}
	require.ErrorIs(t, newClient(t, options).Do(t.Context(), request, &s3client.Response{}), s3client.ErrNoAnswer)
	options.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	options.TLS.RootCAs.AddCert(server.Certificate())
	require.NoError(t, newClient(t, options).Do(t.Context(), request, &s3client.Response{}))
}

func TestInvalidEndpointIsRejected(t *testing.T) {
	for _, endpoint := range []string{"", "ftp://127.0.0.1", "127.0.0.1:1/path", "http://"} {
		_, err := s3client.New(getOptions(endpoint))
		require.Error(t, err, endpoint)
	}
}

func TestListObjectsFollowsPages(t *testing.T) {
	client := s3mock.Start(t).NewClient(t)
	var expected, listed []s3client.ListEntry
	for index := range 120 {
		var response s3client.Response
		key := fmt.Sprintf("a&<b>/%03d", index)
		require.NoError(t, client.Do(t.Context(), &s3client.Request{Method: http.MethodPut, Key: key, Body: make([]byte, index)}, &response))
		expected = append(expected, s3client.ListEntry{Key: key, ETag: response.ETag, Size: int64(index)})
	}
	require.NoError(t, client.ListObjects(t.Context(), s3client.ListInput{Prefix: "a&"}, func(entry s3client.ListEntry) { listed = append(listed, entry) }))
	require.Equal(t, expected, listed)
}

func FuzzParseListPage(f *testing.F) {
	f.Add([]byte("<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken><Contents><Key>k</Key><Size>1</Size></Contents></ListBucketResult>"))
	f.Fuzz(func(t *testing.T, document []byte) {
		if page, err := s3client.ParseListPage(&s3client.Response{Status: http.StatusOK, Body: document}); err == nil {
			require.LessOrEqual(t, len(page.Entries)*len("<Contents><Size>0"), len(document))
		}
	})
}

func TestSelectEndpointAvoidsTheBusierOne(t *testing.T) {
	received, release := make(chan struct{}), make(chan struct{})
	stalled := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		close(received)
		<-release
	}))
	defer stalled.Close()
	defer close(release)
	options := s3client.GetDefaultOptions()
	options.Endpoints, options.Bucket, options.AccessKey, options.SecretKey = []string{stalled.URL, stalled.URL}, "bucket", "access", "secret"
	client, err := s3client.New(options)
	require.NoError(t, err)
	go func() { _ = client.Do(t.Context(), &s3client.Request{Method: http.MethodHead}, &s3client.Response{}) }()
	<-received
	require.Equal(t, 1, client.SelectEndpoint(0, 1))
	require.Equal(t, 1, client.SelectEndpoint(1, 0))
}
