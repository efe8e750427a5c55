package s3client

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOldConnectionIsReusedUnlessTheServerHasClosedIt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	target, err := newEndpoint(listener.Addr().String(), nil)
	require.NoError(t, err)
	defer target.closeIdleConnections()
	acquireAfterAnHour := func() *connection {
		c, err := target.acquireConnection(time.Now().Add(time.Hour), time.Now().Add(time.Minute))
		require.NoError(t, err)
		target.releaseConnection(c, time.Now())
		return c
	}
	first := acquireAfterAnHour()
	require.Same(t, first, acquireAfterAnHour())

	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
	_, err = first.reader.Peek(1)
	require.ErrorIs(t, err, io.EOF)
	require.NotSame(t, first, acquireAfterAnHour())
}
