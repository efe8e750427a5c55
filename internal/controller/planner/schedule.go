package planner

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
)

const (
	// maxCopiesPerTarget is the limit of the copies that restore a replica, and separately of the others, which yield to those.
	// One copy uses all of a target's repair rate. The second covers the time between the end of one and the start of the next.
	maxCopiesPerTarget = 2
	// maxRepairsPerSource lets a quarter of the servers keep all targets busy. A source has no rate limit of its own.
	maxRepairsPerSource = 4 * maxCopiesPerTarget
)

// copyCounts has the running copies from and to each server, by name.
type copyCounts struct{ sources, targets map[string]int }

// copyScheduler chooses the sources and targets of the copies that one round starts. See journal/repair-rate.md.
type copyScheduler struct {
	view storageView
	// repairs counts the copies that restore a replica, and all counts every copy.
	repairs, all copyCounts
	// selectTarget returns nil if candidates is empty. It reuses candidates.
	selectTarget func(candidates []*serverState, volume *clustermap.Volume) *serverState
	startCopy    func(move pendingMove, source, target *serverState)
}

func newCopyCounts() copyCounts { return copyCounts{map[string]int{}, map[string]int{}} }

// addCopy accounts for a running copy.
func (s *copyScheduler) addCopy(reason moveReason, source, target string) {
	if reason.restoresCopy() {
		s.repairs.sources[source]++
		s.repairs.targets[target]++
	}
	s.all.sources[source]++
	s.all.targets[target]++
}

// startMoves starts moves, which are in the order of compareUrgency. A repair waits for no other kind of copy.
func (s *copyScheduler) startMoves(moves []pendingMove) {
	repairCount := 0
	for repairCount < len(moves) && moves[repairCount].reason.restoresCopy() {
		repairCount++
	}
	s.startGroup(moves[:repairCount], s.repairs, maxRepairsPerSource)
	s.startGroup(moves[repairCount:], s.all, maxCopiesPerTarget)
}

// startGroup gives every target one copy before any gets two. The last moves wait for an idle target, since one with two would finish last.
func (s *copyScheduler) startGroup(moves []pendingMove, counts copyCounts, sourceLimit int) {
	reachable := serverList(s.view.servers).filterServers(func(server *serverState) bool {
		return server.isHealthy() && !server.Draining && server.failedPollCount == 0
	})
	for limit := 1; limit <= maxCopiesPerTarget; limit++ {
		isFree := func(server *serverState) bool { return counts.targets[server.Name] < limit }
		freeCount := len(reachable.filterServers(isFree))
		var waiting []pendingMove
		for index, move := range moves {
			if freeCount == 0 {
				waiting = append(waiting, moves[index:]...)
				break
			}
			sources := move.listSources().filterServers(func(server *serverState) bool { return counts.sources[server.Name] < sourceLimit })
			if len(sources) == 0 {
				continue
			}
			targets := s.listTargets(move, reachable)
			if limit > 1 && len(moves)-index <= len(targets) && len(targets) > 1 {
				continue
			}
			target := s.selectTarget(targets.filterServers(isFree), move.volume)
			if target == nil {
				waiting = append(waiting, move)
				continue
			}
			source := slices.MinFunc(sources, func(left, right *serverState) int {
				return cmp.Compare(s.all.sources[left.Name], s.all.sources[right.Name])
			})
			s.addCopy(move.reason, source.Name, target.Name)
			s.startCopy(move, source, target)
			freeCount -= countIf(!isFree(target))
		}
		moves = waiting
	}
}

// listTargets returns those of reachable to which move should go. Another zone is preferred, and is waited for while its servers are busy.
// A repair takes headroom if no server has free space for it.
func (s *copyScheduler) listTargets(move pendingMove, reachable serverList) serverList {
	if move.reason.isRepair() && !slices.ContainsFunc(s.view.usable, move.acceptsTarget) {
		return reachable.filterServers(func(server *serverState) bool {
			return move.acceptsTarget(server) && server.status.RepairHeadroomBytes >= move.volume.CapacityBytes
		})
	}
	return listPartners(reachable.filterServers(func(server *serverState) bool { return server.acceptsVolumes() && move.acceptsTarget(server) }), move.kept)
}
