package collector

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
)

func TestUnfinishedUploadIsProtectedAfterItsControllerIsPaused(t *testing.T) {
	options := GetDefaultOptions()
	options.Interval, options.GracePeriod = time.Second, 5*time.Second
	runFakeCluster(t, options, func(c *fakeCluster) {
		id, gateway := c.fillSealedVolume(0), c.StartProcess("gateway")
		watcher := clustermaptest.NewWatcher(gateway, c.current)
		StartUploadReports(t.Context(), gateway.GetEndpoint(), watcher, func() []clustermap.VolumeID { return []clustermap.VolumeID{id} }, options, slog.New(slog.DiscardHandler))
		c.Sleep(time.Minute)
		// Only the gateway has a report in flight to the paused controller, so the owners' reports reach its successor first.
		c.StartProcess("paused").Pause()
		paused := *c.current
		paused.Controller, paused.Members = 3, append(slices.Clone(paused.Members), clustermap.Member{Node: clustermap.Node{Name: "paused", Address: "paused"}, Incarnation: 3})
		watcher.SetMap(&paused)
		c.Sleep(options.Interval)
		c.changeMap(func(draft *clustermap.Map) { draft.Controller = 2 })
		watcher.SetMap(c.current)
		c.requireLastingState(id, clustermap.VolumeSealed)
	})
}
