package commitlog

import (
	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// DrawIncarnation returns a random ID whose log is in a partition that hints prefers. A few
// dozen logs carry all writes, so unconstrained IDs would load the backend servers unevenly.
func DrawIncarnation(runtime sched.Runtime, hints backend.Hints) clustermap.IncarnationID {
	for {
		incarnation := clustermap.IncarnationID(max(runtime.Random(), 1))
		if hints.IsPreferred == nil || hints.IsPreferred(getPartition(incarnation)) {
			return incarnation
		}
	}
}
