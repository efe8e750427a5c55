package s3client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
)

// sdkClientsPerEndpoint makes one process behave as many applications: each SDK client has its own retry quota and connection pool.
const sdkClientsPerEndpoint = 64

// attemptCountKey is the context key of the counter that attemptCounter increments.
type attemptCountKey struct{}

type attemptCounter struct {
	target *endpoint
	aws.HTTPClient
}

func (a attemptCounter) Do(request *http.Request) (*http.Response, error) {
	if count, isSet := request.Context().Value(attemptCountKey{}).(*int); isSet {
		*count++
	}
	response, err := a.HTTPClient.Do(request)
	a.target.recordError(err)
	return response, err
}

// newSDKClients returns clients whose index, modulo the endpoint count, is that of their endpoint.
func newSDKClients(c *Client) []*s3.Client {
	clients := make([]*s3.Client, sdkClientsPerEndpoint*len(c.endpoints))
	credentials := aws.Credentials{AccessKeyID: c.options.AccessKey, SecretAccessKey: c.options.SecretKey, SessionToken: c.options.SessionToken}
	for index := range clients {
		target, scheme := c.endpoints[index%len(c.endpoints)], "http://"
		if target.tlsConfig != nil {
			scheme = "https://"
		}
		clients[index] = s3.New(s3.Options{
			BaseEndpoint: aws.String(scheme + target.host), UsePathStyle: true, Region: c.options.Region, Logger: logging.Nop{},
			Credentials:                aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
			RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
			HTTPClient: attemptCounter{target, awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
				transport.Proxy, transport.TLSClientConfig = nil, target.tlsConfig.Clone()
			})},
		})
	}
	return clients
}

func (r *Request) isSupportedBySDK() bool {
	return r.Key != "" && len(r.Query)+len(r.Headers) == 0 && (r.Method == http.MethodPut || r.Method == http.MethodGet || r.Method == http.MethodHead)
}

// sendThroughSDK has the contract of Do. The SDK supplies the request ID.
func (c *Client) sendThroughSDK(ctx context.Context, request *Request, deadline time.Time, response *Response) error {
	*response = Response{Status: http.StatusOK, Body: response.Body[:0]}
	ctx, cancel := context.WithDeadline(context.WithValue(ctx, attemptCountKey{}, &response.AttemptCount), deadline)
	defer cancel()
	err := callSDK(ctx, c.sdkClients[request.EndpointIndex%len(c.sdkClients)], c.options.Bucket, request, response)
	response.AttemptCount = max(1, response.AttemptCount)
	if err == nil {
		return nil
	}
	responseError, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	apiError, hasCode := errors.AsType[smithy.APIError](err)
	if hasResponse && hasCode {
		switch response.Status = responseError.HTTPStatusCode(); {
		case !isRetryable(response.Status):
			return nil
		case response.Status == http.StatusServiceUnavailable && (request.Method == http.MethodHead || apiError.ErrorCode() == "SlowDown"):
			err = ErrThrottled
		}
	}
	return fmt.Errorf("%s %q: %w after %d attempts: %w", request.Method, request.Key, ErrNoAnswer, response.AttemptCount, err)
}

func callSDK(ctx context.Context, client *s3.Client, bucket string, request *Request, response *Response) error {
	setResult := func(etag *string, contentLength *int64) {
		response.ETag, response.ContentLength = strings.Trim(aws.ToString(etag), `"`), int(aws.ToInt64(contentLength))
	}
	switch request.Method {
	case http.MethodHead:
		output, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: &request.Key})
		if err == nil {
			setResult(output.ETag, output.ContentLength)
		}
		return err
	case http.MethodGet:
		output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &request.Key})
		if err != nil {
			return err
		}
		setResult(output.ETag, output.ContentLength)
		body := bytes.NewBuffer(response.Body)
		_, err = body.ReadFrom(output.Body)
		response.Body = body.Bytes()
		return errors.Join(err, output.Body.Close())
	default:
		// The SDK's transport can read a body after the call has returned, when the caller reuses it.
		input := &s3.PutObjectInput{Bucket: &bucket, Key: &request.Key, Body: bytes.NewReader(bytes.Clone(request.Body))}
		if request.IfAbsent {
			input.IfNoneMatch = aws.String("*")
		}
		if request.IfMatch != "" {
			input.IfMatch = aws.String(`"` + request.IfMatch + `"`)
		}
		output, err := client.PutObject(ctx, input)
		if err == nil {
			setResult(output.ETag, nil)
		}
		return err
	}
}
