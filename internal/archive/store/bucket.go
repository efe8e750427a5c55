package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	"golang.org/x/sync/errgroup"
)

const (
	// callTimeout limits a call with its retries. It lets each of 8 transfers of 64 MiB finish on a link of 20 Mbit/s.
	callTimeout = 5 * time.Minute
	// responseTimeout limits the wait for the response to a request that has been sent.
	responseTimeout   = 30 * time.Second
	attemptCount      = 5
	maxRetryDelay     = 2 * time.Second
	idleConnections   = 128
	deleteConcurrency = 16
)

// bucket is a Store under a prefix of an S3 bucket.
type bucket struct {
	client *s3.Client
	name   string
	// prefix is empty, or ends with "/".
	prefix string
}

// openBucket builds the client from location alone. The SDK's default configuration would read the environment and ask a metadata service.
func openBucket(location Location) (Store, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(location.URL, bucketScheme), "/")
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	endpoint, err := url.Parse(location.Endpoint)
	switch {
	case name == "":
		return nil, fmt.Errorf("archive %q names no bucket; expected s3://BUCKET/PREFIX", location.URL)
	case err != nil || endpoint.Host == "" || endpoint.User != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https":
		return nil, fmt.Errorf("archive %q needs an endpoint of the form https://HOST[:PORT]", location.URL)
	case location.AccessKeyID == "" || location.SecretAccessKey == "":
		return nil, fmt.Errorf("archive %q needs an access key ID and its secret", location.URL)
	}
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12}
	if location.CACertificates != "" {
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM([]byte(location.CACertificates)) {
			return nil, fmt.Errorf("the CA file of archive %q has no PEM certificate", location.URL)
		}
	}
	credentials := aws.Credentials{AccessKeyID: location.AccessKeyID, SecretAccessKey: location.SecretAccessKey}
	return &bucket{name: name, prefix: prefix, client: s3.New(s3.Options{
		BaseEndpoint: &location.Endpoint, UsePathStyle: true, Region: cmp.Or(location.Region, "us-east-1"), Logger: logging.Nop{},
		Credentials:                aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		DisableS3ExpressSessionAuth: aws.Bool(true),
		Retryer: retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.MaxBackoff, options.RateLimiter = attemptCount, maxRetryDelay, ratelimit.None
			options.Backoff = retry.NewExponentialJitterBackoff(maxRetryDelay)
		}),
		HTTPClient: limitedClient{awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
			transport.Proxy = nil // The default obeys the environment.
			transport.TLSClientConfig, transport.ResponseHeaderTimeout = tlsConfig, responseTimeout
			transport.MaxIdleConns, transport.MaxIdleConnsPerHost = idleConnections, idleConnections
		})},
	})}, nil
}

// limitedClient fails the read of a response beyond maxReadBytes. The SDK holds a whole listing or error in memory.
type limitedClient struct{ s3.HTTPClient }

func (c limitedClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxReadBytes)
	}
	return response, err
}

// callWithTimeout passes call the key of name, and adds the file's URL to its error.
func (b *bucket) callWithTimeout(operation, name string, call func(ctx context.Context, key *string) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	err := call(ctx, aws.String(b.prefix+name))
	if refusal, isRefusal := errors.AsType[smithy.APIError](err); isRefusal {
		switch refusal.ErrorCode() {
		case "NoSuchKey":
			err = ErrNotFound
		case "InvalidRange":
			err = ErrTruncated
		default:
			err = refusal
		}
	}
	if err != nil {
		return fmt.Errorf("%s %s%s/%s%s: %w", operation, bucketScheme, b.name, b.prefix, name, err)
	}
	return nil
}

// Put signs a CRC-32 of the body, which the service verifies. Signing the body itself would cost a SHA-256 of every byte.
func (b *bucket) Put(name string, parts ...[]byte) error {
	if err := CheckName(name); err != nil {
		return err
	}
	// The transport may still read the body after a failed call has returned, so it gets a copy.
	body := slices.Concat(parts...)
	checksum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)))
	return b.callWithTimeout("write", name, func(ctx context.Context, key *string) error {
		input := &s3.PutObjectInput{Bucket: &b.name, Key: key, Body: bytes.NewReader(body), ChecksumCRC32: &checksum}
		_, err := b.client.PutObject(ctx, input, s3.WithAPIOptions(signer.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
		return err
	})
}

func (b *bucket) Get(name string, offset, length int64) (data []byte, err error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	err = b.callWithTimeout("read", name, func(ctx context.Context, key *string) error {
		input := &s3.GetObjectInput{Bucket: &b.name, Key: key}
		if length > 0 {
			input.Range = aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
		}
		// The SDK does not repeat a request whose response ends early.
		for attempt := 1; ; attempt++ {
			output, err := b.client.GetObject(ctx, input)
			if err != nil {
				return err
			}
			if data, err = readResponse(output, offset, length); err == nil || errors.Is(err, ErrTruncated) || errors.Is(err, errTooLarge) || attempt == attemptCount {
				return err
			}
		}
	})
	return data, err
}

func readResponse(output *s3.GetObjectOutput, offset, length int64) ([]byte, error) {
	defer output.Body.Close()
	declaredBytes := max(0, aws.ToInt64(output.ContentLength))
	if declaredBytes > maxReadBytes {
		return nil, fmt.Errorf("the response has Content-Length=%d: %w", declaredBytes, errTooLarge)
	}
	var body bytes.Buffer
	body.Grow(int(declaredBytes) + bytes.MinRead)
	if _, err := io.Copy(&body, output.Body); errors.As(err, new(*http.MaxBytesError)) {
		return nil, errTooLarge
	} else if err != nil {
		return nil, err
	}
	var firstOffset int64
	if output.ContentRange != nil {
		firstOffset = offset
	}
	length, err := ResolveLength(firstOffset+int64(body.Len()), offset, length)
	if err != nil {
		return nil, err
	}
	return body.Bytes()[offset-firstOffset:][:length], nil
}

func (b *bucket) List(prefix, token string) (files []File, nextToken string, err error) {
	err = b.callWithTimeout("list", prefix, func(ctx context.Context, key *string) error {
		input := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: key, MaxKeys: aws.Int32(listPageSize)}
		if token != "" {
			input.ContinuationToken = &token
		}
		page, err := b.client.ListObjectsV2(ctx, input)
		if err != nil {
			return err
		}
		if aws.ToBool(page.IsTruncated) {
			if nextToken = aws.ToString(page.NextContinuationToken); nextToken == "" {
				return errors.New("the service has truncated the listing without a continuation token")
			}
		}
		for _, listed := range page.Contents {
			// Consoles and some services list a directory as an empty object.
			if name := strings.TrimPrefix(aws.ToString(listed.Key), b.prefix); CheckName(name) == nil {
				files = append(files, File{Name: name, SizeBytes: aws.ToInt64(listed.Size)})
			}
		}
		return nil
	})
	return files, nextToken, err
}

// Delete sends one request for each file, since services disagree on the checksum that DeleteObjects needs.
func (b *bucket) Delete(names ...string) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(deleteConcurrency)
	for _, name := range names {
		group.Go(func() error {
			if err := cmp.Or(CheckName(name), ctx.Err()); err != nil {
				return err
			}
			return b.callWithTimeout("delete", name, func(ctx context.Context, key *string) error {
				_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: key})
				return err
			})
		})
	}
	return group.Wait()
}

// GetFreeBytes sends no request, since S3 has none for a quota.
func (*bucket) GetFreeBytes() (int64, error) { return UnlimitedBytes, nil }
