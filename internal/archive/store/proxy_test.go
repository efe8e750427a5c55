package store

import (
	"testing"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/stretchr/testify/require"
)

// Bug 1435. Package http reads the proxy variables once in a process, so the test inspects the transport instead of setting them.
func TestBucketUsesNoProxyFromTheEnvironment(t *testing.T) {
	opened, err := Open(Location{URL: "s3://archive", Endpoint: "http://127.0.0.1:1", AccessKeyID: "key", SecretAccessKey: "secret"})
	require.NoError(t, err)
	client := opened.(*bucket).client.Options().HTTPClient.(limitedClient).HTTPClient.(*awshttp.BuildableClient)
	require.Nil(t, client.GetTransport().Proxy)
}
