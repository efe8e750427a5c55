package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tenure/internal/node/config"
)

// addIdentityProblems reports the processes that were refused a name, and the settings on which the cluster and the file disagree.
func (s *Status) addIdentityProblems(source *snapshot) {
	if source.controller != nil {
		for _, refusal := range source.controller.Refusals {
			s.addProblem(KindNameRefused, []string{refusal.Node.Name}, "the controller refused %s: %s", refusal.Node.GetPeer(), refusal.Reason)
		}
	}
	if source.current != nil {
		if err := source.settings.CheckShardCount(len(source.current.Shards)); err != nil {
			s.addProblem(KindConfigurationMismatch, nil, "%s", err)
		}
	}
	namesByDifference := map[string][]string{}
	for _, node := range source.nodes {
		if node.report != nil { // A node without a table has its own labels, and the settings of the cluster.
			if difference := describeDifference(node.report.Settings, source.settings.ListSettings(node.Node)); difference != "" {
				namesByDifference[difference] = append(namesByDifference[difference], node.Name)
			}
		}
	}
	for _, difference := range slices.Sorted(maps.Keys(namesByDifference)) {
		names := namesByDifference[difference]
		s.addProblem(KindConfigurationMismatch, names, "%s %s with another version of the configuration: %s; give every node the same file, and restart %s",
			formatNames(names), selectForm(len(names), "runs", "run"), difference, selectForm(len(names), "this node", "these nodes"))
	}
}

func describeDifference(running, configured map[string]string) string {
	var differences []string
	for _, key := range slices.Sorted(maps.Keys(running)) {
		switch expected, found := configured[key]; {
		case !found || running[key] == expected:
		case config.IsSecret(key): // Its digest would let the reader of the status test guesses.
			differences = append(differences, key+" differs from that of this file")
		default:
			differences = append(differences, fmt.Sprintf("%s is %q, and %q in this file", key, running[key], expected))
		}
	}
	return strings.Join(differences, "; ")
}

// IsSettled reports whether no recovery is outstanding. Configuration mismatches last throughout a
// rolling restart, refusals last for as long as clients send those requests, a limit until an operator acts, and a stall has its own cause or has ended.
func (s *Status) IsSettled() bool {
	settledKinds := []ProblemKind{KindConfigurationMismatch, KindRequestsRefused, KindRequestsStalled, KindLimitReached}
	if s.areSlowOwnersReplaced() {
		settledKinds = append(settledKinds, KindOwnerSlow)
	}
	return !slices.ContainsFunc(s.Problems, func(problem Problem) bool { return !slices.Contains(settledKinds, problem.Kind) })
}

// membersPerSlowOwner is the number of metadata servers for each slow one in a settled cluster. A large cluster nearly always has some.
const membersPerSlowOwner = 5

// areSlowOwnersReplaced reports whether no slow owner holds a shard, and at most one in membersPerSlowOwner members is slow.
func (s *Status) areSlowOwnersReplaced() bool {
	members := s.listNodeNames(func(node *NodeStatus) bool { return node.Metadata != nil })
	slowOwners := s.listNodeNames((*NodeStatus).isSlow)
	return len(slowOwners)*membersPerSlowOwner <= len(members) &&
		!slices.ContainsFunc(slowOwners, func(name string) bool { return s.FindNode(name).Metadata.ShardCount > 0 })
}
