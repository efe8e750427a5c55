package backendrpc

import "tenure/internal/platform/rpc"

// ProbeDisk succeeds once a write that starts after the call has been synced.
var ProbeDisk = rpc.NewMethod[rpc.Empty, rpc.Empty]("backend.probe_disk", rpc.LaneInteractive)
