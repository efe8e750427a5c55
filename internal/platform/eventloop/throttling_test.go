package eventloop

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThrottledInputYieldsToOtherClients(t *testing.T) {
	pool, served := startPool(t), make(chan string, 2)
	connect := func(name string) *net.TCPConn {
		client := connectClient(t, pool, func(accepted *Connection) bool {
			if _, err := accepted.Read(make([]byte, 2)); err != nil {
				return false
			}
			accepted.SetThrottled(name == "throttled")
			served <- name
			return true
		})
		sendByte(t, client)
		require.Equal(t, name, <-served)
		return client
	}
	throttled, regular := connect("throttled"), connect("regular")
	blocked, resume := make(chan struct{}), make(chan struct{})
	pool.GoOnLoop(func() {
		close(blocked)
		<-resume
	})
	<-blocked
	sendByte(t, throttled)
	sendByte(t, regular)
	close(resume)
	require.Equal(t, []string{"regular", "throttled"}, []string{<-served, <-served})
}

func sendByte(t *testing.T, client net.Conn) {
	_, err := client.Write([]byte{0})
	require.NoError(t, err)
}
