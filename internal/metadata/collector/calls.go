package collector

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// plannerCheckInterval is half of the shortest Options.Interval that a configuration may set.
const plannerCheckInterval = 50 * time.Millisecond

var errNoPlanner = errors.New("the map names no planner")

// StartUploadReports runs on a gateway or a metadata server until ctx is canceled. It reports the result
// of getVolumes, the volumes of unfinished uploads, so that they are not condemned
// although no pointer refers to them yet. A lost report can only fail an upload (R19).
func StartUploadReports(ctx context.Context, endpoint rpc.Endpoint, watcher clustermap.Watcher,
	getVolumes func() []clustermap.VolumeID, options Options, logger *slog.Logger,
) {
	wake := sched.RunPeriodically(ctx, endpoint.Runtime, options.Interval, func() {
		report := &uploadReport{Volumes: getVolumes()}
		if len(report.Volumes) == 0 {
			return
		}
		if _, err := callPlanner(reportUploads, endpoint, watcher, report, options.CallTimeout); err != nil {
			logger.Debug("reporting the volumes of unfinished uploads failed", "error", err)
		}
	})
	notifyOnChange(watcher, getPlannerID, wake)
}

// notifyOnChange notifies signals whenever a map has another result of getValue than the previous one, other than 0.
func notifyOnChange(watcher clustermap.Watcher, getValue func(*clustermap.Map) uint64, signals ...sched.Signal) {
	var previous atomic.Uint64
	watcher.Subscribe(func() {
		if value := getValue(watcher.GetMap()); previous.Swap(value) != value && value != 0 {
			for _, signal := range signals {
				signal.Notify()
			}
		}
	})
}

func getPlannerID(current *clustermap.Map) uint64 { return uint64(current.GetPlanner()) }

// getLastCondemnation returns the version that last changed a condemned volume, or 0.
func getLastCondemnation(current *clustermap.Map) (version uint64) {
	for volume := range current.Volumes.IterateVolumes(clustermap.VolumeCondemned) {
		version = max(version, uint64(volume.ChangedAt))
	}
	return version
}

// callPlanner calls the planner, through a relay if the link to it is cut. A planner may receive any report twice, or late.
// The call ends once the planner has changed, since the successor needs the next report before it plans.
func callPlanner[Request, Reply any](method rpc.Method[Request, Reply], endpoint rpc.Endpoint, watcher clustermap.Watcher, request *Request, timeout time.Duration) (*Reply, error) {
	planner := findPlanner(watcher.GetMap())
	if planner == nil {
		return nil, errNoPlanner
	}
	return method.CallWhile(endpoint.WithRelays(clustermap.ListRelays(watcher)), planner.GetPeer(), timeout, request, plannerCheckInterval, func() bool {
		return watcher.GetMap().GetPlanner() == planner.Incarnation
	})
}

// findPlanner returns the planner, or nil. current may be nil.
func findPlanner(current *clustermap.Map) *clustermap.Member {
	if current == nil {
		return nil
	}
	return current.FindMember(current.GetPlanner())
}
