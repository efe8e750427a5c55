package clients_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

// A proxy gives short copies the form that a long one has for each client: interim responses, or else status 200 whatever the outcome.
func TestClientsGetTheOutcomeOfALongCopy(t *testing.T) {
	f := startFixture(t)
	client := f.NewClient("data")
	sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: "source", Body: []byte("source")})
	sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: "fixed/key", Body: []byte("other")})
	f.runScript("tenure rule set data/fixed/ create-only")
	var copyCount atomic.Int32
	isSDK := func(request *http.Request) bool { return strings.Contains(request.UserAgent(), "aws-sdk-go/") }
	target, err := url.Parse(f.startProxy(func(response *http.Response) error {
		if response.Request.Header.Get("X-Amz-Copy-Source") != "" && isSDK(response.Request) {
			response.StatusCode = http.StatusOK
		}
		return nil
	}))
	require.NoError(t, err)
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
	}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Copy-Source") != "" {
			copyCount.Add(1)
			for count := 0; count < 80 && !isSDK(request); count++ { // As many as in an hour.
				writer.WriteHeader(http.StatusContinue)
			}
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	f.environment = append(f.environment, "AWS_ENDPOINT_URL="+server.URL)
	for name, script := range map[string]string{
		"mc":    `mc alias set tenure "$AWS_ENDPOINT_URL" "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY" --api S3v4; mc cp tenure/data/source tenure/data/$key`,
		"s5cmd": f.readSetup("s5cmd", "s5cmd cp") + "s5cmd --retry-count 0 cp s3://data/source s3://data/$key",
		"curl":  `curl --fail --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -X PUT -H 'x-amz-copy-source: data/source' "$AWS_ENDPOINT_URL/data/$key"`,
	} {
		copyCount.Store(0)
		f.runScript("key=" + name + "\n" + script)
		require.Equal(t, "source", string(sendRequest(t, client, &s3client.Request{Method: http.MethodGet, Key: name}).Body))
		output, err := f.buildCommand("key=fixed/key\n" + script).CombinedOutput()
		require.Error(t, err, "%s: %s", name, output)
		require.EqualValues(t, 2, copyCount.Load(), name)
	}
}

// pyarrow gives up after 3 s below one byte per second. Paused storage servers make each copy last longer.
func TestPyarrowWaitsForALongCopy(t *testing.T) {
	const pauseDuration = 5 * time.Second
	f := startFixture(t)
	client := f.NewClient("data")
	sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: "source", Body: make([]byte, 2<<20)})
	sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: "fixed/key", Body: []byte("other")})
	f.runScript("tenure rule set data/fixed/ create-only")
	f.copyTestData("pyarrow_copy.py")
	for key, expectedOutput := range map[string]string{"copy": "copied", "fixed/key": "refused"} {
		command := f.buildCommand("python pyarrow_copy.py data/source data/" + key)
		input, err := command.StdinPipe()
		require.NoError(t, err)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		for _, server := range f.GetProcesses(config.RoleStorage) {
			server.Pause()
		}
		require.NoError(t, input.Close())
		time.Sleep(pauseDuration)
		for _, server := range f.GetProcesses(config.RoleStorage) {
			server.Resume()
		}
		result, err := io.ReadAll(output)
		require.NoError(t, err)
		require.NoError(t, command.Wait())
		require.Contains(t, string(result), expectedOutput)
		require.NotContains(t, string(result), "too slow")
		f.WaitForHealth()
	}
	require.Len(t, sendRequest(t, client, &s3client.Request{Method: http.MethodGet, Key: "copy"}).Body, 2<<20)
}

// startLargeSourceProxy reports a size for data/source above every tool's default threshold for multipart copies. observeCopy gets each request that copies.
func (f *fixture) startLargeSourceProxy(observeCopy func(*http.Request)) (endpoint string) {
	const reportedBytes = 6 << 30
	return f.startProxy(func(response *http.Response) error {
		if request := response.Request; request.Method == http.MethodHead && request.URL.Path == "/data/source" {
			response.Header.Set("Content-Length", strconv.Itoa(reportedBytes))
		} else if request.Header.Get("X-Amz-Copy-Source") != "" {
			observeCopy(request)
		}
		return nil
	})
}

// Each part reads the source's current version, so a part without a condition could mix two versions.
func TestLargeCopiesReadOneVersionOfTheirSource(t *testing.T) {
	f := startFixture(t)
	sendRequest(t, f.NewClient("data"), &s3client.Request{Method: http.MethodPut, Key: "source", Body: []byte("source")})
	var copyCount, unconditionalPartCount atomic.Int32
	f.environment = append(f.environment, "AWS_ENDPOINT_URL="+f.startLargeSourceProxy(func(request *http.Request) {
		copyCount.Add(1)
		if request.URL.Query().Has("partNumber") && request.Header.Get("X-Amz-Copy-Source-If-Match") == "" {
			unconditionalPartCount.Add(1)
		}
	}))
	for name, script := range map[string]string{
		"rclone": f.readSetup("rclone", "rclone sync") + "rclone copyto tenure:data/source tenure:data/rclone",
		"aws":    "aws s3 cp s3://data/source s3://data/aws",
	} {
		copyCount.Store(0)
		unconditionalPartCount.Store(0)
		// A copy in parts fails, since its ranges exceed the source's true size.
		output, _ := f.buildCommand(script).CombinedOutput()
		assert.Positive(t, copyCount.Load(), "%s: %s", name, output)
		assert.Zero(t, unconditionalPartCount.Load(), name)
	}
}
