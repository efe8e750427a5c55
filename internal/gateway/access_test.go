package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// stalledWatcher reads no map before recoveryTime. Like the real one, it gives up a Refresh after 5 s.
type stalledWatcher struct {
	clustermap.Watcher
	runtime      sched.Runtime
	recoveryTime time.Duration
}

func (w stalledWatcher) IsRecent() bool { return w.runtime.Now() >= w.recoveryTime }

func (w stalledWatcher) Refresh() (*clustermap.Map, error) {
	if w.runtime.Sleep(min(max(w.recoveryTime-w.runtime.Now(), 0), 5*time.Second)); !w.IsRecent() {
		return nil, object.ErrUnavailable
	}
	return w.GetMap(), nil
}

func TestAuthenticationWaitsForTheMapNoLongerThanTheHoldTime(t *testing.T) {
	for outage, expected := range map[time.Duration]error{7 * time.Second: nil, 11 * time.Second: nil, time.Minute: object.ErrUnavailable} {
		runFixture(t, func(f *fixture) {
			startedAt := f.process.Now()
			_, _, err := f.newGateway(stalledWatcher{f.watcher, f.process, startedAt + outage}).FindAccessKey([]byte("runner"))
			require.ErrorIs(t, err, expected)
			require.Less(t, f.process.Now()-startedAt, min(outage+time.Second, maxHoldTime))
		})
	}
}
