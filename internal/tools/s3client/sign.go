package s3client

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tenure/internal/gateway/sigv4"
)

const dateLength = len("YYYYMMDD")

func (c *Client) getPayloadHash(body []byte) []byte {
	switch {
	case len(body) == 0:
		return []byte(sigv4.EmptyPayloadHash)
	case c.options.UnsignedPayload:
		return []byte(sigv4.UnsignedPayload)
	}
	digest := sha256.Sum256(body)
	return hex.AppendEncode(nil, digest[:])
}

// appendHead appends the request line and the headers of request, signed for host at the time now.
func (c *Client) appendHead(head []byte, host string, request *Request, payloadHash []byte, now time.Time) []byte {
	head = append(head, request.Method...)
	signed := sigv4.Request{Method: head[len(head)-len(request.Method):], PayloadHash: payloadHash, Headers: make([]sigv4.Header, 0, 7)}
	pathOffset := len(head) + 1
	head = sigv4.AppendEncodedPath(append(head, " /"...), c.options.Bucket)
	if request.Key != "" {
		head = sigv4.AppendEncodedPath(append(head, '/'), request.Key)
	}
	signed.Path = head[pathOffset:]
	if len(request.Query) > 0 {
		signed.Query = []byte(strings.ReplaceAll(request.Query.Encode(), "+", "%20"))
		head = append(append(head, '?'), signed.Query...)
	}
	head = append(head, " HTTP/1.1\r\n"...)

	appendSignedHeader := func(name, value string) {
		head = append(append(append(head, name...), ": "...), value...)
		line := head[len(head)-len(name)-len(": ")-len(value):]
		signed.Headers = append(signed.Headers, sigv4.Header{Name: line[:len(name)], Value: line[len(line)-len(value):]})
		head = append(head, "\r\n"...)
	}
	appendSignedHeader("host", host)
	if request.ID != "" {
		appendSignedHeader("idempotency-key", request.ID)
	}
	if request.IfMatch != "" {
		appendSignedHeader("if-match", `"`+request.IfMatch+`"`)
	}
	if request.IfAbsent {
		appendSignedHeader("if-none-match", "*")
	}
	state := c.getSigningState(now)
	appendSignedHeader("x-amz-content-sha256", string(payloadHash))
	appendSignedHeader("x-amz-date", string(state.timestamp))
	if c.options.SessionToken != "" {
		appendSignedHeader("x-amz-security-token", c.options.SessionToken)
	}
	if len(request.Headers) > 0 {
		for name, value := range request.Headers {
			appendSignedHeader(name, value)
		}
		slices.SortFunc(signed.Headers, func(left, right sigv4.Header) int { return bytes.Compare(left.Name, right.Name) })
	}
	if request.Method == http.MethodPut || request.Method == http.MethodPost || request.Method == http.MethodPatch {
		head = append(strconv.AppendInt(append(head, "content-length: "...), int64(len(request.Body)), 10), "\r\n"...)
	}
	head = signed.AppendAuthorization(append(head, "authorization: "...), c.options.AccessKey, state.key, state.timestamp)
	return append(head, "\r\n\r\n"...)
}

// signingState is what all requests of one second share.
type signingState struct {
	unixSeconds int64
	timestamp   []byte
	key         *sigv4.Key
}

func (c *Client) getSigningState(now time.Time) *signingState {
	state := c.signingState.Load()
	if state == nil || state.unixSeconds != now.Unix() {
		timestamp := now.UTC().Format(sigv4.TimeFormat)
		state = &signingState{unixSeconds: now.Unix(), timestamp: []byte(timestamp), key: sigv4.NewKey(c.options.SecretKey, timestamp[:dateLength], c.options.Region)}
		c.signingState.Store(state)
	}
	return state
}
