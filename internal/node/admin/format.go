package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"tenure/internal/node/config"
)

// The status page and `tenure status` share this file, so that they say the same in the same order.

const (
	maxNamesInMessage = 3
	// MaxSummaryRows limits the takeovers and the copies in a summary.
	MaxSummaryRows = 3
	// MaxSummaryNodes limits the nodes in a summary.
	MaxSummaryNodes = 5
	// maxSummaryBuckets limits the buckets on the summary page.
	maxSummaryBuckets = 5
)

// FormatBytes returns count with a binary unit, such as "1.5 GiB".
func FormatBytes(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }

func selectForm(count int, singular, plural string) string {
	if count == 1 {
		return singular
	}
	return plural
}

func formatCount(count int, singular, plural string) string {
	return humanize.Comma(int64(count)) + " " + selectForm(count, singular, plural)
}

// formatNames returns a list such as "a, b and c", or "a, b and 38 more".
func formatNames(names []string) string {
	if len(names) > maxNamesInMessage {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamesInMessage-1], ", "), len(names)-maxNamesInMessage+1)
	} else if len(names) > 1 {
		return strings.Join(names[:len(names)-1], ", ") + " and " + names[len(names)-1]
	}
	return strings.Join(names, "")
}

// FormatSubject returns names as the subject of a sentence, followed by "is" or "are".
func FormatSubject(names []string) string {
	return formatNames(names) + selectForm(len(names), " is", " are")
}

// IsClientAffected reports whether requests fail or wait.
func (s *Status) IsClientAffected() bool { return len(s.ListProblems(CategoryImpact)) > 0 }

// FormatHealth returns the verdict in a few words.
func (s *Status) FormatHealth() string {
	switch {
	case s.Healthy && len(s.Warnings) == 0:
		return "good"
	case s.FindProblem(KindVersionMismatch) != nil:
		return "unknown"
	case s.IsClientAffected():
		return "clients are affected"
	}
	return "needs attention"
}

// FormatTraffic describes the requests of the last 10 s in one line.
func (s *Status) FormatTraffic() string {
	switch sum := s.sumTraffic(); {
	case s.FindProblem(KindVersionMismatch) != nil:
		return "this binary cannot tell what clients get"
	case sum.RequestsPerSecond == 0:
		return "no requests were answered in the last 10 s"
	default:
		return fmt.Sprintf("%s requests/s, %s refused/s, %s server errors/s", FormatRate(sum.RequestsPerSecond), FormatRate(sum.RefusalsPerSecond), FormatRate(sum.ServerErrorsPerSecond))
	}
}

// FormatRate returns a rate with a decimal digit only if it is below 100.
func FormatRate(rate float64) string {
	if rate > 0 && rate < 100 {
		return fmt.Sprintf("%.1f", rate)
	}
	return humanize.Comma(int64(rate + 0.5))
}

// FormatOtherStates counts the role's nodes that are not ready, such as "2 unreachable, 1 draining".
func (r RoleCounts) FormatOtherStates() string {
	var parts []string
	for _, state := range []string{StateUnreachable, StateOtherVersion, StateDiskFailed, StateNotReady, StateDraining, StateDrained} {
		if count := r.StateCounts[state]; count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", count, state))
		}
	}
	if r.SlowCount > 0 {
		parts = append(parts, fmt.Sprintf("%d slow", r.SlowCount))
	}
	return strings.Join(parts, ", ")
}

// GetReadyCount returns the number of the role's nodes that are ready.
func (r RoleCounts) GetReadyCount() int { return r.StateCounts[StateReady] }

// IsComplete reports whether each of the role's nodes is ready, or was drained.
func (r RoleCounts) IsComplete() bool {
	return r.GetReadyCount()+r.StateCounts[StateDrained] == r.NodeCount
}

// FormatLoad describes what the nodes of one role hold together.
func (s *Status) FormatLoad(counts RoleCounts) string {
	switch {
	case counts.StateCounts[StateUnreachable]+counts.StateCounts[StateOtherVersion] == counts.NodeCount:
		return "unknown"
	case counts.Role == config.RoleGateway:
		return FormatRate(s.sumTraffic().RequestsPerSecond) + " requests/s"
	case counts.Role != config.RoleBackend && s.Controller == "":
		return "unknown without a controller"
	case counts.Role == config.RoleMetadata:
		return formatCount(len(s.Shards), "shard", "shards")
	}
	return fmt.Sprintf("%s used, %s free", FormatBytes(counts.UsedBytes), FormatBytes(counts.FreeBytes))
}

// ListUnhealthyNodes returns the nodes that a cause names or that are draining, in the order of the problems.
// Of a failed link it returns only the first node, since the others are often healthy.
func (s *Status) ListUnhealthyNodes() (nodes []NodeStatus) {
	isListed := map[string]bool{}
	for _, problem := range s.Problems {
		names := problem.Nodes
		if problem.Kind == KindLinkDown {
			names = names[:1]
		} else if problem.Category != CategoryCause && problem.Kind != KindNodeDraining {
			continue
		}
		for _, name := range names {
			if node := s.FindNode(name); node != nil && !isListed[name] {
				isListed[name], nodes = true, append(nodes, *node)
			}
		}
	}
	return nodes
}

// FormatSummary describes the node's share of the work in one line.
func (n NodeStatus) FormatSummary() string {
	switch {
	case n.Metadata != nil:
		return fmt.Sprintf("%s, lease renewed %d ms ago", formatCount(n.Metadata.ShardCount, "shard", "shards"), n.Metadata.LeaseAgeMilliseconds)
	case n.Storage != nil && !n.IsRunning():
		return formatCount(n.Storage.VolumeCount, "volume", "volumes")
	case n.Storage != nil:
		return fmt.Sprintf("%s, %s used, %s free", formatCount(n.Storage.VolumeCount, "volume", "volumes"), FormatBytes(n.Storage.UsedBytes), FormatBytes(n.Storage.FreeBytes))
	case n.Backend != nil:
		return fmt.Sprintf("%s keys, %s used, %s free", humanize.Comma(n.Backend.KeyCount), FormatBytes(n.Backend.DiskUsedBytes), FormatBytes(n.Backend.DiskAvailableBytes))
	}
	return "-"
}

// FormatState returns the node's state, with its failed links and its slowness.
func (n NodeStatus) FormatState() string {
	state := n.State
	if n.isSlow() {
		state += "; slow"
	}
	if len(n.UnreachablePeers) > 0 {
		state += "; cannot reach " + formatCount(len(n.UnreachablePeers), "node", "nodes")
	}
	return state
}

// FormatUptime returns the node's uptime, or "-" if it did not answer.
func (n NodeStatus) FormatUptime() string {
	const day = 24 * time.Hour
	uptime := time.Duration(n.UptimeSeconds) * time.Second
	switch {
	case !n.IsRunning():
		return "-"
	case uptime >= day:
		return fmt.Sprintf("%dd%dh", uptime/day, uptime%day/time.Hour)
	}
	return uptime.String()
}

// FormatStopAdvice returns "yes", or "no" and the reason.
func (a StopAdvice) FormatStopAdvice() string {
	if a.SafeToStop {
		return "yes"
	}
	return "no: " + a.StopRisk
}

// FormatProgress describes the copy in one line.
func (c CopyProgress) FormatProgress() string {
	replaced := ""
	if c.Previous != "" {
		replaced = ", replacing " + c.Previous
	}
	return fmt.Sprintf("volume %d from %s to %s%s (%s): %s of %s",
		c.Volume, c.Source, c.Target, replaced, c.Reason, FormatBytes(c.CopiedBytes), FormatBytes(c.TotalBytes))
}

// FormatSummary describes the takeover in one line, without its time.
func (t Takeover) FormatSummary() string {
	return fmt.Sprintf("%s of %s went to %s", formatCount(t.ShardCount, "shard", "shards"), t.From, cmp.Or(formatNames(t.To), "no owner yet"))
}

// FormatPlannedMove describes the most recent planned move of shards, or returns "" if there is none.
func (s *Status) FormatPlannedMove() string {
	index := slices.IndexFunc(s.Handoffs, func(handoff Handoff) bool { return handoff.Kind != HandoffTakeover })
	if index < 0 {
		return ""
	}
	latest := s.Handoffs[index]
	if latest.Kind == HandoffRestart {
		return fmt.Sprintf("%s, restart of %s, with %s", latest.Time.Format(time.DateTime), formatNames(latest.From), formatCount(latest.ShardCount, "shard", "shards"))
	}
	return fmt.Sprintf("%s, %s of %s from %s to %s", latest.Time.Format(time.DateTime), latest.Kind,
		formatCount(latest.ShardCount, "shard", "shards"), formatNames(latest.From), cmp.Or(formatNames(latest.To), "no owner yet"))
}

// FormatSummary describes the counts in one line.
func (v VolumeCounts) FormatSummary() string {
	return fmt.Sprintf("%d open, %d sealed, %d being collected; %d short of a copy", v.OpenCount, v.SealedCount, v.CondemnedCount, v.DegradedCount+v.UnavailableCount)
}
