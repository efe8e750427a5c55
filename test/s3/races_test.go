package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

func TestRaces(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"creates": testRacingCreates, "stalled create": testStalledCreate, "replaces": testRacingReplaces,
		"If-Match on an absent key": testIfMatchOnAbsentKey, "reused request ID": testReusedRequestID,
	})
}

func setRequestID(id string) func(*s3.Options) {
	return s3.WithAPIOptions(smithyhttp.SetHeaderValue("Idempotency-Key", id))
}

func disableRetries(options *s3.Options) { options.Retryer = aws.NopRetryer{} }

// requireOneWinner races 32 writes of distinct content through both gateways.
func (f *fixture) requireOneWinner(key string, condition putEdit) (tag string) {
	var winner atomic.Int32
	counts := runConcurrently(32, func(index int) string {
		output, err := f.putThrough(f.selectClient(index), key, generateContent(index, 8<<10), condition)
		if err == nil {
			winner.Store(int32(index))
		}
		return getCode(output, err)
	})
	require.Equal(f.t, map[string]int{"OK": 1, "PreconditionFailed": 31}, counts)
	f.requireContent(key, generateContent(int(winner.Load()), 8<<10))
	return *f.headObject(key).ETag
}

func testRacingCreates(_ *testing.T, f *fixture) {
	for round := range 10 {
		f.requireOneWinner(fmt.Sprint(round), setIfAbsent)
	}
}

func testRacingReplaces(_ *testing.T, f *fixture) {
	tag := f.requirePut("manifest", nil)
	for range 10 {
		tag = f.requireOneWinner("manifest", setIfMatch(tag))
	}
}

func testStalledCreate(t *testing.T, f *fixture) {
	// The first half exceeds the socket buffers, so the gateway is reading the body when it stalls.
	half := make([]byte, 16<<20)
	body, bodyWriter := io.Pipe()
	stalled := make(chan string, 1)
	go func() {
		// For a bare *io.PipeReader, the SDK signs Content-Length and then omits it.
		input := &s3.PutObjectInput{Bucket: f.bucket, Key: new("key"), IfNoneMatch: new("*"), Body: io.NopCloser(body), ContentLength: new(int64(2 * len(half)))}
		code := getCode(f.reader.PutObject(t.Context(), input, disableRetries, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware),
			func(options *s3.Options) {
				options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
			}))
		body.CloseWithError(fmt.Errorf("PutObject returned %s", code))
		stalled <- code
	}()
	mustSucceed(bodyWriter.Write(half))(t)
	f.requirePut("key", []byte("winner"), setIfAbsent)
	mustSucceed(bodyWriter.Write(half))(t)
	require.NoError(t, bodyWriter.Close())
	require.Equal(t, "PreconditionFailed", <-stalled)
	f.requireContent("key", []byte("winner"))
}

func testIfMatchOnAbsentKey(t *testing.T, f *fixture) {
	tag := f.requirePut("deleted", nil)
	mustSucceed(f.deleteObject("deleted", ""))(t)
	for _, key := range []string{"absent", "deleted"} {
		for _, condition := range []string{tag, "*"} {
			require.Equal(t, "NoSuchKey", getCode(f.putObject(key, nil, setIfMatch(condition))))
			require.Equal(t, "NoSuchKey", getCode(f.deleteObject(key, condition)))
		}
		f.requireAbsent(key)
	}
}

func testReusedRequestID(t *testing.T, f *fixture) {
	client := s3.New(f.writer.Options(), setRequestID("id"))
	require.Equal(t, map[string]int{"OK": 8}, runConcurrently(8, func(int) string { return getCode(f.putThrough(client, "key", []byte("A"), setIfAbsent)) }))
	require.Equal(t, "IdempotencyParameterMismatch", getCode(f.putThrough(client, "key", []byte("B"), setIfAbsent)))
	require.Equal(t, "PreconditionFailed", getCode(f.putObject("key", []byte("A"), setIfAbsent)))
}

// replyDropper discards the first response, and calls beforeRetry.
type replyDropper struct {
	s3.HTTPClient
	beforeRetry func(dropped http.Header)
	hasDropped  bool
}

func (d *replyDropper) Do(request *http.Request) (*http.Response, error) {
	response, err := d.HTTPClient.Do(request)
	if err != nil || d.hasDropped {
		return response, err
	}
	d.hasDropped = true
	_ = response.Body.Close()
	d.beforeRetry(response.Header)
	return &http.Response{StatusCode: http.StatusBadGateway, Header: http.Header{}, Body: io.NopCloser(&bytes.Buffer{}), Request: request}, nil
}
