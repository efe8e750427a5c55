package eventloop

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBulkAndRefusedInputYieldToOtherClients(t *testing.T) {
	pool, served := startPool(t), make(chan ClientClass, classCount)
	connect := func(class ClientClass) *net.TCPConn {
		client := connectClient(t, pool, func(accepted *Connection) bool {
			if _, err := accepted.Read(make([]byte, 2)); err != nil {
				return false
			}
			accepted.SetClass(class)
			served <- class
			return true
		})
		sendByte(t, client)
		require.Equal(t, class, <-served)
		return client
	}
	clients := []net.Conn{connect(ClassRefused), connect(ClassBulk), connect(ClassRegular)}
	blocked, resume := make(chan struct{}), make(chan struct{})
	pool.GoOnLoop(func() {
		close(blocked)
		<-resume
	})
	<-blocked
	for _, client := range clients {
		sendByte(t, client)
	}
	close(resume)
	require.Equal(t, []ClientClass{ClassRegular, ClassBulk, ClassRefused}, []ClientClass{<-served, <-served, <-served})
}

func sendByte(t *testing.T, client net.Conn) {
	_, err := client.Write([]byte{0})
	require.NoError(t, err)
}
