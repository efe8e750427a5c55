package rpc

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// This file selects the relays that a search tries. Every process ranks them alike for one peer. So that peer
// gets connections from a few relays whatever the number of its callers, and different peers use different relays.

const (
	// relayProbeCount is the number of relays of one tier that a round tries.
	relayProbeCount = 3
	// A search tries every tier and the fallback relays once its rounds are allTiersSearchTicks apart, which is from the third on.
	allTiersSearchTicks = 16
)

// relayTiers holds the arguments of Endpoint.WithRelays.
type relayTiers []func() []Peer

// searchRelays is one round of the search for a relay. Later rounds continue along the ranking, so each relay gets its turn.
// Unless triesAllTiers is set, a later tier is tried only if an earlier one is insufficient.
func (h *Health) searchRelays(tiers relayTiers, round int, triesAllTiers bool) {
	if listFallbacks := h.table.listFallbackRelays.Load(); listFallbacks != nil && triesAllTiers {
		tiers = append(slices.Clip(tiers), *listFallbacks)
	}
	var selected []Peer
	isLatestListed, listedCount, responsiveCount := false, 0, 0
	for _, listRelays := range tiers {
		candidates := slices.DeleteFunc(listRelays(), func(relay Peer) bool { return relay == h.peer })
		// A single relay may be this process. If some are unresponsive too, the fault may separate this process from their whole tier.
		isDeferred, isEarlierTierAffected := !triesAllTiers && listedCount > 1, responsiveCount < listedCount
		listedCount += len(candidates)
		ranked := h.rankRelays(candidates)
		responsiveCount += len(ranked)
		isLatestListed = isLatestListed || slices.Contains(ranked, h.table.latestRelay)
		if isDeferred {
			ranked = slices.DeleteFunc(ranked, func(relay Peer) bool {
				return !isEarlierTierAffected || h.table.GetHealth(relay).findChannel(isSmallLane) == nil
			})
		}
		for index := range min(relayProbeCount, len(ranked)) {
			selected = append(selected, ranked[(round*relayProbeCount+index)%len(ranked)])
		}
	}
	if isLatestListed && !slices.Contains(selected, h.table.latestRelay) { // One fault usually cuts off several peers.
		h.probeThrough(h.table.latestRelay)
	}
	for _, relay := range selected {
		h.probeThrough(relay)
	}
}

// rankRelays returns the responsive ones of candidates, which it modifies, in the order of rendezvous hashing.
func (h *Health) rankRelays(candidates []Peer) []Peer {
	relays := slices.DeleteFunc(candidates, func(relay Peer) bool {
		known := (*h.table.peers.Load())[relay]
		return known != nil && PeerState(known.state.Load()) != PeerResponsive
	})
	seed := xxh3.HashString(h.peer.Name)
	slices.SortFunc(relays, func(left, right Peer) int {
		return cmp.Compare(xxh3.HashStringSeed(left.Name, seed), xxh3.HashStringSeed(right.Name, seed))
	})
	return relays
}
