package s3

import (
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/http1"

	"github.com/stretchr/testify/require"
)

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc + statistics.StackInuse)
}

// requireChargedMemory waits until the process has grown from initialBytes by no more than the budget's charge, and an allowance for each connection.
func (f *fixture) requireChargedMemory(initialBytes int64, connectionCount int) {
	const allowanceBytes = 16 << 10 // It covers both ends of an idle connection, and an idle task.
	require.Eventually(f.t, func() bool {
		return measureLiveBytes()-initialBytes <= f.memory.GetUsedBytes()+int64(connectionCount)*allowanceBytes
	}, 20*time.Second, 50*time.Millisecond)
}

func formatPaddedHead(request, framing string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: a\r\nUser-Agent: %s\r\n%s\r\n\r\n", request, strings.Repeat("a", http1.MaxHeadBytes-1000), framing)
}

func TestRefusedUploadsHoldNoMemory(t *testing.T) {
	const connectionCount = 200
	for _, framing := range []string{"Transfer-Encoding: chunked", "Content-Length: 100", "Content-Length: 1000000", "Content-Length: 1000000000"} {
		for _, budgetBytes := range []int64{0, 1 << 30} {
			t.Run(fmt.Sprint(framing, ",", budgetBytes), func(t *testing.T) {
				f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes, options.StallTimeout = budgetBytes, time.Hour })
				initialBytes := measureLiveBytes()
				for index := range connectionCount {
					if index%2 == 0 && strings.HasSuffix(framing, "chunked") { // The pools lose their buffers, so connections that still refer to one have different ones.
						measureLiveBytes()
					}
					require.Contains(t, []int{401, 503}, f.openConnection().sendText(formatPaddedHead("PUT /bucket/key", framing)+"10\r\na").readReply().status)
				}
				f.requireChargedMemory(initialBytes, connectionCount)
				waitUntil(t, func() bool { return f.memory.GetUsedBytes() == 0 })
				require.EqualValues(t, connectionCount, f.server.GetStatistics().OpenConnections)
			})
		}
	}
}

func TestWaitingRequestsAreChargedForTheirBuffers(t *testing.T) {
	const connectionCount = 100
	for _, framing := range []string{"Transfer-Encoding: chunked", "Content-Length: 100"} {
		t.Run(framing, func(t *testing.T) {
			f := startFixture(t, func(options *testOptions) { options.StallTimeout = time.Hour })
			initialBytes := measureLiveBytes()
			for range connectionCount {
				f.openConnection().sendText(formatPaddedHead("PUT /bucket/key", rootBasicHeader+"\r\n"+framing))
			}
			waitUntil(t, func() bool { return f.server.counters.RequestsInFlight.Load() == connectionCount })
			f.requireChargedMemory(initialBytes, connectionCount)
		})
	}
}

// The client pipelines requests and reads no response, until the gateway waits for it or closes the connection.
func TestResponseWaitsForItsClientOnlyWithinTheBudget(t *testing.T) {
	requests := strings.Repeat("GET / HTTP/1.1\r\nHost: a\r\n\r\n", 10_000)
	for _, budgetBytes := range []int64{0, 1 << 30} {
		f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes, options.StallTimeout = budgetBytes, time.Hour })
		connection := f.openConnection()
		go func() {
			for err := error(nil); err == nil; {
				_, err = io.WriteString(connection, requests)
			}
		}()
		waitUntil(t, func() bool {
			if budgetBytes == 0 {
				return f.server.counters.RejectedRequests.Load() > 0 && f.server.GetStatistics().OpenConnections == 0
			}
			return f.memory.GetUsedBytes() >= admission.RequestBytes+http1.ReadBufferBytes+http1.WriteBufferBytes
		})
	}
}

func TestConnectionClosesWhenARefusedBodyStallsOrTrickles(t *testing.T) {
	f := startFixture(t, func(options *testOptions) { options.StallTimeout = 200 * time.Millisecond })
	for _, framing := range []string{"Transfer-Encoding: chunked", "Content-Length: 1000000"} {
		stalled, trickling := f.openConnection(), f.openConnection()
		for _, connection := range []*rawConnection{stalled, trickling} {
			connection.sendText(formatPaddedHead("PUT /bucket/key", framing)).readReply().requireStatus(t, 401, "AccessDenied")
		}
		waitUntil(t, func() bool {
			_, err := io.WriteString(trickling, "1")
			return err != nil && f.server.GetStatistics().OpenConnections == 0
		})
	}
}

func TestRefusedChunkedUploadCanBeSentToItsEnd(t *testing.T) {
	f := startFixture(t)
	connection := f.openConnection().sendText(formatPaddedHead("PUT /bucket/key", "Transfer-Encoding: chunked"))
	connection.sendText(encodeChunks(strings.Repeat("a", 16<<20), 64<<10, nil, ""))
	response, err := http.ReadResponse(connection.reader, nil)
	f.readReply(response, err).requireStatus(t, 401, "AccessDenied")
	require.True(t, response.Close)
}

func TestStoreIsCalledOnlyAfterASmallBodyInShortChunksHasArrived(t *testing.T) {
	f := startFixture(t)
	content := strings.Repeat("a", smallBodyBytes)
	encoded := encodeChunks(content, 1, nil, "")
	formatHead := func(framing string) string {
		return formatPaddedHead("PUT /bucket/key", fmt.Sprintf("%s\r\nx-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\nx-amz-decoded-content-length: %d\r\n%s",
			rootBasicHeader, len(content), framing))
	}
	for _, text := range []string{
		formatHead(fmt.Sprint("Content-Length: ", len(encoded))) + encoded, formatHead("Transfer-Encoding: chunked") + encodeChunks(encoded, 8192, nil, ""),
	} {
		f.store.runLocked(func() { f.store.lastWrite.Key = "" })
		connection := f.openConnection().sendText(text[:len(text)-1])
		waitUntil(t, func() bool {
			return f.memory.GetUsedBytes() >= int64(len(encoded)) || f.store.getLastWrite().Key != ""
		})
		require.Empty(t, f.store.getLastWrite().Key)
		connection.sendText(text[len(text)-1:]).readReply().requireStatus(t, 200, "")
		require.True(t, content == f.sendSigned("GET", "/bucket/key", "").body)
		waitUntil(t, func() bool { return f.memory.GetUsedBytes() == 0 })
	}
	padded := strings.ReplaceAll(encoded, "1\r\n", "0000000001\r\n")
	f.openConnection().sendText(formatHead(fmt.Sprint("Content-Length: ", len(padded)))+padded).readReply().requireStatus(t, 400, "InvalidRequest")
}

// The loop itself sends the input of both connections, so it finds them in one poll. Among refused clients, the later input would go first.
func TestRestOfARefusedBodyDoesNotQueueWithRefusedClients(t *testing.T) {
	const budgetBytes = 1 << 20
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes = budgetBytes })
	f.store.loops.SetClientLoopCount(1)
	taken, uploading, waiting := f.takeMemory(budgetBytes), f.openConnection(), f.openConnection()
	formatDelete := func(key string) string {
		return fmt.Sprintf("DELETE /bucket/%s HTTP/1.1\r\nHost: a\r\n%s\r\n\r\n", key, rootBasicHeader)
	}
	uploading.sendText("PUT /bucket/key HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\na").readReply().requireStatus(t, 503, "SlowDown")
	waiting.sendText("GET /bucket/key HTTP/1.1\r\nHost: a\r\n\r\n").readReply().requireStatus(t, 503, "SlowDown")
	taken.Release()
	f.store.loops.GoOnLoop(func() {
		_, _ = io.WriteString(uploading, "b"+formatDelete("uploading"))
		_, _ = io.WriteString(waiting, formatDelete("waiting"))
	})
	uploading.readReply().requireStatus(t, 204, "")
	waiting.readReply().requireStatus(t, 204, "")
	require.Equal(t, "waiting", f.store.getLastWrite().Key)
}
