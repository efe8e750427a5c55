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

// Each connection sends its next request as soon as the previous one is refused. 32,768 is a gateway's limit of connections.
func TestRefusedClientsLeaveMostOfTheLoopAndWaitForABoundedTime(t *testing.T) {
	const refusalTime, stepTime = 40 * time.Microsecond, 10 * time.Millisecond
	for _, connectionCount := range []int{2000, 4000, 8000, 16000, 32768} {
		var clients clientList
		for range connectionCount {
			new(Connection).moveToList(&clients, 0)
		}
		var credit time.Duration
		for now := time.Duration(0); now < time.Minute; now += stepTime {
			longestWait := clients.getLongestWait(now)
			share := selectRefusedShare(longestWait)
			if share > 0.15 || longestWait > 13*time.Second {
				t.Fatalf("connectionCount=%d: share=%.2f and longestWait=%v, expected at most 0.15 and 13s", connectionCount, share, longestWait)
			}
			for credit += time.Duration(share * float64(stepTime)); credit > 0; credit -= refusalTime {
				clients.first.moveToList(&clients, now)
			}
		}
	}
}

func sendByte(t *testing.T, client net.Conn) {
	_, err := client.Write([]byte{0})
	require.NoError(t, err)
}

// serveBacklog has one client of each of classes send to a blocked loop, in that order. It returns the order in which they are served.
func serveBacklog(t *testing.T, classes []ClientClass) []ClientClass {
	pool, served := startPool(t), make(chan ClientClass, len(classes))
	var clients []net.Conn
	for _, class := range classes {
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
	var order []ClientClass
	for range classes {
		order = append(order, <-served)
	}
	return order
}

// The light clients send last, and behind a backlog.
func TestRefusedInputNeverOvertakesLightInput(t *testing.T) {
	const lightCount, backlogCount = 3, 6
	classes := slices.Concat([]ClientClass{ClassRefused}, slices.Repeat([]ClientClass{ClassRegular}, backlogCount),
		slices.Repeat([]ClientClass{ClassBelowShare}, lightCount))
	order := serveBacklog(t, classes)
	// Each turn also serves one regular client, so that none starves.
	require.NotContains(t, order[2*lightCount:], ClassBelowShare, "order=%v", order)
	require.NotContains(t, order[slices.Index(order, ClassRefused):], ClassBelowShare, "order=%v", order)
}

// A regular client's sender is not known to be light, as with a connection's first request in an overload.
func TestRefusedInputNeverOvertakesOlderRegularInput(t *testing.T) {
	classes := []ClientClass{ClassRegular, ClassRegular, ClassRegular, ClassRefused}
	var violation error
	if order := serveBacklog(t, classes); !slices.Equal(classes, order) {
		violation = fmt.Errorf("order=%v, expected %v", order, classes)
	}
	knownissue.Check(t, 53, violation)
}

func TestBacklogDelayFollowsTheClientsBehind(t *testing.T) {
	const clientCount = 4
	pool, ratios := startPool(t), make(chan float64, clientCount)
	var clients []net.Conn
	for range clientCount {
		client := connectClient(t, pool, func(accepted *Connection) bool {
			if _, err := accepted.Read(make([]byte, 2)); err != nil {
				return false
			}
			time.Sleep(time.Millisecond)
			ratios <- float64(accepted.GetBacklogDelay()) / float64(accepted.GetInputDelay())
			accepted.ResetInputDelay()
			return true
		})
		sendByte(t, client)
		<-ratios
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
	<-ratios // The first client has hardly waited.
	for servedCount := 1.0; servedCount < clientCount; servedCount++ {
		require.InDelta(t, (clientCount-servedCount)/(servedCount+1), <-ratios, 0.01)
	}
}
