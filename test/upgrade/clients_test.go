package upgrade_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/gateway/oidc/oidctest"
)

const (
	bucketName = "upgrade"
	// jobBucketName has three copies, and a job writes to it.
	jobBucketName = "registry"
	// The writers after the administrator's are the job's.
	administratorWriterCount, writerCount = 12, 16
	writeInterval                         = 50 * time.Millisecond
)

// newBalancedClient returns an SDK client with the default retries. It dials the gateways in turn until one accepts, as for a name with all their addresses.
func (f *fixture) newBalancedClient(edits ...func(*s3.Options)) *s3.Client {
	var dialCount atomic.Int64
	endpoints := f.GetEndpoints()
	dialGateway := func(ctx context.Context, network, _ string) (connection net.Conn, err error) {
		for first, offset := int(dialCount.Add(1)), 0; connection == nil && offset < len(endpoints); offset++ {
			connection, err = new(net.Dialer).DialContext(ctx, network, endpoints[(first+offset)%len(endpoints)])
		}
		return connection, err
	}
	return sdktest.NewClient(f.Cluster, 0, append(edits, func(options *s3.Options) {
		options.HTTPClient = awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
			transport.Proxy, transport.DialContext = nil, dialGateway
		})
	})...)
}

// startWriters replaces and reads keys that each have one writer, so every request must succeed. stopWriters returns the number of requests.
func (s *clientState) startWriters() (stopWriters func() int64) {
	var requestCount atomic.Int64
	var isStopped atomic.Bool
	var running sync.WaitGroup
	administrator := s.newBalancedClient()
	job := s.newBalancedClient(s.startJob(administrator))
	for index := range writerCount {
		client, bucket := administrator, bucketName
		if index >= administratorWriterCount {
			client, bucket = job, jobBucketName
		}
		running.Go(func() {
			input := s3.PutObjectInput{Bucket: &bucket, Key: aws.String(fmt.Sprint("writer/", index)), IfNoneMatch: aws.String("*")}
			for ; !isStopped.Load(); time.Sleep(writeInterval) {
				expected := fmt.Sprint("body ", requestCount.Add(2))
				input.Body = strings.NewReader(expected)
				written, err := client.PutObject(context.Background(), &input)
				if !assert.NoError(s.t, err) {
					return
				}
				actual, err := readObject(client, bucket, *input.Key)
				if !assert.NoError(s.t, err) || !assert.Equal(s.t, expected, actual) {
					return
				}
				input.IfNoneMatch, input.IfMatch = nil, written.ETag
			}
		})
	}
	stopWriters = func() int64 {
		isStopped.Store(true)
		running.Wait()
		return requestCount.Load()
	}
	s.t.Cleanup(func() { stopWriters() })
	return stopWriters
}

func readObject(client *s3.Client, bucket, key string) (string, error) {
	read, err := client.GetObject(context.Background(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	if err != nil {
		return "", err
	}
	defer read.Body.Close()
	content, err := io.ReadAll(read.Body)
	return string(content), err
}

// identityToken implements stscreds.IdentityTokenRetriever.
type identityToken string

func (t identityToken) GetIdentityToken() ([]byte, error) { return []byte(t), nil }

// clientState is what clients carry from one stage of an upgrade to the later ones: request IDs, an upload ID, and continuation and session tokens.
type clientState struct {
	*fixture
	issuer  *oidctest.Issuer
	roleARN string
	// names has the name of the state of each gateway and stage.
	names []string
	// checks each use the state of one gateway and stage through another client.
	checks []func(client *s3.Client)
}

func (f *fixture) newClientState() *clientState {
	state := &clientState{fixture: f, issuer: oidctest.Start(f.t)}
	f.NewClient(jobBucketName)
	f.requireCommand(f.previous, "bucket", "set", jobBucketName, "--copies", "3")
	state.roleARN = strings.TrimSpace(f.requireCommand(f.previous, "role", "create", "builder", "--audience", "tenure", "--issuer", state.issuer.URL,
		"--subject", "repo:example/app:pull_request", "--claim", "repository_id=74", "--job-claim", "run_id", "--read", bucketName,
		"--read", jobBucketName, "--write", jobBucketName))
	return state
}

// startJob gets a session token from the gateway of client, and returns the option that signs with it.
func (s *clientState) startJob(client *s3.Client) func(*s3.Options) {
	options := client.Options()
	exchange := sts.New(sts.Options{Region: options.Region, BaseEndpoint: options.BaseEndpoint, HTTPClient: options.HTTPClient})
	token := identityToken(s.issuer.CreateToken(oidctest.NewGitHubClaims("7", "100")))
	session, err := stscreds.NewWebIdentityRoleProvider(exchange, s.roleARN, token).Retrieve(s.t.Context())
	require.NoError(s.t, err)
	return func(options *s3.Options) { options.Credentials = credentials.StaticCredentialsProvider{Value: session} }
}

// exchangeState adds state through each gateway, and then uses all state so far through each.
func (s *clientState) exchangeState() {
	var clients []*s3.Client
	for index := range s.GetEndpoints() {
		clients = append(clients, sdktest.NewClient(s.Cluster, index))
		name := fmt.Sprint("state-", len(s.checks))
		s.names = append(s.names, name)
		s.addRequests(clients[index], name)
		s.addUpload(clients[index], name)
		s.addTokens(clients[index], name)
	}
	for _, client := range clients {
		for _, check := range s.checks {
			check(client)
		}
	}
}

// addRequests sends an object's and a bucket's operations, whose retries must get the first outcomes although they would now fail or undo a later change (P4).
func (s *clientState) addRequests(first *s3.Client, name string) {
	ctx, withID := s.t.Context(), s3.WithAPIOptions(smithyhttp.SetHeaderValue("Idempotency-Key", name))
	setExpiry := func(client *s3.Client, days int32, edits ...func(*s3.Options)) {
		rule := types.LifecycleRule{Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: &days}}
		_, err := client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: &name, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
		}, edits...)
		require.NoError(s.t, err)
	}
	sendRequests := func(client *s3.Client) {
		for _, suffix := range []string{"/a", "/b"} {
			_, err := client.PutObject(ctx, &s3.PutObjectInput{
				Bucket: aws.String(bucketName), Key: aws.String(name + suffix), Body: strings.NewReader(name), IfNoneMatch: aws.String("*"),
				Metadata: map[string]string{"stage": name},
			}, withID)
			require.NoError(s.t, err)
		}
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name}, withID)
		require.NoError(s.t, err)
		setExpiry(client, 1, withID)
	}
	sendRequests(first)
	setExpiry(first, 2)
	s.checks = append(s.checks, func(client *s3.Client) {
		sendRequests(client)
		lifecycle, err := client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &name})
		require.NoError(s.t, err)
		require.EqualValues(s.t, 2, *lifecycle.Rules[0].Expiration.Days)
	})
}

// addUpload starts a multipart upload, which the next stage completes. The later ones repeat that request.
func (s *clientState) addUpload(first *s3.Client, name string) {
	ctx, bucket, key, checkCount := s.t.Context(), aws.String(bucketName), aws.String(name+"-upload"), 0
	upload, err := first.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	require.NoError(s.t, err)
	part, err := first.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: strings.NewReader(name),
	})
	require.NoError(s.t, err)
	s.checks = append(s.checks, func(client *s3.Client) {
		if checkCount++; checkCount <= len(s.GetEndpoints()) {
			return
		}
		_, err := client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, IfNoneMatch: aws.String("*"),
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}},
		}, s3.WithAPIOptions(smithyhttp.SetHeaderValue("Idempotency-Key", name)))
		require.NoError(s.t, err)
		content, err := readObject(client, bucketName, *key)
		require.NoError(s.t, err)
		require.Equal(s.t, name, content)
	})
}

// addTokens follows addRequests, whose objects it lists and reads.
func (s *clientState) addTokens(first *s3.Client, name string) {
	ctx := s.t.Context()
	listing := s3.ListObjectsV2Input{Bucket: aws.String(bucketName), Prefix: aws.String(name + "/"), MaxKeys: aws.Int32(1)}
	page, err := first.ListObjectsV2(ctx, &listing)
	require.NoError(s.t, err)
	listing.ContinuationToken = page.NextContinuationToken
	withSession := s.startJob(first)
	s.checks = append(s.checks, func(client *s3.Client) {
		page, err := client.ListObjectsV2(ctx, &listing, withSession)
		require.NoError(s.t, err)
		require.Len(s.t, page.Contents, 1)
		require.Equal(s.t, name+"/b", *page.Contents[0].Key)
	})
}
