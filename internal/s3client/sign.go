package s3client

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"tenure/internal/sigv4"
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

// buildRequest fills target with request, signed for host at the current time.
func (c *Client) buildRequest(target *fasthttp.Request, host *fasthttp.HostClient, request *Request, payloadHash []byte) {
	// One allocation holds the timestamp, the URL and the canonical request.
	storage := time.Now().UTC().AppendFormat(make([]byte, 0, 1024), sigv4.TimeFormat)
	timestamp := storage
	storage = append(storage, "http"...)
	if host.IsTLS {
		storage = append(storage, 's')
	}
	storage = append(append(storage, "://"...), host.Addr...)
	pathOffset := len(storage)
	storage = sigv4.AppendEncodedPath(append(storage, '/'), c.options.Bucket)
	if request.Key != "" {
		storage = sigv4.AppendEncodedPath(append(storage, '/'), request.Key)
	}
	signed := sigv4.Request{Method: []byte(request.Method), Path: storage[pathOffset:], PayloadHash: payloadHash}
	if len(request.Query) > 0 {
		signed.Query = []byte(strings.ReplaceAll(request.Query.Encode(), "+", "%20"))
		storage = append(append(storage, '?'), signed.Query...)
	}
	target.SetRequestURIBytes(storage[len(timestamp):])
	target.Header.SetMethod(request.Method)
	target.Header.SetNoDefaultContentType(true)
	target.SetBodyRaw(request.Body)

	signed.Headers = make([]sigv4.Header, 0, 6)
	addHeader := func(name, value string) {
		storage = append(append(storage, name...), value...)
		text := storage[len(storage)-len(name)-len(value):]
		signed.Headers = append(signed.Headers, sigv4.Header{Name: text[:len(name)], Value: text[len(name):]})
		target.Header.Set(name, value)
	}
	addHeader("host", host.Addr)
	if request.ID != "" {
		addHeader("idempotency-key", request.ID)
	}
	if request.IfMatch != "" {
		addHeader("if-match", `"`+request.IfMatch+`"`)
	}
	if request.IfAbsent {
		addHeader("if-none-match", "*")
	}
	addHeader("x-amz-content-sha256", string(payloadHash))
	addHeader("x-amz-date", string(timestamp))
	key := c.signingKeys.GetKey(nil, timestamp[:dateLength], []byte(c.options.Region), func() string { return c.options.SecretKey })
	target.Header.SetBytesV(fasthttp.HeaderAuthorization, signed.AppendAuthorization(storage[len(storage):], c.options.AccessKey, key, timestamp))
}
