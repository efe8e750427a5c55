// Package sdktest connects aws-sdk-go-v2 to a test cluster.
package sdktest

import (
	"context"
	"errors"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"tenure/internal/cli/localcluster/clustertest"
)

// NewClient returns a client of one gateway, with the root credentials and the SDK's default retries.
func NewClient(cluster *clustertest.Cluster, gatewayIndex int, edits ...func(*s3.Options)) *s3.Client {
	endpoints := cluster.GetEndpoints()
	return s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: aws.String("http://" + endpoints[gatewayIndex%len(endpoints)]), UsePathStyle: true,
		Credentials:                ProvideCredentials(cluster.Config.S3.AccessKey, cluster.Config.S3.SecretKey),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
		HTTPClient:                 awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) { transport.Proxy = nil }),
	}, edits...)
}

// ProvideCredentials returns a provider of one fixed key.
func ProvideCredentials(accessKey, secretKey string) aws.CredentialsProvider {
	return aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
	})
}

// GetStatusCode returns the HTTP status of an SDK call: 200 for any success, and 0 if there was no response.
func GetStatusCode(err error) int {
	if err == nil {
		return http.StatusOK
	}
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		return response.HTTPStatusCode()
	}
	return 0
}
