package reapi

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/bazel"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/gateway/traffic"
	"tenure/internal/platform/knownissue"
)

const zstdKind = "compressed-blobs/zstd"

// buildBomb returns a zstd frame of 4 GiB of zeros in 128 KiB, with a window of 2 to the power of 10 plus windowExponent.
func buildBomb(windowExponent byte) []byte {
	repeatedBlock := []byte{0x02, 0x00, 0x10, 0} // 128 KiB of one byte.
	return append(append([]byte{0x28, 0xb5, 0x2f, 0xfd, 0, windowExponent << 3}, bytes.Repeat(repeatedBlock, 1<<15)...), 1, 0, 0)
}

func TestDecompressionIsBounded(t *testing.T) {
	f := startFixture(t, nil)
	for _, size := range []int{200_000, 1_000_000} {
		digest := reapitest.ComputeDigest(make([]byte, size))
		name := f.FormatWriteName(zstdKind, digest)
		requireCode(t, codes.InvalidArgument, "digest", getError(f.WriteResource(name, buildBomb(10))))
		requireCode(t, codes.InvalidArgument, "window", getError(f.WriteResource(name, buildBomb(20))))
		requireCode(t, codes.InvalidArgument, "the upload exceeds", getError(f.WriteResource(name, bytes.Repeat(reapitest.Compress(nil), size))))
		results, err := f.UpdateEntries(&remote.BatchUpdateBlobsRequest_Request{Digest: digest, Data: buildBomb(10), Compressor: remote.Compressor_ZSTD})
		require.NoError(t, err)
		require.Equal(t, []codes.Code{codes.InvalidArgument}, results)
	}
	declared := &remote.BatchUpdateBlobsRequest_Request{Digest: reapitest.ComputeDigest([]byte("a")), Data: buildBomb(10), Compressor: remote.Compressor_ZSTD}
	declared.Digest.SizeBytes = 4 << 30
	requireCode(t, codes.InvalidArgument, "split it", getError(f.UpdateEntries(declared)))
	require.Empty(t, f.store.contents)
}

func TestUploadWithALargeWindowIsAccepted(t *testing.T) {
	f, data := startFixture(t, nil), reapitest.GenerateBlob(1_000_000)
	var compressed bytes.Buffer
	encoder, err := zstd.NewWriter(&compressed, zstd.WithWindowSize(32<<20), zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	require.NoError(t, getError(encoder.Write(data)))
	require.NoError(t, encoder.Close())
	require.NoError(t, getError(f.WriteResource(f.FormatWriteName(zstdKind, reapitest.ComputeDigest(data)), compressed.Bytes())))
}

func TestMessagesAreChargedBeforeTheyAreDecoded(t *testing.T) {
	f := startFixture(t, func(options *api.Options, _ *Options) { options.MaxBufferedBytes = 16 << 20 })
	requireCode(t, codes.Unavailable, "memory", f.WriteBatch(make([]byte, 10<<20)))
	// Each empty digest has two bytes in the message.
	requireCode(t, codes.Unavailable, "memory", getError(f.FindMissing(make([]*remote.Digest, 500_000)...)))
	statistics := f.server.counters.GetStatistics()
	require.EqualValues(t, 2, statistics.RejectedRequests)
	require.EqualValues(t, 2, statistics.RefusalCounts[traffic.RefusalOverload])
	require.NoError(t, f.WriteBatch(make([]byte, 1<<20)))
}

// Every read of such a result would be a miss.
func TestOversizedActionResultIsRefused(t *testing.T) {
	f := startFixture(t, nil)
	_, err := f.UpdateActionResult(f.Context, &remote.UpdateActionResultRequest{
		InstanceName: f.Instance, ActionDigest: reapitest.ComputeDigest([]byte("action")),
		ActionResult: &remote.ActionResult{StdoutRaw: make([]byte, bazel.MaxMessageBytes)},
	})
	requireCode(t, codes.InvalidArgument, "the limit is", err)
	require.Empty(t, f.store.contents)
}

// startUpload sends the first half of data.
func (f *fixture) startUpload(ctx context.Context, data []byte) bytestream.ByteStream_WriteClient {
	stream, err := f.Write(ctx)
	require.NoError(f.t, err)
	require.NoError(f.t, stream.Send(&bytestream.WriteRequest{ResourceName: f.FormatWriteName("blobs", reapitest.ComputeDigest(data)), Data: data[:len(data)/2]}))
	return stream
}

// Eight uploads of 1 MB are in progress at once, under a budget of 64 MiB.
func TestBurstOfLargeCompressedUploadsIsStored(t *testing.T) {
	const uploadCount, firstBytes = 8, 1000
	f := startFixture(t, func(options *api.Options, _ *Options) { options.MaxBufferedBytes = 64 << 20 })
	data := reapitest.GenerateBlob(1_000_000)
	compressed, name := reapitest.Compress(data), f.FormatWriteName(zstdKind, reapitest.ComputeDigest(data))
	var streams []bytestream.ByteStream_WriteClient
	for range uploadCount {
		stream, err := f.Write(f.Context)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&bytestream.WriteRequest{ResourceName: name, Data: compressed[:firstBytes]}))
		streams = append(streams, stream)
	}
	time.Sleep(2 * time.Second) // A request waits for its memory for 1.5 s.
	var failures []error
	for _, stream := range streams {
		_ = stream.Send(&bytestream.WriteRequest{WriteOffset: firstBytes, Data: compressed[firstBytes:], FinishWrite: true})
		failures = append(failures, getError(stream.CloseAndRecv()))
	}
	knownissue.Report(t, 1475, errors.Join(failures...))
}

// Bazel's timeout covers a whole upload, so it abandons large ones.
func TestAbandonedUploadStoresNothing(t *testing.T) {
	f := startFixture(t, nil)
	for _, size := range []int{100_000, 1_000_000} {
		ctx, cancel := context.WithCancel(f.Context)
		f.startUpload(ctx, reapitest.GenerateBlob(size))
		f.waitForMemory(func(usedBytes int64) bool { return usedBytes > 0 })
		cancel()
		f.waitForMemory(func(usedBytes int64) bool { return usedBytes == 0 })
	}
	require.Empty(t, f.store.contents)
	written := f.server.counters.GetStatistics().Operations[0]
	require.Equal(t, map[int]uint64{statusClientClosed: 2}, written.StatusCounts)
	require.Zero(t, written.ServerErrorCount)
}

func TestStalledUploadTimesOut(t *testing.T) {
	f := startFixture(t, func(_ *api.Options, options *Options) { options.StallTimeout = 200 * time.Millisecond })
	for _, size := range []int{10_000, 1_000_000} {
		stream, err := f.Write(f.Context)
		require.NoError(t, err)
		data := reapitest.GenerateBlob(size)
		_ = stream.Send(&bytestream.WriteRequest{ResourceName: f.FormatWriteName("blobs", reapitest.ComputeDigest(data)), Data: data[:5000]})
		requireCode(t, codes.DeadlineExceeded, "within the timeout", stream.RecvMsg(new(bytestream.WriteResponse)))
	}
}

func TestUnreadResponseStaysCharged(t *testing.T) {
	f, data := startFixture(t, nil), reapitest.GenerateBlob(3_000_000)
	require.NoError(t, f.WriteBatch(data))
	f.waitForMemory(func(usedBytes int64) bool { return usedBytes == 0 })
	client := f.dialServer(rootAuthorization, grpc.WithStaticStreamWindowSize(64<<10))
	stream, err := client.Connection.NewStream(client.Context, &grpc.StreamDesc{}, remote.ContentAddressableStorage_BatchReadBlobs_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(&remote.BatchReadBlobsRequest{InstanceName: f.Instance, Digests: []*remote.Digest{reapitest.ComputeDigest(data)}}))
	require.NoError(t, getError(stream.Header()))
	require.Greater(t, f.server.service.GetMemoryBudget().GetUsedBytes(), int64(len(data)))
	response := new(remote.BatchReadBlobsResponse)
	require.NoError(t, stream.RecvMsg(response))
	require.True(t, bytes.Equal(data, response.GetResponses()[0].GetData()))
}

func TestShutdownFinishesTheCallsInProgress(t *testing.T) {
	f, data := startFixture(t, nil), reapitest.GenerateBlob(100_000)
	stream := f.startUpload(f.Context, data)
	f.waitForMemory(func(usedBytes int64) bool { return usedBytes > 0 })
	stopped := make(chan error)
	go func() { stopped <- f.server.Shutdown(t.Context()) }()
	require.Eventually(t, func() bool { return getError(f.ReadCapabilities()) != nil }, waitTimeout, time.Millisecond)
	require.NoError(t, stream.Send(&bytestream.WriteRequest{WriteOffset: 50_000, Data: data[50_000:], FinishWrite: true}))
	require.NoError(t, getError(stream.CloseAndRecv()))
	require.NoError(t, <-stopped)
	require.Len(t, f.store.contents, 1)
}

func TestSecretsNeedAConfidentialChannel(t *testing.T) {
	for _, proxyTerminatesTLS := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			f := startFixture(t, func(_ *api.Options, options *Options) { options.ProxyTerminatesTLS = proxyTerminatesTLS })
			sendWithHeader := func(name, value string) error {
				client := *f.Client
				client.Context = metadata.AppendToOutgoingContext(client.Context, name, value)
				return getError(client.ReadCapabilities())
			}
			requireCode(t, codes.PermissionDenied, "need TLS", sendWithHeader("x-forwarded-proto", "http"))
			require.Equal(t, proxyTerminatesTLS, sendWithHeader("x-forwarded-for", "192.0.2.1") == nil)
		})
	}
}
