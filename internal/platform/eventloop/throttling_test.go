package eventloop

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/knownissue"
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

func TestRefusedInputNeverOvertakesOlderRegularInput(t *testing.T) {
	const regularCount = 3
	pool, served := startPool(t), make(chan ClientClass, regularCount+1)
	var clients []net.Conn
	for _, class := range append(slices.Repeat([]ClientClass{ClassRegular}, regularCount), ClassRefused) {
		client := connectClient(t, pool, func(accepted *Connection) bool {
			if _, err := accepted.Read(make([]byte, 2)); err != nil {
				return false
			}
			accepted.SetClass(class)
			time.Sleep(maxClientInputTime) // Each client uses up a turn's time for input.
			served <- class
			return true
		})
		sendByte(t, client)
		<-served
		clients = append(clients, client)
	}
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
	var violation error
	if order := []ClientClass{<-served, <-served, <-served, <-served}; order[regularCount] != ClassRefused {
		violation = fmt.Errorf("the classes were served in the order %v", order)
	}
	knownissue.Report(t, 53, violation)
}
