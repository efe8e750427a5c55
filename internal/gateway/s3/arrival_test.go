package s3

import (
	"testing"

	"tenure/internal/cluster/clustermap"
)

const initialClusterTime = 1000

func (*memoryStore) SubscribeClusterTime(listener func(clustermap.ClusterTime)) {
	listener(initialClusterTime)
}

func TestWriteCarriesTheClusterTimeOfItsArrival(t *testing.T) {
	f := startFixture(t)
	for _, now := range []clustermap.ClusterTime{initialClusterTime, 2 * initialClusterTime} {
		waitUntil(t, func() bool {
			f.sendSigned("PUT", "/bucket/key", "content").requireStatus(t, 200, "")
			return f.store.getLastWrite().ArrivedAt == now
		})
		f.server.loops.SetLogicalTime(2 * initialClusterTime)
	}
}
