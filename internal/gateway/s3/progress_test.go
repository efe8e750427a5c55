package s3

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
)

// simulateCopy reports progress three times.
func simulateCopy(source *object.CopySource) (err error) {
	for count := 0; count < 3 && source.ReportProgress != nil && err == nil; count++ {
		err = source.ReportProgress()
	}
	return err
}

func TestLongCopyKeepsTheConnectionOfAnSDKBusy(t *testing.T) {
	const source, invocationID = "x-amz-copy-source: /bucket/source", "amz-sdk-invocation-id: id"
	f := startFixture(t, func(options *testOptions) { options.ProgressInterval = 0 })
	client := awss3.New(awss3.Options{
		BaseEndpoint: aws.String("http://" + f.address), Region: testRegion, UsePathStyle: true, RetryMaxAttempts: 1, HTTPClient: f.client,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return rootCredentials, nil }),
	})
	copyWithSDK := func() (objectErr, partErr error) {
		bucket, key, sourceName := aws.String("bucket"), aws.String("key"), aws.String("bucket/source")
		copied, objectErr := client.CopyObject(t.Context(), &awss3.CopyObjectInput{Bucket: bucket, Key: key, CopySource: sourceName})
		require.True(t, objectErr != nil || copied.CopyObjectResult.ETag != nil)
		_, partErr = client.UploadPartCopy(t.Context(), &awss3.UploadPartCopyInput{Bucket: bucket, Key: key, CopySource: sourceName, UploadId: key, PartNumber: aws.Int32(1)})
		return objectErr, partErr
	}
	objectErr, partErr := copyWithSDK()
	require.NoError(t, objectErr)
	require.NoError(t, partErr)

	// The store returns only once the client has the response's head.
	hasHead := f.server.loops.NewSignal()
	f.store.setIntercept(func(string, object.Name) error {
		hasHead.Wait(f.server.options.StallTimeout)
		return nil
	})
	connection := f.openConnection().sendText(f.encodeSigned("PUT", "/bucket/key", "", source, invocationID))
	_, err := connection.reader.Peek(1)
	require.NoError(t, err)
	require.EqualValues(t, 1, f.server.counters.RequestsInFlight.Load())
	hasHead.Notify()
	require.Regexp(t, "^"+regexp.QuoteMeta(xmlDeclaration)+"  +<CopyObjectResult", connection.readReply().requireStatus(t, 200, "").body)

	f.store.setIntercept(func(string, object.Name) error { return object.ErrPreconditionFailed })
	objectErr, partErr = copyWithSDK()
	require.ErrorContains(t, objectErr, "PreconditionFailed")
	require.ErrorContains(t, partErr, "PreconditionFailed")
	f.sendSigned("PUT", "/bucket/key", "", source).requireStatus(t, 412, "PreconditionFailed")
}

func TestShortCopyKeepsItsStatus(t *testing.T) {
	f := startFixture(t)
	f.store.setIntercept(func(string, object.Name) error { return object.ErrPreconditionFailed })
	f.sendSigned("PUT", "/bucket/key", "", "x-amz-copy-source: /bucket/source", "amz-sdk-invocation-id: id").requireStatus(t, 412, "PreconditionFailed")
}

// holdCopy returns the connection of a copy that waits in the store until release is called, and then ends with result.
func (f *fixture) holdCopy(result error, headers ...string) (connection *rawConnection, release func()) {
	released := f.server.loops.NewSignal()
	f.store.setIntercept(func(string, object.Name) error {
		released.Wait(time.Minute)
		return result
	})
	return f.openConnection().sendText(f.encodeSigned("PUT", "/bucket/key", "", append(headers, "x-amz-copy-source: /bucket/source")...)), released.Notify
}

func TestLongCopySendsInterimResponsesToClientsThatSkipThem(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.ProgressInterval = time.Millisecond })
	for result, expectedStatus := range map[error]int{nil: 200, object.ErrPreconditionFailed: 412} {
		connection, release := f.holdCopy(result, map[int]string{200: "user-agent: MinIO (linux; amd64) minio-go/v7.0.90 mc/1", 412: "user-agent: curl/8.0.0"}[expectedStatus])
		for range 5 {
			connection.readReply().requireStatus(t, 100, "")
		}
		release()
		final := connection.readReply()
		for final.status == 100 {
			final = connection.readReply()
		}
		require.Equal(t, expectedStatus, final.status)
		f.store.setIntercept(nil)
		connection.sendText(f.encodeSigned("PUT", "/bucket/key", "body")).readReply().requireStatus(t, 200, "")
	}
}

// The AWS SDK for C++, which pyarrow uses, gives up after 3 s below one byte per second.
func TestLongCopyKeepsTheRateThatTheSDKForCppNeeds(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for result, expectedErr := range map[error]error{nil: nil, object.ErrPreconditionFailed: io.ErrUnexpectedEOF} {
		connection, release := f.holdCopy(result, "amz-sdk-invocation-id: id", "user-agent: aws-sdk-cpp/1.11.0 ua/2.1")
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(f.server.options.ProgressInterval-time.Second)))
		response, err := http.ReadResponse(connection.reader, nil)
		require.NoError(t, err)
		_, err = io.ReadFull(response.Body, make([]byte, len(xmlDeclaration)+15))
		require.NoError(t, err)
		release()
		document, err := io.ReadAll(response.Body)
		require.ErrorIs(t, err, expectedErr)
		require.Equal(t, result == nil, strings.Contains(string(document), "<CopyObjectResult"))
		_ = response.Body.Close()
	}
}

// s5cmd uses that SDK, and its version of Go fails at the sixth interim response.
func TestLongCopyOfTheFirstSDKForGoGetsNoInterimResponse(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.ProgressInterval = 0 })
	connection := f.openConnection().sendText(f.encodeSigned("PUT", "/bucket/key", "", "x-amz-copy-source: /bucket/source", "user-agent: aws-sdk-go/1.44.298 (go1.23.4)"))
	require.Contains(t, connection.readReply().requireStatus(t, 200, "").body, "  <CopyObjectResult")
}

func TestLongCopyKeepsTheConnectionOfAnyClientBusy(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.ProgressInterval = 0 })
	connection, release := f.holdCopy(nil)
	defer release()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(2*progressCheckInterval)))
	_, err := connection.reader.Peek(1)
	knownissue.Check(t, 105, err)
}

// curl reports only the status, whichever header holds its request ID.
func TestLongCopyOfCurlWithAnInvocationIDKeepsItsStatus(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.ProgressInterval = 0 })
	connection, release := f.holdCopy(nil, "user-agent: curl/8.0.0", "amz-sdk-invocation-id: id")
	defer release()
	connection.readReply().requireStatus(t, 100, "")
}
