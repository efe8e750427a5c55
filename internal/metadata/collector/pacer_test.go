package collector

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/flow"
)

// pacedLoad has one pacer, whose tasks are always waiting.
type pacedLoad struct {
	*fakeCluster
	pacer         *pacer
	finishedCount int
}

func runPacedLoad(t *testing.T, requestRate float64, isDeferrable bool, execute func(*fakeCluster) bool, test func(*pacedLoad)) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		c.owners[1].getRequestCount = func() uint64 { return uint64(c.Now().Seconds() * requestRate) }
		shared := c.owners[1].collector.shared
		load := &pacedLoad{fakeCluster: c, pacer: newPacer(shared, 10, isDeferrable)}
		c.Sleep(time.Second)
		shared.Endpoint.Runtime.Go(func() {
			for {
				load.pacer.startTask(1, 0, func() bool {
					defer func() { load.finishedCount++ }()
					return execute(c)
				})
			}
		})
		test(load)
	})
}

// measureRate returns the tasks per second, once the pacer has had a second to adapt.
func (l *pacedLoad) measureRate() float64 {
	l.Sleep(time.Second)
	initialCount := l.finishedCount
	l.Sleep(2 * time.Second)
	return float64(l.finishedCount-initialCount) / 2
}

func TestPacerRate(t *testing.T) {
	const fast, slow = 10 * time.Millisecond, 2 * flow.TargetLatency
	for name, testCase := range map[string]struct {
		requestRate            float64
		latency                time.Duration
		isDeferrable, isUrgent bool
		isFailing              bool
		minRate, maxRate       float64
	}{
		"an idle server has no limit":             {0, fast, true, false, false, 45_000, 55_000},
		"a busy server keeps to the share":        {20_000, fast, true, false, false, 1800, 2500},
		"the floor applies at a low request rate": {1500, time.Millisecond, true, false, false, 450, 700},
		"short space lifts the share":             {20_000, fast, true, true, false, 45_000, 55_000},
		"refreshes are not deferred":              {20_000, fast, false, false, false, 45_000, 55_000},
		"an overloaded server keeps the share":    {5000, slow, false, false, false, 450, 650},
		"slow tasks keep the floor":               {0, slow, false, false, false, 14, 20},
		"tasks without a commit earn nothing":     {0, fast, false, false, true, 500, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			runPacedLoad(t, testCase.requestRate, testCase.isDeferrable, func(c *fakeCluster) bool {
				c.owners[1].collector.shared.isUrgent.Store(testCase.isUrgent)
				c.owners[1].collector.shared.Endpoint.Runtime.Sleep(testCase.latency)
				return !testCase.isFailing
			}, func(load *pacedLoad) {
				require.InDelta(t, (testCase.minRate+testCase.maxRate)/2, load.measureRate(), (testCase.maxRate-testCase.minRate)/2)
			})
		})
	}
}

// The tasks commit one at a time through a link of 64 KiB/s, and each logs as much as its cost allows.
func TestPacerFillsASlowLinkWithoutDelayingTheLease(t *testing.T) {
	const transferTime = loggedBytesPerCost * time.Second / (64 << 10)
	var idleAt, longestWait time.Duration
	runPacedLoad(t, 0, false, func(c *fakeCluster) bool {
		idleAt = max(idleAt, c.Now()) + transferTime
		longestWait = max(longestWait, idleAt-c.Now())
		c.owners[1].collector.shared.Endpoint.Runtime.Sleep(idleAt - c.Now())
		return true
	}, func(load *pacedLoad) {
		require.InEpsilon(t, float64(time.Second/transferTime), load.measureRate(), 0.05)
		require.Less(t, longestWait, flow.TargetLatency)
	})
}

// The credit that a burst earns on a fast backend must not start the next burst at once on a slow one.
func TestRelocationBurstIsPacedByCommitLatency(t *testing.T) {
	const objectCount, keyBytes, roundTrip = 400, 1000, 2 * time.Millisecond
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		shared, entry := c.owners[1].collector.shared, &metadatarpc.Entry{Key: strings.Repeat("k", keyBytes)}
		relocations, runtime := newPacer(shared, 10, true), shared.Endpoint.Runtime
		// measureBurst relocates every object at once, while a commit takes roundTrip plus its turn on a link of bytesPerSecond.
		measureBurst := func(bytesPerSecond int) (burstDuration, transferDuration, longestCommit time.Duration) {
			c.Sleep(time.Second)
			entryDuration := time.Duration(entry.Msgsize()) * time.Second / time.Duration(bytesPerSecond)
			startedAt, idleAt, relocatedCount := c.Now(), c.Now(), 0
			runtime.Go(func() {
				for range objectCount {
					relocations.startTask(getTaskCost(entry), 0, func() bool {
						idleAt = max(idleAt, c.Now()) + entryDuration
						delay := idleAt - c.Now() + roundTrip
						runtime.Sleep(delay)
						relocatedCount, burstDuration, longestCommit = relocatedCount+1, c.Now()-startedAt, max(longestCommit, delay)
						return true
					})
				}
			})
			require.True(t, c.WaitUntil(time.Minute, func() bool { return relocatedCount == objectCount }))
			return burstDuration, objectCount * entryDuration, longestCommit
		}
		burstDuration, _, _ := measureBurst(1 << 30)
		require.Less(t, burstDuration, 50*time.Millisecond, "the rate must double with each fast commit")
		burstDuration, transferDuration, longestCommit := measureBurst(64 << 10)
		require.Less(t, longestCommit, flow.TargetLatency)
		require.Less(t, burstDuration, transferDuration*11/10, "the burst must use the bandwidth of an idle backend")
	})
}
