package reapi

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/reapi/reapitest"
)

const (
	findMissingMethod = remote.ContentAddressableStorage_FindMissingBlobs_FullMethodName
	readMethod        = "/google.bytestream.ByteStream/Read"
	writeMethod       = "/google.bytestream.ByteStream/Write"
)

// rawClient sends frames that no gRPC library would.
type rawClient struct {
	t             *testing.T
	socket        net.Conn
	framer        *http2.Framer
	authorization string
	nextStreamID  uint32
}

func (f *fixture) dialSocket() net.Conn {
	socket, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = socket.Close() })
	require.NoError(f.t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	return socket
}

// dialRaw lets the server send windowBytes in each stream.
func (f *fixture) dialRaw(authorization string, windowBytes uint32) *rawClient {
	socket := f.dialSocket()
	c := &rawClient{t: f.t, socket: socket, framer: http2.NewFramer(socket, socket), authorization: authorization, nextStreamID: 1}
	c.framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	require.NoError(f.t, getError(io.WriteString(socket, http2.ClientPreface)))
	require.NoError(f.t, c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes}))
	require.NoError(f.t, c.framer.WriteWindowUpdate(0, 1<<30))
	return c
}

func (c *rawClient) startCall(method string, extraHeaders ...string) (streamID uint32) {
	var block bytes.Buffer
	headers := append([]string{":method", "POST", ":scheme", "http", ":path", method, ":authority", "test", "content-type", "application/grpc"}, extraHeaders...)
	if c.authorization != "" {
		headers = append(headers, "authorization", c.authorization)
	}
	for encoder := hpack.NewEncoder(&block); len(headers) > 0; headers = headers[2:] {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: headers[0], Value: headers[1], Sensitive: true}))
	}
	streamID, c.nextStreamID = c.nextStreamID, c.nextStreamID+2
	require.NoError(c.t, c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true}))
	return streamID
}

func encodeLength(length int) []byte { return binary.BigEndian.AppendUint32([]byte{0}, uint32(length)) }

func (c *rawClient) sendRequest(streamID uint32, encoded []byte, isLast bool) {
	require.NoError(c.t, c.framer.WriteData(streamID, isLast, append(encodeLength(len(encoded)), encoded...)))
}

// readCode returns the status of the next call that ends.
func (c *rawClient) readCode() codes.Code {
	for {
		frame, err := c.framer.ReadFrame()
		require.NoError(c.t, err)
		if headers, isHeaders := frame.(*http2.MetaHeadersFrame); isHeaders && headers.StreamEnded() {
			for _, field := range headers.Fields {
				if code, err := strconv.Atoi(field.Value); err == nil && field.Name == "grpc-status" {
					return codes.Code(code)
				}
			}
		}
	}
}

func (f *fixture) waitForCalls(count int64) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.server.counters.GetStatistics().RequestsInFlight == count }, waitTimeout, time.Millisecond)
}

// startUnreadDownloads returns once each of count calls has ended, with its response still in the transport.
func (f *fixture) startUnreadDownloads(count, blobBytes int) *rawClient {
	data := reapitest.GenerateBlob(blobBytes)
	require.NoError(f.t, f.WriteBatch(data))
	client := f.dialRaw(rootAuthorization, 0)
	request := reapitest.EncodeMessage(&bytestream.ReadRequest{ResourceName: f.FormatReadName("blobs", reapitest.ComputeDigest(data))})
	for range count {
		client.sendRequest(client.startCall(readMethod), request, true)
		for isAnswered := false; !isAnswered; {
			frame, err := client.framer.ReadFrame()
			require.NoError(f.t, err)
			_, isAnswered = frame.(*http2.MetaHeadersFrame)
		}
	}
	f.waitForCalls(0)
	return client
}

func TestPaddedFramesAreCharged(t *testing.T) {
	const limitBytes, paddingBytes = 4 << 20, 255
	f := startFixture(t, func(options *api.Options, _ *Options) { options.MaxBufferedBytes = limitBytes })
	client := f.dialRaw("", 1<<16)
	streamID := client.startCall(findMissingMethod)
	require.NoError(t, client.framer.WriteData(streamID, false, encodeLength(100_000)))
	sendPadding := func(byteCount int) {
		for range byteCount / paddingBytes {
			require.NoError(t, client.framer.WriteDataPadded(streamID, false, []byte{0}, make([]byte, paddingBytes)))
		}
	}
	sendPadding(limitBytes / 4)
	f.waitForMemory(func(usedBytes int64) bool { return usedBytes > limitBytes/4 })
	sendPadding(limitBytes)
	require.Equal(t, codes.Unavailable, client.readCode())
}

func TestPaddedUploadIsStored(t *testing.T) {
	f, data := startFixture(t, nil), reapitest.GenerateBlob(500)
	request := reapitest.EncodeMessage(&bytestream.WriteRequest{
		ResourceName: f.FormatWriteName("blobs", reapitest.ComputeDigest(data)), Data: data, FinishWrite: true,
	})
	client := f.dialRaw(rootAuthorization, 1<<16)
	streamID := client.startCall(writeMethod)
	for index, value := range append(encodeLength(len(request)), request...) {
		require.NoError(t, client.framer.WriteDataPadded(streamID, false, []byte{value}, make([]byte, index%256)))
	}
	require.Equal(t, codes.OK, client.readCode())
	f.waitForMemory(func(usedBytes int64) bool { return usedBytes == 0 })
}

func TestHeadersAreCharged(t *testing.T) {
	f := startFixture(t, nil)
	client, budget := f.dialRaw("", 1<<16), f.server.service.GetMemoryBudget()
	client.startCall(findMissingMethod)
	f.waitForCalls(1)
	callBytes := budget.GetUsedBytes()
	client.startCall(findMissingMethod, "x-large", strings.Repeat("0", 20_000))
	f.waitForMemory(func(usedBytes int64) bool { return usedBytes >= 2*callBytes+20_000 })
}

func TestUnreadSmallResponsesStayChargedUntilTheirStreamsEnd(t *testing.T) {
	const callCount, blobBytes = 20, 60_000
	f := startFixture(t, nil)
	for _, endStreams := range []func(*rawClient){
		func(client *rawClient) { require.NoError(t, client.socket.Close()) },
		func(client *rawClient) {
			for streamID := uint32(1); streamID < client.nextStreamID; streamID += 2 {
				require.NoError(t, client.framer.WriteRSTStream(streamID, http2.ErrCodeCancel))
			}
		},
		func(client *rawClient) {
			require.NoError(t, client.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
			for range callCount {
				require.Equal(t, codes.OK, client.readCode())
			}
		},
	} {
		client := f.startUnreadDownloads(callCount, blobBytes)
		require.Greater(t, f.server.service.GetMemoryBudget().GetUsedBytes(), int64(callCount*blobBytes))
		endStreams(client)
		f.waitForMemory(func(usedBytes int64) bool { return usedBytes == 0 })
	}
}

func TestUnreadResponseClosesItsConnection(t *testing.T) {
	f := startFixture(t, func(_ *api.Options, options *Options) { options.StallTimeout = time.Second })
	for _, blobBytes := range []int{100, 3_000_000} {
		data := reapitest.GenerateBlob(blobBytes)
		f.store.runLocked(func() { f.store.contents["cas/"+reapitest.ComputeDigest(data).GetHash()] = data })
		client := f.dialRaw(rootAuthorization, 0)
		request := &bytestream.ReadRequest{ResourceName: f.FormatReadName("blobs", reapitest.ComputeDigest(data))}
		client.sendRequest(client.startCall(readMethod), reapitest.EncodeMessage(request), true)
		require.NoError(t, getError(io.Copy(io.Discard, client.socket)))
		f.waitForMemory(func(usedBytes int64) bool { return usedBytes == 0 })
	}
}

func TestConnectionsWithoutAnAuthorizedCallYield(t *testing.T) {
	const maxConnections = 8
	for name, openConnection := range map[string]func(*fixture){
		"silent":         func(f *fixture) { f.dialSocket() },
		"preface":        func(f *fixture) { f.dialRaw("", 0) },
		"anonymous call": func(f *fixture) { f.dialRaw("", 0).startCall(findMissingMethod) },
		"idle": func(f *fixture) {
			client := f.dialRaw(rootAuthorization, 1<<16)
			client.sendRequest(client.startCall(findMissingMethod), nil, true)
			require.Equal(f.t, codes.OK, client.readCode())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, func(_ *api.Options, options *Options) {
				options.MaxConnections, options.HeaderTimeout, options.StallTimeout = maxConnections, time.Hour, time.Hour
			})
			busy := f.dialRaw(rootAuthorization, 1<<16)
			streamID := busy.startCall(findMissingMethod)
			f.waitForCalls(1)
			for range maxConnections + 2 {
				openConnection(f)
			}
			require.NoError(t, getError(f.ReadCapabilities()))
			require.LessOrEqual(t, f.server.counters.OpenConnections.Load(), int64(maxConnections))
			busy.sendRequest(streamID, nil, true)
			require.Equal(t, codes.OK, busy.readCode(), "a connection with an authorized call stays")
		})
	}
}

func TestConnectionIsRefusedWhileAllOthersAreBusy(t *testing.T) {
	f := startFixture(t, func(_ *api.Options, options *Options) { options.MaxConnections, options.StallTimeout = 1, time.Hour })
	f.dialRaw(rootAuthorization, 1<<16).startCall(findMissingMethod)
	f.waitForCalls(1)
	received, err := io.ReadAll(f.dialSocket())
	require.NoError(t, err)
	require.Empty(t, received)
}

func TestStalledAnonymousCallsYield(t *testing.T) {
	const limitBytes = 4 << 20
	f := startFixture(t, func(apiOptions *api.Options, options *Options) {
		apiOptions.MaxBufferedBytes, options.StallTimeout = limitBytes, time.Hour
	})
	client := f.dialRaw("", 1<<16)
	for range limitBytes * 7 / 8 / streamBytes {
		client.startCall(findMissingMethod)
	}
	require.Equal(t, codes.Unavailable, client.readCode())
	require.Eventually(t, func() bool {
		other := f.server.service.NewRequest()
		defer other.Memory.Release()
		return other.AdmitMemory(admission.KindSmall, admission.KindLarge) == nil && other.Memory.ReserveMemory(admission.RequestBytes, 0)
	}, waitTimeout, time.Millisecond, "the anonymous share of the S3 port is separate")
	time.Sleep(http1.MinIdleTime)
	// The batch needs more than the stalled calls leave.
	require.Eventually(t, func() bool { return f.WriteBatch(make([]byte, 900<<10)) == nil }, waitTimeout, 10*time.Millisecond)
}

// Bazel starts all calls of an output directory before it sends their data.
func TestBurstOfUploadsWaitsForMemory(t *testing.T) {
	const connectionCount, callCount = 10, 100
	f := startFixture(t, func(options *api.Options, _ *Options) { options.MaxBufferedBytes = 32 << 20 })
	var clients []*rawClient
	for range connectionCount {
		client := f.dialRaw(rootAuthorization, 1<<16)
		for range callCount {
			client.startCall(writeMethod)
		}
		clients = append(clients, client)
	}
	for _, client := range clients {
		for streamID := uint32(1); streamID < client.nextStreamID; streamID += 2 {
			data := reapitest.GenerateBlob(1000)
			request := &bytestream.WriteRequest{ResourceName: f.FormatWriteName("blobs", reapitest.ComputeDigest(data)), Data: data, FinishWrite: true}
			client.sendRequest(streamID, reapitest.EncodeMessage(request), true)
		}
	}
	for _, client := range clients {
		for range callCount {
			require.Equal(t, codes.OK, client.readCode())
		}
	}
}

// Bug 1521. The frames of the sender's waiting calls fill their share once the upload has its memory.
func TestBegunUploadIsNeitherPausedNorRefused(t *testing.T) {
	for _, sizes := range []struct{ blobBytes, requestBytes int }{{200_000, 16_384}, {200_000, 200_000}, {2_000_000, 16_384}, {2_000_000, 1 << 20}} {
		t.Run(fmt.Sprintf("%+v", sizes), func(t *testing.T) { testBegunUpload(t, sizes.blobBytes, sizes.requestBytes) })
	}
}

func testBegunUpload(t *testing.T, blobBytes, requestBytes int) {
	f := startFixture(t, func(options *api.Options, _ *Options) { options.MaxBufferedBytes = 32 << 20 })
	data, budget := reapitest.GenerateBlob(blobBytes), f.server.service.GetMemoryBudget()
	name := f.FormatWriteName("blobs", reapitest.ComputeDigest(data))
	var input []byte
	for offset := 0; offset < len(data); offset += requestBytes {
		end := min(offset+requestBytes, len(data))
		request := reapitest.EncodeMessage(&bytestream.WriteRequest{
			ResourceName: name, WriteOffset: int64(offset), Data: data[offset:end], FinishWrite: end == len(data),
		})
		input = append(append(input, encodeLength(len(request))...), request...)
	}
	client := f.dialRaw(rootAuthorization, 1<<16)
	streamID, windowBytes := client.startCall(writeMethod), streamWindowBytes
	sendInput := func(part []byte) {
		for frame := range slices.Chunk(part, maxFrameBytes) {
			for windowBytes < len(frame) {
				received, err := client.framer.ReadFrame()
				require.NoError(t, err)
				require.NotEqual(t, http2.FrameHeaders, received.Header().Type, "the call has ended early")
				if update, isUpdate := received.(*http2.WindowUpdateFrame); isUpdate && update.StreamID == streamID {
					windowBytes += int(update.Increment)
				}
			}
			require.NoError(t, client.framer.WriteData(streamID, false, frame))
			windowBytes -= len(frame)
		}
	}
	sendInput(input[:2*maxFrameBytes])
	f.waitForMemory(func(usedBytes int64) bool { return usedBytes > 200_000 })

	waiting := budget.NewReservation()
	defer waiting.Release()
	require.NoError(t, waiting.IdentifySender("root", admission.KindStream, admission.KindStream))
	require.True(t, waiting.ReserveMemory(26<<20, 0))
	require.False(t, waiting.ReserveMemory(1, 0))
	sendInput(input[2*maxFrameBytes:])
	require.Equal(t, codes.OK, client.readCode())
}
