package admin

import (
	"cmp"
	"fmt"
	"slices"

	"tenure/internal/node/config"
	"tenure/internal/platform/flow"
)

// An owner's requests queue for the backend if its commits take slowCommitLatency while it is busy for less than maxWaitingUtilization.
const (
	slowCommitLatency     = flow.TargetLatency / 4
	maxWaitingUtilization = 0.5
)

// Overload is the recent rate at which the gateways refuse one tenant's requests because of one role.
type Overload struct {
	// Bottleneck is the role that limits the capacity. Nodes names its servers, as far as the gateways know them.
	Bottleneck config.Role `json:"bottleneck"`
	Nodes      []string    `json:"nodes"`
	// AccessKey is empty for anonymous requests.
	AccessKey         string  `json:"access_key"`
	Bucket            string  `json:"bucket"`
	RefusalsPerSecond float64 `json:"refusals_per_second"`
}

// mergeOverloads sums the refusals of all gateways, and returns them in descending order of rate.
func (s *snapshot) mergeOverloads() []Overload {
	waitsForBackend := map[string]bool{}
	for _, node := range s.nodes {
		waitsForBackend[node.Name] = node.owner != nil && node.owner.CommitLatency >= slowCommitLatency
	}
	if s.controller != nil {
		for _, member := range s.controller.Members {
			if member.Utilization >= maxWaitingUtilization {
				waitsForBackend[member.Member.Name] = false
			}
		}
	}
	merged, indexes := []Overload{}, map[[3]string]int{}
	for _, node := range s.nodes {
		if node.report == nil {
			continue
		}
		for _, refusal := range node.report.Traffic.Overloads {
			role, name := config.Role(refusal.Role), refusal.Owner
			if role == config.RoleGateway {
				name = node.Name
			} else if waitsForBackend[name] {
				role, name = config.RoleBackend, ""
			}
			key := [...]string{string(role), refusal.AccessKey, refusal.Bucket}
			if _, found := indexes[key]; !found {
				indexes[key], merged = len(merged), append(merged, Overload{Bottleneck: role, Nodes: []string{}, AccessKey: refusal.AccessKey, Bucket: refusal.Bucket})
			}
			overload := &merged[indexes[key]]
			overload.RefusalsPerSecond += refusal.PerSecond
			if index, found := slices.BinarySearch(overload.Nodes, name); !found && name != "" {
				overload.Nodes = slices.Insert(overload.Nodes, index, name)
			}
		}
	}
	slices.SortStableFunc(merged, func(a, b Overload) int { return cmp.Compare(b.RefusalsPerSecond, a.RefusalsPerSecond) })
	return merged
}

// sumRefusals returns the rate of all refusals, per second.
func (s *Status) sumRefusals() (rate float64) {
	for _, overload := range s.Overloads {
		rate += overload.RefusalsPerSecond
	}
	return rate
}

func (s *Status) addOverloadProblem() {
	if len(s.Overloads) == 0 {
		return
	}
	worst := s.Overloads[0]
	limit := fmt.Sprintf("the %s role", worst.Bottleneck)
	if len(worst.Nodes) > 0 {
		limit += " (" + formatNames(worst.Nodes) + ")"
	}
	s.addProblem(KindOverloaded, worst.Nodes, "%s requests/s are refused because %s is at its capacity; %.0f%% of them are from %s",
		FormatRate(s.sumRefusals()), limit, 100*worst.RefusalsPerSecond/s.sumRefusals(), formatTenant(worst.AccessKey, worst.Bucket))
}
