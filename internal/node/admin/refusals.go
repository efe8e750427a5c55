package admin

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// minReportedStallSeconds equals the threshold of the alert TenureRequestsStalled.
	minReportedStallSeconds = 1
	// minDeniedShare is the share of all requests from which the refusals that clients cause by themselves are a problem.
	minDeniedShare = 0.1
)

type refusalReason struct {
	name, description string
	// minShare is the share of all requests from which the refusals are a problem. It is 0 if only an operator can end them.
	minShare float64
}

const refusalStorageFull = "storage_full"

var refusalReasons = []refusalReason{
	{refusalStorageFull, "the cluster has no free space", 0},
	{"quota", "the bucket is at its quota", 0},
	{"write_rule", "a write rule forbids them", minDeniedShare},
	{"access_denied", "their credentials are invalid or lack a grant", minDeniedShare},
}

// mergeRefusals sums the refusals of all gateways, and returns them in descending order of rate.
func mergeRefusals(windows []TrafficWindow) []Refusal {
	merged, indexes := []Refusal{}, map[Refusal]int{}
	for _, window := range windows {
		for _, refusal := range window.Refusals {
			key := Refusal{Reason: refusal.Reason, AccessKey: refusal.AccessKey, Bucket: refusal.Bucket}
			if _, found := indexes[key]; !found {
				indexes[key], merged = len(merged), append(merged, key)
			}
			merged[indexes[key]].RefusalsPerSecond += refusal.RefusalsPerSecond
		}
	}
	slices.SortStableFunc(merged, func(a, b Refusal) int { return cmp.Compare(b.RefusalsPerSecond, a.RefusalsPerSecond) })
	return merged
}

func formatTenant(accessKey, bucket string) string {
	tenant := "unauthenticated clients"
	if accessKey != "" {
		tenant = fmt.Sprintf("access key %q", accessKey)
	}
	if bucket != "" {
		tenant += fmt.Sprintf(", in bucket %q", bucket)
	}
	return tenant
}

func (s *Status) addRefusalProblems() {
	for _, reason := range refusalReasons {
		refusals := slices.DeleteFunc(slices.Clone(s.Refusals), func(refusal Refusal) bool { return refusal.Reason != reason.name })
		var rate float64
		for _, refusal := range refusals {
			rate += refusal.RefusalsPerSecond
		}
		if reason.name == refusalStorageFull {
			reason.description = cmp.Or(s.describeWriteLimit(), reason.description)
		}
		if rate > 0 && rate >= reason.minShare*s.sumTraffic().RequestsPerSecond {
			s.addProblem(KindRequestsRefused, nil, "%s requests/s are refused because %s; %.0f%% of them are from %s",
				FormatRate(rate), reason.description, 100*refusals[0].RefusalsPerSecond/rate, formatTenant(refusals[0].AccessKey, refusals[0].Bucket))
		}
	}
}

// RefusalRow is an Overload or a Refusal, as the status page and `tenure status` show it.
type RefusalRow struct {
	Reason, AccessKey, Bucket string
	RefusalsPerSecond         float64
}

// ListRefusalRows returns the overloads and the other refusals in descending order of rate.
func (s *Status) ListRefusalRows() (rows []RefusalRow) {
	for _, overload := range s.Overloads {
		rows = append(rows, RefusalRow{fmt.Sprintf("overload (%s)", overload.Bottleneck), cmp.Or(overload.AccessKey, "-"), overload.Bucket, overload.RefusalsPerSecond})
	}
	for _, refusal := range s.Refusals {
		rows = append(rows, RefusalRow{refusal.Reason, cmp.Or(refusal.AccessKey, "-"), cmp.Or(refusal.Bucket, "-"), refusal.RefusalsPerSecond})
	}
	slices.SortStableFunc(rows, func(a, b RefusalRow) int { return cmp.Compare(b.RefusalsPerSecond, a.RefusalsPerSecond) })
	return rows
}

func (s *Status) addStallProblem(nodes []nodeSnapshot) {
	var names []string
	var longest TrafficWindow
	for _, node := range nodes {
		if node.report != nil && node.report.Traffic.StallSeconds >= minReportedStallSeconds {
			if names = append(names, node.Name); node.report.Traffic.StallSeconds > longest.StallSeconds {
				longest = node.report.Traffic
			}
		}
	}
	if len(names) > 0 {
		servers := map[string]string{"metadata": "metadata servers or their backend", "storage": "storage servers"}[longest.StallRole]
		s.addProblem(KindRequestsStalled, names, "in the last 10 s, requests at %s waited for up to %.1f s for %s", formatNames(names), longest.StallSeconds, servers)
	}
}
