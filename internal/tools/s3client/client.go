// Package s3client is a small S3 client for load generation and verification.
// It sends path-style requests to one bucket, gives each write a request ID,
// and retries with the same ID on the next endpoint.
package s3client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	initialRetryDelay = 5 * time.Millisecond
	maximumRetryDelay = 200 * time.Millisecond
)

// ErrNoAnswer means that no attempt received a final response. A write may or may not take effect.
var ErrNoAnswer = errors.New("no final response")

// Options configures a Client.
type Options struct {
	// Endpoints are HOST:PORT pairs, or http:// or https:// URLs.
	Endpoints []string
	Bucket    string
	AccessKey string
	SecretKey string
	// SessionToken is set for temporary credentials.
	SessionToken string
	Region       string
	// TLS configures https endpoints. Nil selects the system's roots.
	TLS *tls.Config
	// UnsignedPayload omits the body's SHA-256 from the signature.
	UnsignedPayload bool
	// AttemptTimeout bounds one HTTP exchange, and Timeout a request with its retries.
	AttemptTimeout time.Duration
	Timeout        time.Duration
}

// GetDefaultOptions returns options that lack only endpoints, a bucket and credentials.
func GetDefaultOptions() Options {
	return Options{Region: "us-east-1", AttemptTimeout: 20 * time.Second, Timeout: 30 * time.Second}
}

// Request is an operation on the client's bucket, or on Key in it.
type Request struct {
	Method string
	Key    string
	Query  url.Values
	// IfAbsent sends "If-None-Match: *".
	IfAbsent bool
	// IfMatch is an ETag without quotes.
	IfMatch string
	// ID is the Idempotency-Key. Do generates one for a write that has none.
	ID   string
	Body []byte
	// Headers are further headers, with lower-case names.
	Headers map[string]string
	// ResponseHeaderName, if set, selects the header for Response.HeaderValue.
	ResponseHeaderName string
	// EndpointIndex, modulo the endpoint count, selects the first attempt's endpoint.
	EndpointIndex int
	// SingleAttempt disables retries.
	SingleAttempt bool
	// Timeout, if positive, replaces Options.Timeout.
	Timeout time.Duration
}

// NewPatch returns a request that applies an RFC 6902 JSON Patch to key.
func NewPatch(key string, patch []byte) *Request {
	return &Request{Method: http.MethodPatch, Key: key, Body: patch, Headers: map[string]string{"content-type": "application/json-patch+json"}}
}

// Response is a final response. Do reuses the capacity of Body.
type Response struct {
	Status int
	// ETag has no quotes.
	ETag          string
	ContentLength int
	HeaderValue   string
	Body          []byte
	// AttemptCount is set even when Do fails. Above 1, an earlier attempt may have taken effect.
	AttemptCount int
}

// GetError describes the response as an error, for a status that the caller did not expect.
func (r *Response) GetError() error {
	return fmt.Errorf("status %d %s: %s", r.Status, findElement(r.Body, "<Code>"), findElement(r.Body, "<Message>"))
}

// FindElement returns the unescaped text of the first XML element in Body with the given name, or "".
func (r *Response) FindElement(name string) string { return findElement(r.Body, "<"+name+">") }

// Client is safe for concurrent use. It opens one connection for each request in flight.
type Client struct {
	options      Options
	endpoints    []*endpoint
	signingState atomic.Pointer[signingState]
	retryRules   retryRules
	// sdkClients is set under RetrySDK.
	sdkClients []*s3.Client
}

// New validates options. It opens no connection.
func New(options Options) (*Client, error) {
	switch {
	case len(options.Endpoints) == 0:
		return nil, errors.New("at least one endpoint is required")
	case options.Bucket == "":
		return nil, errors.New("a bucket name is required")
	case options.AccessKey == "" || options.SecretKey == "":
		return nil, errors.New("an access key and a secret key are required")
	case options.Timeout <= 0 || options.AttemptTimeout <= 0:
		return nil, fmt.Errorf("timeout %v and attempt timeout %v must be positive", options.Timeout, options.AttemptTimeout)
	}
	client := &Client{options: options, retryRules: retryRulesByPolicy[RetryAlways]}
	for _, address := range options.Endpoints {
		target, err := newEndpoint(address, options.TLS)
		if err != nil {
			return nil, err
		}
		client.endpoints = append(client.endpoints, target)
	}
	return client, nil
}

// WithBucket returns a client of another bucket that shares c's connections.
func (c *Client) WithBucket(bucket string) *Client {
	other := &Client{options: c.options, endpoints: c.endpoints, retryRules: c.retryRules, sdkClients: c.sdkClients}
	other.options.Bucket = bucket
	return other
}

// GetBucket returns the name of the client's bucket.
func (c *Client) GetBucket() string { return c.options.Bucket }

// SelectEndpoint returns the one of two endpoint indexes that has fewer attempts in flight, as a
// load balancer would. With an equal share, one saturated endpoint would hold every client.
func (c *Client) SelectEndpoint(first, second int) int {
	if c.endpoints[second%len(c.endpoints)].inFlightCount.Load() < c.endpoints[first%len(c.endpoints)].inFlightCount.Load() {
		return second
	}
	return first
}

// Close closes the idle connections.
func (c *Client) Close() {
	for _, target := range c.endpoints {
		target.closeIdleConnections()
	}
}

// CountFileLimitErrors returns the number of attempts that were never sent, because the process had too many open files.
func (c *Client) CountFileLimitErrors() (count int64) {
	for _, target := range c.endpoints {
		count += target.fileLimitCount.Load()
	}
	return count
}

// Do sends request until it has a final response, or the client's RetryPolicy ends it. It retries connection errors and
// the statuses 408, 409, 429 and 5xx except 501. Every error wraps ErrNoAnswer.
// Cancelling ctx prevents retries but does not interrupt an attempt.
func (c *Client) Do(ctx context.Context, request *Request, response *Response) error {
	if request.ID == "" && request.Method != http.MethodGet && request.Method != http.MethodHead {
		request.ID = rand.Text()
	}
	deadline := time.Now().Add(cmp.Or(request.Timeout, c.options.Timeout))
	if c.sdkClients != nil && request.isSupportedBySDK() {
		return c.sendThroughSDK(ctx, request, deadline, response)
	}
	payloadHash := c.getPayloadHash(request.Body)
	delay := initialRetryDelay
	skipCount := 0
	for attempt := 0; ; attempt++ {
		response.AttemptCount = attempt + 1
		if attempt == 1 {
			// Retries begin at a random other endpoint. The next one would receive all of a failed endpoint's load.
			skipCount = mathrand.IntN(max(1, len(c.endpoints)-1))
		}
		target := c.endpoints[(request.EndpointIndex+skipCount+attempt)%len(c.endpoints)]
		err := c.sendAttempt(target, request, payloadHash, deadline, response)
		if err == nil && !isRetryable(response.Status) {
			return nil
		}
		if err == nil {
			err = response.getRetryableError()
		}
		isLast := request.SingleAttempt || attempt+1 == c.retryRules.maximumAttemptCount || !c.retryRules.retriesThrottled && errors.Is(err, ErrThrottled)
		if isLast || time.Until(deadline) < delay || ctx.Err() != nil {
			return fmt.Errorf("%s %q: %w after %d attempts, the last to %s: %w", request.Method, request.Key, ErrNoAnswer, attempt+1, target.host, err)
		}
		if attempt > 0 && c.retryRules.hasBackoff {
			time.Sleep(delay/2 + mathrand.N(delay/2))
			delay = min(2*delay, maximumRetryDelay)
		}
	}
}

func (c *Client) sendAttempt(target *endpoint, request *Request, payloadHash []byte, deadline time.Time, response *Response) error {
	target.inFlightCount.Add(1)
	defer target.inFlightCount.Add(-1)
	now := time.Now()
	if attemptDeadline := now.Add(cmp.Or(c.retryRules.attemptTimeout, c.options.AttemptTimeout)); attemptDeadline.Before(deadline) {
		deadline = attemptDeadline
	}
	connection, err := target.acquireConnection(now, deadline)
	if err != nil {
		return err
	}
	connection.head = c.appendHead(connection.head[:0], target.host, request, payloadHash, now)
	isReusable, err := connection.exchangeMessages(request, deadline, response)
	if isReusable {
		target.releaseConnection(connection, now)
	} else {
		_ = connection.socket.Close()
	}
	return err
}

// EnsureBucket creates the client's bucket unless it exists. Several processes may call it at once.
func (c *Client) EnsureBucket(ctx context.Context) error {
	var response, creation Response
	if err := c.Do(ctx, &Request{Method: http.MethodHead}, &response); err != nil || response.Status == http.StatusOK {
		return err
	}
	// A concurrent creation may be answered with 409, so the second HEAD decides.
	createError := c.Do(ctx, &Request{Method: http.MethodPut, SingleAttempt: true}, &creation)
	if err := c.Do(ctx, &Request{Method: http.MethodHead}, &response); err != nil || response.Status == http.StatusOK {
		return err
	}
	if createError == nil {
		createError = creation.GetError()
	}
	return fmt.Errorf("create bucket %q: %w", c.options.Bucket, createError)
}
