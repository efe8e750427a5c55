// Package reapitest is a client of Bazel's cache protocol for tests.
package reapitest

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// ChunkBytes is the size of Bazel's WriteRequests.
const ChunkBytes = 16 << 10

// Client calls one cache through one connection.
type Client struct {
	remote.CapabilitiesClient
	remote.ActionCacheClient
	remote.ContentAddressableStorageClient
	bytestream.ByteStreamClient
	Connection *grpc.ClientConn
	// Context has the credentials.
	Context  context.Context //nolint:containedctx // It is that of the test.
	Instance string
}

// Dial returns a Client that sends authorization, unless that is empty. It uses no TLS unless options say so.
func Dial(t testing.TB, address, instance, authorization string, options ...grpc.DialOption) *Client {
	defaults := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()}
	connection, err := grpc.NewClient("passthrough:///"+address, append(defaults, options...)...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	ctx := t.Context()
	if authorization != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", authorization)
	}
	return &Client{
		remote.NewCapabilitiesClient(connection), remote.NewActionCacheClient(connection), remote.NewContentAddressableStorageClient(connection),
		bytestream.NewByteStreamClient(connection), connection, ctx, instance,
	}
}

// SelectInstance returns a Client of another cache on the same connection.
func (c Client) SelectInstance(instance string) *Client {
	c.Instance = instance
	return &c
}

// ComputeDigest returns the digest of data.
func ComputeDigest(data []byte) *remote.Digest {
	sum := sha256.Sum256(data)
	return &remote.Digest{Hash: hex.EncodeToString(sum[:]), SizeBytes: int64(len(data))}
}

// GenerateBlob returns size bytes that zstd shrinks to about half. From 32 bytes on, no two results are equal.
func GenerateBlob(size int) []byte {
	data := make([]byte, size)
	_, _ = mathrand.NewChaCha8([32]byte([]byte(rand.Text() + rand.Text()))).Read(data)
	for offset := 256; offset < size; offset += 512 {
		copy(data[offset:], data[offset-256:offset])
	}
	return data
}

// EncodeMessage returns the blob of message.
func EncodeMessage(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) { return zstd.NewWriter(nil, zstd.WithZeroFrames(true)) })
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) { return zstd.NewReader(nil) })
)

// Compress returns data as one zstd frame.
func Compress(data []byte) []byte {
	encoder, _ := getEncoder()
	return encoder.EncodeAll(data, nil)
}

// Decompress takes any number of frames.
func Decompress(compressed []byte) ([]byte, error) {
	decoder, _ := getDecoder()
	return decoder.DecodeAll(compressed, nil)
}

// FormatReadName returns a resource name. kind is "blobs" or "compressed-blobs/zstd".
func (c *Client) FormatReadName(kind string, digest *remote.Digest) string {
	return strings.TrimPrefix(fmt.Sprintf("%s/%s/%s/%d", c.Instance, kind, digest.GetHash(), digest.GetSizeBytes()), "/")
}

// FormatWriteName is FormatReadName for an upload.
func (c *Client) FormatWriteName(kind string, digest *remote.Digest) string {
	return c.FormatReadName("uploads/8c2f1a54-0d1e-4b7a-9c63-5e0f7d2b9a41/"+kind, digest)
}

// SendRequests makes one upload, and returns its committed size.
func (c *Client) SendRequests(requests ...*bytestream.WriteRequest) (int64, error) {
	stream, err := c.Write(c.Context)
	if err != nil {
		return 0, err
	}
	for _, request := range requests {
		if stream.Send(request) != nil { // The server has answered.
			break
		}
	}
	response, err := stream.CloseAndRecv()
	return response.GetCommittedSize(), err
}

// WriteResource uploads data as Bazel does.
func (c *Client) WriteResource(name string, data []byte) (int64, error) {
	var requests []*bytestream.WriteRequest
	for offset := 0; offset == 0 || offset < len(data); offset += ChunkBytes {
		end := min(offset+ChunkBytes, len(data))
		requests = append(requests, &bytestream.WriteRequest{WriteOffset: int64(offset), Data: data[offset:end], FinishWrite: end == len(data)})
	}
	requests[0].ResourceName = name
	return c.SendRequests(requests...)
}

// WriteBlob uploads data through ByteStream.
func (c *Client) WriteBlob(data []byte) (int64, error) {
	return c.WriteResource(c.FormatWriteName("blobs", ComputeDigest(data)), data)
}

// ReadResource returns the data of all responses.
func (c *Client) ReadResource(name string, offset, limit int64) (data []byte, err error) {
	stream, err := c.Read(c.Context, &bytestream.ReadRequest{ResourceName: name, ReadOffset: offset, ReadLimit: limit})
	for err == nil {
		var response *bytestream.ReadResponse
		response, err = stream.Recv()
		data = append(data, response.GetData()...)
	}
	if errors.Is(err, io.EOF) {
		return data, nil
	}
	return nil, err
}

// ReadBlob downloads a blob through ByteStream.
func (c *Client) ReadBlob(digest *remote.Digest) ([]byte, error) {
	return c.ReadResource(c.FormatReadName("blobs", digest), 0, 0)
}

// FindMissing returns the missing ones of digests.
func (c *Client) FindMissing(digests ...*remote.Digest) ([]*remote.Digest, error) {
	response, err := c.FindMissingBlobs(c.Context, &remote.FindMissingBlobsRequest{InstanceName: c.Instance, BlobDigests: digests})
	return response.GetMissingBlobDigests(), err
}

// UpdateEntries returns the code of each entry of a batch.
func (c *Client) UpdateEntries(entries ...*remote.BatchUpdateBlobsRequest_Request) (results []codes.Code, err error) {
	response, err := c.BatchUpdateBlobs(c.Context, &remote.BatchUpdateBlobsRequest{InstanceName: c.Instance, Requests: entries})
	for _, entry := range response.GetResponses() {
		results = append(results, codes.Code(entry.GetStatus().GetCode()))
	}
	return results, err
}

// WriteBatch uploads blobs in one call, and returns the first error.
func (c *Client) WriteBatch(blobs ...[]byte) error {
	var entries []*remote.BatchUpdateBlobsRequest_Request
	for _, data := range blobs {
		entries = append(entries, &remote.BatchUpdateBlobsRequest_Request{Digest: ComputeDigest(data), Data: data})
	}
	results, err := c.UpdateEntries(entries...)
	for index := 0; err == nil && index < len(blobs); index++ {
		err = status.Error(results[index], "an entry of the batch has failed")
	}
	return err
}

// ReadBatch returns the response for each of digests.
func (c *Client) ReadBatch(digests []*remote.Digest, compressors ...remote.Compressor_Value) ([]*remote.BatchReadBlobsResponse_Response, error) {
	response, err := c.BatchReadBlobs(c.Context, &remote.BatchReadBlobsRequest{InstanceName: c.Instance, Digests: digests, AcceptableCompressors: compressors})
	return response.GetResponses(), err
}

// WriteResult stores the result of action.
func (c *Client) WriteResult(action *remote.Digest, result *remote.ActionResult) error {
	_, err := c.UpdateActionResult(c.Context, &remote.UpdateActionResultRequest{InstanceName: c.Instance, ActionDigest: action, ActionResult: result},
		grpc.MaxCallRecvMsgSize(32<<20))
	return err
}

// ReadResult returns the result of action.
func (c *Client) ReadResult(action *remote.Digest) (*remote.ActionResult, error) {
	return c.GetActionResult(c.Context, &remote.GetActionResultRequest{InstanceName: c.Instance, ActionDigest: action}, grpc.MaxCallRecvMsgSize(32<<20))
}

// ReadCapabilities returns those of the cache.
func (c *Client) ReadCapabilities() (*remote.ServerCapabilities, error) {
	return c.GetCapabilities(c.Context, &remote.GetCapabilitiesRequest{InstanceName: c.Instance})
}
