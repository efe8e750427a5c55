package s3

import (
	"context"
	"regexp"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/object"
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
	f := startFixture(t, func(options *Options) { options.ProgressInterval = 0 })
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
	require.EqualValues(t, 1, f.server.requestCount.Load())
	hasHead.Notify()
	require.Regexp(t, "^"+regexp.QuoteMeta(xmlDeclaration)+"  <CopyObjectResult", connection.readReply().requireStatus(t, 200, "").body)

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
