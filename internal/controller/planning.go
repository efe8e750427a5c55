package controller

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// plannerMaps implements planner.MapPublisher.
type plannerMaps struct{ term *term }

func (m plannerMaps) GetMap() *clustermap.Map { return m.term.getMap() }

func (m plannerMaps) Submit(change transition) (*clustermap.Map, error) {
	return m.term.submitTransition(change)
}

func (m plannerMaps) SubmitUntilEnd(change transition) { m.term.submitUntilEnd(change) }

func (t *term) isCutOffFromStorage(isCutInherited func(rpc.Peer) bool) bool {
	return t.storage.IsCutOff(t.options.LeaseDuration, isCutInherited)
}
