package collector

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

var errNoController = errors.New("the map names no controller")

// StartUploadReports runs on a gateway until ctx is canceled. It reports the result
// of getVolumes, the volumes of unfinished uploads, so that they are not condemned
// although no pointer refers to them yet. A lost report can only fail an upload (R19).
func StartUploadReports(ctx context.Context, endpoint rpc.Endpoint, watcher clustermap.Watcher,
	getVolumes func() []clustermap.VolumeID, options Options, logger *slog.Logger,
) {
	sched.RunPeriodically(ctx, endpoint.Runtime, options.Interval, func() {
		report := &uploadReport{Volumes: getVolumes()}
		if len(report.Volumes) == 0 {
			return
		}
		if _, err := callPlanner(reportUploads, endpoint, watcher, report, options.CallTimeout); err != nil {
			logger.Debug("reporting the volumes of unfinished uploads failed", "error", err)
		}
	})
}

// callPlanner calls the server that runs the controller.
func callPlanner[Request, Reply any](method rpc.Method[Request, Reply], endpoint rpc.Endpoint, watcher clustermap.Watcher, request *Request, timeout time.Duration) (*Reply, error) {
	leader := findController(watcher.GetMap())
	if leader == nil {
		return nil, errNoController
	}
	return method.Call(endpoint, leader.GetPeer(), timeout, request)
}

// findController returns the member that runs the controller, or nil. current may be nil.
func findController(current *clustermap.Map) *clustermap.Member {
	if current == nil {
		return nil
	}
	return current.FindMember(current.Controller)
}
