package bench

import (
	"errors"
	"fmt"
	"slices"
)

// Merge combines the reports of processes that ran at the same time, and the usage reports
// of SampleUsage. The window of the result is the union of the load windows.
func Merge(reports []*Report) (*Report, error) {
	loadReports := slices.DeleteFunc(slices.Clone(reports), func(report *Report) bool { return report.Options.Workload == "" })
	if len(loadReports) == 0 {
		return nil, errors.New("merge requires at least one report of a load run")
	}
	first := slices.MinFunc(loadReports, func(a, b *Report) int { return a.StartTime.Compare(b.StartTime) })
	merged := newReport(first.Options)
	merged.Bucket, merged.StartTime, merged.EndTime = first.Bucket, first.StartTime, first.EndTime
	seen := map[[2]uint64]bool{}
	for _, report := range loadReports {
		identity := [2]uint64{report.Options.Seed, uint64(report.Options.ClientIndex)}
		switch {
		case seen[identity]:
			return nil, fmt.Errorf("two reports have seed %d and client index %d", identity[0], identity[1])
		case report.Options.Interval != first.Options.Interval || report.Options.Interval <= 0 || report.Bucket != first.Bucket:
			return nil, fmt.Errorf("reports differ in interval (%v, %v) or bucket (%q, %q)", first.Options.Interval, report.Options.Interval, first.Bucket, report.Bucket)
		case report.StartTime.After(first.EndTime):
			return nil, fmt.Errorf("the window of client %d starts at %v, after another ended at %v", identity[1], report.StartTime, first.EndTime)
		}
		seen[identity] = true
		if err := merged.mergeLoad(report); err != nil {
			return nil, err
		}
	}
	for _, report := range reports {
		// Idle time in a sample would understate the CPU time per operation.
		if excess := max(0, merged.StartTime.Sub(report.StartTime)) + max(0, report.EndTime.Sub(merged.EndTime)); excess > merged.EndTime.Sub(merged.StartTime)/50+usageSamplingPeriod {
			return nil, fmt.Errorf("a usage sample from %v to %v exceeds the load's window by %v", report.StartTime, report.EndTime, excess)
		}
		for role, usage := range report.Usage {
			merged.Usage[role] = merged.Usage[role].add(usage)
		}
	}
	merged.computeSummary()
	return merged, nil
}

func (r *Report) mergeLoad(other *Report) error {
	if other.EndTime.After(r.EndTime) {
		r.EndTime = other.EndTime
	}
	r.IsPartial = r.IsPartial || other.IsPartial
	r.Violations.merge(other.Violations)
	r.Failures.merge(other.Failures)
	r.LongestOutage = max(r.LongestOutage, other.LongestOutage)
	r.SendDelay.Merge(other.SendDelay)
	for name, source := range other.Operations {
		target := r.getOperation(name)
		target.Succeeded += source.Succeeded
		target.Refused += source.Refused
		target.Failed += source.Failed
		target.RetryCount += source.RetryCount
		target.ByteCount += source.ByteCount
		target.Latency.Merge(source.Latency)
	}
	offset := int(other.StartTime.Sub(r.StartTime).Round(r.Options.Interval) / r.Options.Interval)
	for index, source := range other.Timeline {
		target := r.getInterval(offset + index)
		target.Succeeded += source.Succeeded
		target.Written += source.Written
		target.Refused += source.Refused
		target.Failed += source.Failed
		target.Unsent += source.Unsent
		target.Scheduled += source.Scheduled
		target.Waited += source.Waited
		target.AffectedLatency.Merge(source.AffectedLatency)
		target.Latency.Merge(source.Latency)
		target.Outcomes.merge(&source.Outcomes)
		target.AffectedOutcomes.merge(&source.AffectedOutcomes)
	}
	r.Artifacts = append(r.Artifacts, other.Artifacts...)
	var err error
	r.Manifests, err = mergeManifestSets(slices.Concat(r.Manifests, other.Manifests))
	return err
}

// mergeManifestSets returns one set for each seed.
func mergeManifestSets(sets []ManifestSet) ([]ManifestSet, error) {
	var merged []ManifestSet
	for _, set := range sets {
		index := slices.IndexFunc(merged, func(candidate ManifestSet) bool { return candidate.Seed == set.Seed })
		if index < 0 {
			index = len(merged)
			merged = append(merged, ManifestSet{
				Seed: set.Seed, Sizes: set.Sizes, Workload: set.Workload, ClientCount: set.ClientCount,
				AcknowledgedCounts: make([]uint64, len(set.AcknowledgedCounts)), UnknownCounts: make([]uint64, len(set.AcknowledgedCounts)),
			})
		}
		target := &merged[index]
		if len(set.AcknowledgedCounts) != len(target.AcknowledgedCounts) || len(set.UnknownCounts) != len(target.UnknownCounts) {
			return nil, fmt.Errorf("reports with seed %d differ in their number of manifests", set.Seed)
		}
		target.ReportCount += set.ReportCount
		for keyIndex := range set.AcknowledgedCounts {
			target.AcknowledgedCounts[keyIndex] += set.AcknowledgedCounts[keyIndex]
			target.UnknownCounts[keyIndex] += set.UnknownCounts[keyIndex]
		}
	}
	return merged, nil
}
