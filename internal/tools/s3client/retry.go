package s3client

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"
)

// RetryPolicy selects what a client does after an attempt without a final response.
type RetryPolicy string

// The retry policies.
const (
	// RetryAlways retries with an exponential backoff until Options.Timeout.
	RetryAlways RetryPolicy = "always"
	// RetryErrors is RetryAlways, except that 503 Slow Down ends the request.
	RetryErrors RetryPolicy = "errors"
	// RetryNever makes one attempt.
	RetryNever RetryPolicy = "never"
	// RetryImmediately makes three attempts of at most 2 s each, with no backoff.
	RetryImmediately RetryPolicy = "immediately"
	// RetrySDK sends object reads and puts through aws-sdk-go-v2, with its default retries and checksums.
	// Other requests follow RetryErrors.
	RetrySDK RetryPolicy = "sdk"
)

// ErrThrottled means that the last attempt got 503 Slow Down. The outcome of a write is unknown.
var ErrThrottled = errors.New("status 503 SlowDown")

// retryRules holds the parameters of a RetryPolicy.
type retryRules struct {
	maximumAttemptCount int
	// attemptTimeout, if positive, replaces Options.AttemptTimeout.
	attemptTimeout               time.Duration
	hasBackoff, retriesThrottled bool
}

var retryRulesByPolicy = map[RetryPolicy]retryRules{
	RetryAlways:      {maximumAttemptCount: math.MaxInt, hasBackoff: true, retriesThrottled: true},
	RetryErrors:      {maximumAttemptCount: math.MaxInt, hasBackoff: true},
	RetryNever:       {maximumAttemptCount: 1},
	RetryImmediately: {maximumAttemptCount: 3, attemptTimeout: 2 * time.Second, retriesThrottled: true},
	RetrySDK:         {maximumAttemptCount: math.MaxInt, hasBackoff: true},
}

// WithRetryPolicy returns a client that follows policy and shares c's connections.
func (c *Client) WithRetryPolicy(policy RetryPolicy) (*Client, error) {
	rules, isKnown := retryRulesByPolicy[policy]
	if !isKnown {
		return nil, fmt.Errorf("retry policy %q must be one of always, errors, never, immediately and sdk", policy)
	}
	other := c.WithBucket(c.options.Bucket)
	other.retryRules, other.sdkClients = rules, nil
	if policy == RetrySDK {
		other.sdkClients = newSDKClients(other)
	}
	return other, nil
}

func isRetryable(status int) bool {
	return status >= 500 && status != http.StatusNotImplemented ||
		status == http.StatusRequestTimeout || status == http.StatusConflict || status == http.StatusTooManyRequests
}

// getRetryableError describes a response for which isRetryable holds. The response to a HEAD has no error code.
func (r *Response) getRetryableError() error {
	if r.Status == http.StatusServiceUnavailable && (len(r.Body) == 0 || bytes.Contains(r.Body, []byte("<Code>SlowDown</Code>"))) {
		return ErrThrottled
	}
	return r.GetError()
}
