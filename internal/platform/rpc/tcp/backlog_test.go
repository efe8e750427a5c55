package tcp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfSmallRequestsTakesTurns(t *testing.T) {
	const requestCount = 2000
	client, server := startNode(t), startNode(t)
	require.NoError(t, client.callEcho(server.peer))
	// Only the server's loop uses these counts until longestTurn has a value. A started task runs once the turn's input has ended.
	handledCount, turnCount, maxTurnCount := 0, 0, 0
	longestTurn := make(chan int, 1)
	otherMethod.HandleInline(server.Endpoint, func(request *testMessage, respond func(*testMessage, error)) {
		if turnCount++; turnCount == 1 {
			server.Runtime.GoOnLoop(func() { turnCount = 0 })
		}
		maxTurnCount = max(maxTurnCount, turnCount)
		if handledCount++; handledCount == requestCount {
			longestTurn <- maxTurnCount
		}
		respond(request, nil)
	})
	client.Runtime.GoOnLoop(func() {
		for range requestCount {
			otherMethod.Send(client.Endpoint, server.peer, testTimeout, &testMessage{}, func(*testMessage, error) {})
		}
	})
	require.LessOrEqual(t, <-longestTurn, 64)
}
