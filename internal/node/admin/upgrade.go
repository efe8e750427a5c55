package admin

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/clusterversion"
)

// Upgrade is the state of the cluster's version.
type Upgrade struct {
	// ActiveVersion is 0 if neither the map nor a node has told it.
	ActiveVersion clusterversion.Version `json:"active_version"`
	// TargetVersion is the highest that a node supports, or the caller of ReadUpgradeStatus. It exceeds ActiveVersion during an upgrade.
	TargetVersion clusterversion.Version `json:"target_version"`
	// OldNodes names the nodes that do not support TargetVersion. UnknownNodes names those that do not answer, unless they are drained.
	OldNodes     []string `json:"old_nodes"`
	UnknownNodes []string `json:"unknown_nodes"`
	// OldPeerHosts has the IP addresses of the processes that lack TargetVersion and are connected to a node. It is empty while OldNodes is not.
	OldPeerHosts []string `json:"old_peer_hosts"`
	// LaggingNodes names the nodes that support ActiveVersion, and have not activated it.
	LaggingNodes []string `json:"lagging_nodes"`
	CanFinalize  bool     `json:"can_finalize"`
	NextStep     string   `json:"next_step"`
}

// IsUnfinished reports whether a node runs a release whose version is not active yet.
func (u *Upgrade) IsUnfinished() bool {
	return u.ActiveVersion != 0 && u.TargetVersion > u.ActiveVersion
}

// addUpgrade follows markDrains and markBackendStates. current may be nil.
func (s *Status) addUpgrade(current *clustermap.Map, minTargetVersion clusterversion.Version) {
	upgrade := Upgrade{TargetVersion: minTargetVersion, OldNodes: []string{}, UnknownNodes: []string{}, OldPeerHosts: []string{}, LaggingNodes: []string{}}
	if current != nil {
		upgrade.ActiveVersion = current.ClusterVersion
	}
	for _, node := range s.Nodes {
		upgrade.ActiveVersion = max(upgrade.ActiveVersion, node.ClusterVersions.Active)
		upgrade.TargetVersion = max(upgrade.TargetVersion, node.ClusterVersions.Max, upgrade.ActiveVersion)
	}
	for _, node := range s.Nodes {
		switch versions := node.ClusterVersions; {
		case versions.Max == 0 && node.State == StateDrained:
		case versions.Max == 0:
			upgrade.UnknownNodes = append(upgrade.UnknownNodes, node.Name)
		case versions.Max < upgrade.TargetVersion:
			upgrade.OldNodes = append(upgrade.OldNodes, node.Name)
		case versions.Active < upgrade.ActiveVersion:
			upgrade.LaggingNodes = append(upgrade.LaggingNodes, node.Name)
		}
		upgrade.OldPeerHosts = append(upgrade.OldPeerHosts, node.ClusterVersions.OlderPeerHosts...)
	}
	slices.Sort(upgrade.OldPeerHosts)
	if upgrade.OldPeerHosts = slices.Compact(upgrade.OldPeerHosts); len(upgrade.OldNodes) > 0 {
		upgrade.OldPeerHosts = []string{}
	}
	s.Upgrade = upgrade
	if err := s.CheckFinalization(nil); !upgrade.IsUnfinished() && err == nil {
		s.Upgrade.NextStep = fmt.Sprintf("none: cluster version %d is active, and no node supports a later one", upgrade.ActiveVersion)
	} else if err == nil {
		s.Upgrade.CanFinalize, s.Upgrade.NextStep = true, "run 'tenure upgrade finalize', after which no node can go back"
	} else {
		s.Upgrade.NextStep = err.Error()
	}
	if upgrade.IsUnfinished() {
		s.Warnings = append(s.Warnings, fmt.Sprintf("the upgrade from cluster version %d to %d is unfinished; %s",
			upgrade.ActiveVersion, upgrade.TargetVersion, s.Upgrade.NextStep))
	}
}

// CheckFinalization returns the step that must precede the activation of Upgrade.TargetVersion, or nil.
// The operator states that the nodes absentNames will not return with an older release.
func (s *Status) CheckFinalization(absentNames []string) error {
	upgrade := &s.Upgrade
	unknownNames := slices.DeleteFunc(slices.Clone(upgrade.UnknownNodes), func(name string) bool { return slices.Contains(absentNames, name) })
	// A disk that cannot record the version would exclude its server.
	failedIndex := slices.IndexFunc(s.Nodes, func(node NodeStatus) bool {
		return node.State == StateDiskFailed && !slices.Contains(absentNames, node.Name)
	})
	switch mismatch := s.FindProblem(KindVersionMismatch); {
	case mismatch != nil:
		return errors.New(mismatch.Message)
	case s.Controller == "":
		return errors.New("no controller answers; see 'tenure status'")
	case !upgrade.IsUnfinished():
		return nil
	case len(upgrade.OldNodes) > 0:
		return fmt.Errorf("restart %s with the new release, one at a time", formatNames(upgrade.OldNodes))
	case len(unknownNames) > 0:
		return fmt.Errorf("the release of %s is unknown; start %s, or name each that stays down in 'tenure upgrade finalize --absent'",
			formatNames(unknownNames), selectForm(len(unknownNames), "it", "them"))
	case failedIndex >= 0:
		return fmt.Errorf("the disk of %s has failed; replace it, or name the node in 'tenure upgrade finalize --absent'", s.Nodes[failedIndex].Name)
	case len(upgrade.OldPeerHosts) > 0:
		return fmt.Errorf("a node or command of an older release is connected from %s; upgrade or stop it", formatNames(upgrade.OldPeerHosts))
	}
	return nil
}

// addVersionProblems reports the nodes that have no cluster version in common with this process, and whether there is one.
func (s *Status) addVersionProblems(nodes []nodeSnapshot) bool {
	namesByMismatch := map[clusterversion.MismatchError][]string{}
	for _, node := range nodes {
		if mismatch, ok := errors.AsType[*clusterversion.MismatchError](node.err); ok {
			namesByMismatch[*mismatch] = append(namesByMismatch[*mismatch], node.Name)
		}
	}
	compareNames := func(a, b clusterversion.MismatchError) int {
		return cmp.Compare(namesByMismatch[a][0], namesByMismatch[b][0])
	}
	for _, mismatch := range slices.SortedFunc(maps.Keys(namesByMismatch), compareNames) {
		names, release := namesByMismatch[mismatch], "an older"
		if mismatch.IsLocalOlder() {
			release = "a newer"
		}
		s.addProblem(KindVersionMismatch, names, "%s %s %s release than this binary: %s",
			formatNames(names), selectForm(len(names), "runs", "run"), release, mismatch.Error())
	}
	return len(namesByMismatch) > 0
}
