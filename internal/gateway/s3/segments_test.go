package s3

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/object"
)

// countSegments sends request on connection, whose socket is socket, and returns what the server has sent until the end of the response.
func (f *fixture) countSegments(socket, connection net.Conn, request string) (dataCount, pureACKCount uint32) {
	raw, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(f.t, err)
	getInfo := func() (info *unix.TCPInfo) {
		require.NoError(f.t, raw.Control(func(descriptor uintptr) {
			info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		}))
		require.NoError(f.t, err)
		return info
	}
	before := getInfo()
	_, err = io.WriteString(connection, request)
	require.NoError(f.t, err)
	f.readReply(http.ReadResponse(bufio.NewReader(connection), nil)).requireStatus(f.t, 200, "")
	after := getInfo()
	dataCount = after.Data_segs_in - before.Data_segs_in
	return dataCount, after.Segs_in - before.Segs_in - dataCount
}

func (f *fixture) dialServer() net.Conn {
	socket, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	return socket
}

func TestResponseCarriesTheACKOfARequestThatFollowsASlowOne(t *testing.T) {
	f := startFixture(t)
	f.store.setIntercept(func(_ string, name object.Name) error {
		if name.Key == "slow" {
			f.store.loops.Sleep(60 * time.Millisecond)
		}
		return nil
	})
	// On a busy machine, the second request can outlast the kernel's timer too.
	for range 20 {
		socket := f.dialServer()
		f.countSegments(socket, socket, f.encodeSigned("PUT", "/bucket/slow", "body"))
		_, pureACKCount := f.countSegments(socket, socket, f.encodeSigned("PUT", "/bucket/fast", "body"))
		if require.NoError(t, socket.Close()); pureACKCount == 0 {
			return
		}
	}
	require.Fail(t, "each request that followed a slow one got an ACK of its own")
}

// With Nagle's algorithm, each small write waits for the ACK of the previous one, which the kernel delays by at least 40 ms.
func TestRequestInSeveralWritesDoesNotWaitForADelayedACK(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		f := startFixture(t)
		if usesTLS {
			f = startFixture(t, enableTLS)
		}
		connection := f.dialServer()
		require.NoError(t, connection.(*net.TCPConn).SetNoDelay(false))
		if usesTLS {
			connection = tls.Client(connection, &tls.Config{InsecureSkipVerify: true})
		}
		request := f.encodeSigned("PUT", "/bucket/key", "body")
		measurePut := func(splitOffset int) time.Duration {
			startedAt := time.Now()
			for _, part := range []string{request[:splitOffset], request[splitOffset:]} {
				_, err := io.WriteString(connection, part)
				require.NoError(t, err)
			}
			f.readReply(http.ReadResponse(bufio.NewReader(connection), nil)).requireStatus(t, 200, "")
			return time.Since(startedAt)
		}
		for _, splitOffset := range []int{10, len(request) - len("body"), len(request) - 1} {
			minLatency := time.Hour
			for range 20 { // The minimum excludes the delays of a busy machine.
				measurePut(len(request)) // After a fast response, the kernel delays its next ACK.
				minLatency = min(minLatency, measurePut(splitOffset))
			}
			require.Less(t, minLatency, 35*time.Millisecond, "usesTLS=%v splitOffset=%d", usesTLS, splitOffset)
		}
		require.NoError(t, connection.Close())
	}
}

func TestSmallResponseOverTLSIsOneSegment(t *testing.T) {
	f := startFixture(t, enableTLS)
	socket := f.dialServer()
	defer socket.Close()
	connection := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
	f.countSegments(socket, connection, f.encodeSigned("PUT", "/bucket/key", strings.Repeat("a", 8<<10)))
	dataCount, _ := f.countSegments(socket, connection, f.encodeSigned("GET", "/bucket/key", ""))
	require.EqualValues(t, 1, dataCount)
}
