package tcp

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
)

// newTrainedPacer returns a pacer whose writes 1 to 100 each had callCount calls and were answered after delay, and its time. They were interval apart.
func newTrainedPacer(delay, interval time.Duration, callCount int) (p *pacer, now time.Duration) {
	p, now = &pacer{}, time.Second
	for callID := range uint64(100) {
		p.recordWrite(now, callID+1, callCount)
		p.recordReply(callID+1, func() time.Duration { return now + delay })
		now += interval
	}
	return p, now
}

func TestPacerHoldsOnlyWhileLatestWriteHasNoReply(t *testing.T) {
	p, now := newTrainedPacer(10*time.Millisecond, 10*time.Millisecond, 2)
	getTime := func() time.Duration { return now }
	require.Zero(t, p.getHoldTime(now), "a lone request must not wait")
	p.recordWrite(now, 102, 1)
	holdTime := p.getHoldTime(now)
	require.Positive(t, holdTime)
	require.LessOrEqual(t, p.getHoldTime(now+holdTime), time.Duration(0), "a lost reply must not hold later requests")

	p.recordWrite(now, 103, 1)
	require.False(t, p.recordReply(101, getTime))
	require.Positive(t, p.getHoldTime(now))
	require.True(t, p.recordReply(103, getTime))
	require.Zero(t, p.getHoldTime(now))
}

func TestPacerDoesNotHoldCallsThatAreRarerThanReplies(t *testing.T) {
	p, now := newTrainedPacer(10*time.Millisecond, 15*time.Millisecond, 1)
	p.recordWrite(now, 101, 1)
	require.Zero(t, p.getHoldTime(now))
	p.recordWrite(now, 200, intervalSampleCount)
	require.Positive(t, p.getHoldTime(now), "a burst of calls must restore the hold")
}

func TestPacerBoundsHoldAfterStall(t *testing.T) {
	p, now := newTrainedPacer(time.Minute, time.Minute, 4)
	p.recordWrite(now, 101, 1)
	require.LessOrEqual(t, p.getHoldTime(now), maxReplyDelay)
}

func TestUnansweredCallDoesNotBlockBatchedLane(t *testing.T) {
	client, server := startNode(t), startNode(t)
	otherMethod.HandleInline(server.Endpoint, func(*testMessage, func(*testMessage, error)) {})
	for range 20 {
		otherMethod.WithLane(rpc.LaneBatched).Send(client.Endpoint, server.peer, time.Hour, &testMessage{}, func(*testMessage, error) {})
		require.Eventually(t, func() bool { return client.transport.queuedBytes.Load() == 0 }, testTimeout, time.Millisecond)
		_, err := echoMethod.WithLane(rpc.LaneBatched).Call(client.Endpoint, server.peer, testTimeout, &testMessage{})
		require.NoError(t, err)
	}
}

func TestPendingCallsFindOnlyCurrentIDs(t *testing.T) {
	var pending pendingCalls
	var ids []uint64
	random, isPending := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	for range 5000 {
		if id := pending.getNextID(); len(ids) == 0 || random.IntN(8) == 0 {
			require.Greater(t, id, pending.lastID)
			pending.add(pendingCall{id: id})
			ids, isPending[id] = append(ids, id), true
		}
		id := ids[random.IntN(len(ids))]
		found := pending.find(id)
		require.Equal(t, isPending[id], found != nil)
		if found != nil {
			require.Equal(t, id, pending.remove(found).id)
			delete(isPending, id)
		}
		require.Equal(t, len(isPending), pending.getCount())
	}
	require.Nil(t, pending.find(0))
}
