package sts

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"tenure/internal/gateway/session"
)

// Exchange is a call of AssumeRoleWithWebIdentity.
type Exchange struct {
	Endpoint, RoleARN, SessionName, Token string
	// Duration is 0 for the role's default.
	Duration time.Duration
}

// IsRetryable reports whether another attempt may succeed.
func (e *Error) IsRetryable() bool {
	return e.Status >= http.StatusInternalServerError || e.Code == "IDPCommunicationError"
}

// Send makes one attempt. A refusal is an *Error.
func (e *Exchange) Send(ctx context.Context, client *http.Client) (credentials session.Credentials, err error) {
	form := url.Values{
		"Action": {actionAssume}, "Version": {apiVersion}, "RoleArn": {e.RoleARN}, "RoleSessionName": {e.SessionName}, "WebIdentityToken": {e.Token},
	}
	if e.Duration != 0 {
		form.Set("DurationSeconds", strconv.FormatInt(int64(e.Duration/time.Second), 10))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.Endpoint, strings.NewReader(form.Encode()))
	if err != nil {
		return credentials, err
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	reply, err := client.Do(request)
	if err != nil {
		return credentials, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(io.LimitReader(reply.Body, MaxRequestBytes))
	if err != nil {
		return credentials, fmt.Errorf("read the response of %s: %w", e.Endpoint, err)
	}
	var success response
	if xml.Unmarshal(body, &success) == nil && success.Assumed != nil {
		result := success.Assumed
		return session.Credentials{
			AccessKeyID: result.AccessKeyID, SecretAccessKey: result.SecretAccessKey, SessionToken: result.SessionToken, ExpiresAt: result.ExpiresAt,
		}, nil
	}
	var failure errorResponse
	if xml.Unmarshal(body, &failure) == nil && failure.Detail.Code != "" {
		return credentials, newError(reply.StatusCode, failure.Detail.Code, "%s", failure.Detail.Message)
	}
	return credentials, newError(reply.StatusCode, "UnexpectedResponse", "%s answered with the HTTP status %d and no document of STS.", e.Endpoint,
		reply.StatusCode)
}
