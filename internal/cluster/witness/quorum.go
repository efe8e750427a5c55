package witness

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
)

// This file decides whether a starting node has heard from enough others to trust the backend (R32). Silence confirms nothing.

var errNoMetadataServer = errors.New("waiting for a metadata server to confirm that the backend disks are current")

// replySummary describes who has answered one round of getRecord.
type replySummary struct {
	observations []backendrpc.Observation
	// hasMetadataServer means that a running metadata server of the map's creation has sent its observations.
	hasMetadataServer bool
	witnessCount      int
	silentWitnesses   []clustermap.Node
}

// checkWitnessQuorum fails if the silent witnesses may be the only ones that have recorded a write. An exchange awaits
// most witnesses, so half suffice. The loss of one host must not block a start, even if it has most of them.
func (r *replySummary) checkWitnessQuorum() error {
	spansHosts := slices.ContainsFunc(r.silentWitnesses, func(silent clustermap.Node) bool { return silent.Host != r.silentWitnesses[0].Host })
	if r.hasMetadataServer || 2*len(r.silentWitnesses) <= r.witnessCount || !spansHosts {
		return nil
	}
	var names []string
	for _, silent := range r.silentWitnesses {
		names = append(names, silent.Name)
	}
	return fmt.Errorf("waiting for at least half of %d storage servers to confirm that the backend disks are current (no answer: %s); start those. "+
		"To continue without their confirmation, start a metadata server with --accept-loss", r.witnessCount, strings.Join(names, ", "))
}
