package s3client

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"tenure/clients/publisher"
	"tenure/internal/gateway/sigv4"
)

// DoPipelined sends requests on one connection to the endpoint of the first, within its Timeout, and without waiting for responses. It makes one
// attempt, and passes each response to handleResponse as it arrives. If that is not final or never arrives, err wraps ErrNoAnswer.
func (c *Client) DoPipelined(requests []*Request, handleResponse func(index int, response *Response, err error)) {
	now, target := time.Now(), c.endpoints[requests[0].EndpointIndex%len(c.endpoints)]
	deadline := now.Add(cmp.Or(requests[0].Timeout, c.options.AttemptTimeout))
	connection, connectionErr := target.acquireConnection(now, deadline)
	if connectionErr == nil {
		defer connection.socket.Close()
		var output net.Buffers
		for _, request := range requests {
			output = append(output, c.appendHead(nil, target.host, request, c.getPayloadHash(request.Body), now), request.Body)
		}
		connectionErr = connection.socket.SetDeadline(deadline)
		go func() { _, _ = output.WriteTo(connection.socket) }() // After an error, a read fails too.
	}
	for index, request := range requests {
		response := &Response{AttemptCount: 1}
		if connectionErr == nil {
			connectionErr = connection.readResponse(request, response)
		}
		err := connectionErr
		if err == nil && isRetryable(response.Status) {
			err = response.getRetryableError()
		}
		if err != nil {
			err = fmt.Errorf("pipelined %s %q to %s: %w: %w", request.Method, request.Key, target.host, ErrNoAnswer, err)
		}
		handleResponse(index, response, err)
	}
}

// GetPublisherOptions returns the options of a publisher of key that begins with the endpoint at endpointIndex. It signs with the AWS SDK.
func (c *Client) GetPublisherOptions(key string, endpointIndex int) publisher.Options {
	options := publisher.Options{TLS: c.options.TLS, Timeout: c.options.Timeout}
	for index := range c.endpoints {
		target, scheme := c.endpoints[(endpointIndex+index)%len(c.endpoints)], "http://"
		if target.tlsConfig != nil {
			scheme = "https://"
		}
		options.URLs = append(options.URLs, scheme+target.host+"/"+string(sigv4.AppendEncodedPath(nil, c.options.Bucket+"/"+key)))
	}
	credentials := aws.Credentials{AccessKeyID: c.options.AccessKey, SecretAccessKey: c.options.SecretKey, SessionToken: c.options.SessionToken}
	requestSigner := signer.NewSigner(func(options *signer.SignerOptions) { options.DisableURIPathEscaping = true })
	options.Sign = func(request *http.Request, body []byte) error {
		payloadHash := sigv4.UnsignedPayload
		if !c.options.UnsignedPayload {
			digest := sha256.Sum256(body)
			payloadHash = hex.EncodeToString(digest[:])
		}
		request.Header.Set("X-Amz-Content-Sha256", payloadHash)
		return requestSigner.SignHTTP(request.Context(), credentials, request, payloadHash, "s3", c.options.Region, time.Now())
	}
	return options
}
