// Package failover_test runs the main job with aws-sdk-go-v2 on real processes, through failovers.
package failover_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/node/config"
)

const bucket = "artifacts"

type fixture struct {
	*clustertest.Cluster
	t *testing.T
	// clients has one client for each gateway.
	clients []*s3.Client
}

func runOnBothBackends(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Helper()
	for _, backend := range []string{config.BackendOrdered, config.BackendWideColumn} {
		t.Run(backend, func(t *testing.T) {
			t.Parallel()
			f := &fixture{Cluster: clustertest.Start(t, localcluster.Options{Backend: backend}), t: t}
			for gatewayIndex := range f.GetEndpoints() {
				f.clients = append(f.clients, sdktest.NewClient(f.Cluster, gatewayIndex))
			}
			_, err := f.clients[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)})
			require.NoError(t, err)
			f.WaitForBalance()
			test(t, f)
		})
	}
}

func (f *fixture) getClient(index int) *s3.Client { return f.clients[index%len(f.clients)] }

// putResult is the status and ETag of a PutObject.
type putResult struct {
	status int
	etag   string
}

// putObject creates key if ifMatch is empty, and otherwise replaces it. It returns an error only for a status other than 200 and 412.
func putObject(ctx context.Context, client *s3.Client, key string, content []byte, ifMatch string, edits ...func(*s3.Options)) (putResult, error) {
	input := &s3.PutObjectInput{Bucket: aws.String(bucket), Key: &key, Body: bytes.NewReader(content), IfNoneMatch: aws.String("*")}
	if ifMatch != "" {
		input.IfNoneMatch, input.IfMatch = nil, &ifMatch
	}
	output, err := client.PutObject(ctx, input, edits...)
	if err == nil {
		return putResult{http.StatusOK, *output.ETag}, nil
	}
	if sdktest.GetStatusCode(err) == http.StatusPreconditionFailed {
		return putResult{status: http.StatusPreconditionFailed}, nil
	}
	return putResult{}, err
}

func getObject(ctx context.Context, client *s3.Client, key string) (content []byte, etag string, err error) {
	output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: aws.String(bucket), Key: &key})
	if err != nil {
		return nil, "", err
	}
	defer output.Body.Close()
	content, err = io.ReadAll(output.Body)
	return content, *output.ETag, err
}

func (f *fixture) requirePut(key, content, ifMatch string) (etag string) {
	f.t.Helper()
	result, err := putObject(f.t.Context(), f.clients[0], key, []byte(content), ifMatch)
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, result.status)
	return result.etag
}

func (f *fixture) requireContent(key string, expected []byte) {
	f.t.Helper()
	content, _, err := getObject(f.t.Context(), f.getClient(len(key)), key)
	require.NoError(f.t, err, "key %q", key)
	require.True(f.t, bytes.Equal(expected, content), "key %q has other content", key)
}
