package witness

import (
	"errors"
	"slices"

	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
)

// This file ends a metadata server that was paused or cut off across a rollback from which the cluster has continued (R35).

var errSealedAfterRollback = errors.New("the other metadata servers have taken over its shards, and continue on backend disks " +
	"that lack what this process has seen; start this node again")

// exitIfSealedAfterRollback follows a round that the witnesses have declined, so their maps do not list this server.
// It cannot read its fence from the boots that it refuses, and would otherwise wait for disks that must not return.
func (p *Publisher) exitIfSealedAfterRollback(current *clustermap.Map) {
	refusal := p.Client.GetRefusal()
	if refusal == nil || !errors.Is(refusal.Err, backendclient.ErrRolledBack) || p.Exit == nil {
		return
	}
	servers, _ := p.Roster.AddMetadataServers(p.MetadataServers)
	peers := slices.Concat(p.drawOtherMembers(current), drawPeers(p.Endpoint.Runtime, servers)) // current may list none that runs now.
	if hasUsedRefusedBoots(fetchRecords(p.relaying, getConfirmedRecord, peers), refusal) {
		p.Exit(errSealedAfterRollback)
	}
}

// hasUsedRefusedBoots reports whether one of records, of which any may be nil, has a quorum of the boots of refusal.
func hasUsedRefusedBoots(records []*Record, refusal *backendclient.Refusal) bool {
	return slices.ContainsFunc(records, func(record *Record) bool {
		return record != nil && slices.ContainsFunc(record.Observations, func(observation backendrpc.Observation) bool {
			return observation.Set == refusal.Set && observation.BootIDs == refusal.BootIDs
		})
	})
}
