package clustermap

import (
	"fmt"

	"tenure/internal/cluster/quorum"
)

// The parts of a Deficit, least significant first.
const (
	deficitOfMembers        Deficit = 1
	deficitOfOneStorageHost Deficit = 2
	deficitOfGateways       Deficit = 128
)

// NewDeficit returns the Deficit of a metadata server that has links to the counted storage and member arbiters, of which there are at most 63.
func NewDeficit(hasGateway bool, storage, members quorum.Tally) Deficit {
	deficit := deficitOfOneStorageHost * Deficit(min(storage.Total, storage.CountMissingVotes()))
	if !hasGateway {
		deficit += deficitOfGateways
	}
	if !members.IntersectsEveryMajority() {
		deficit += deficitOfMembers
	}
	return deficit
}

// HasGateway reports whether a gateway reaches the server, or an arbiter with links to it.
func (d Deficit) HasGateway() bool { return d < deficitOfGateways }

// HasMostStorage reports whether the server has a gateway, and links to most storage arbiters.
func (d Deficit) HasMostStorage() bool { return d < deficitOfOneStorageHost }

func (d Deficit) String() string {
	return fmt.Sprintf("gateways=%t storage_hosts=%d members=%t", !d.HasGateway(), d%deficitOfGateways/deficitOfOneStorageHost, d&deficitOfMembers != 0)
}
