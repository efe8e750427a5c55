package clustermap

import (
	"strconv"
	"time"
)

// A placeholder is a bucket ID for a name that has no bucket. Its shards record the refusals of writes to
// that name (R15). The map keeps it like the ID of a deleted bucket, so a later bucket has it as a predecessor.
const (
	// placeholderCode is the Outcome.ErrorCode of a placeholder. Its DecidedAt is the last time at which it accepts refusals.
	placeholderCode = "placeholder"
	// placeholderTerm is how long a placeholder accepts refusals before it must be renewed.
	placeholderTerm = 5 * time.Minute
)

// FindPlaceholder returns the placeholder of name that accepts refusals in m, or NoBucket.
func (m *Map) FindPlaceholder(name string) BucketID {
	if latest := m.findLatestPlaceholder(name); latest != nil && m.ClusterTime <= latest.DecidedAt {
		return latest.DeletedBucketID
	}
	return NoBucket
}

// IsOpenPlaceholder reports whether id accepts refusals in m.
func (m *Map) IsOpenPlaceholder(id BucketID) bool {
	record := m.FindOutcome(getPlaceholderKey(id))
	return record != nil && m.FindPlaceholder(record.DeletedBucketName) == id
}

// CountPlaceholders returns the number of names that have a placeholder, and have had no bucket since.
func (m *Map) CountPlaceholders() int {
	latestIDs := map[string]BucketID{}
	for index := range m.Outcomes {
		if outcome := &m.Outcomes[index]; outcome.ErrorCode == placeholderCode {
			latestIDs[outcome.DeletedBucketName] = max(latestIDs[outcome.DeletedBucketName], outcome.DeletedBucketID)
		}
	}
	for index := range m.Outcomes {
		if outcome := &m.Outcomes[index]; outcome.DeletedBucketID > latestIDs[outcome.DeletedBucketName] {
			delete(latestIDs, outcome.DeletedBucketName)
		}
	}
	for index := range m.Buckets {
		delete(latestIDs, m.Buckets[index].Name)
	}
	return len(latestIDs)
}

// findLatestPlaceholder returns nil if a bucket has had name since. Its writes rely on the placeholder's accepting nothing more.
func (m *Map) findLatestPlaceholder(name string) (latest *Outcome) {
	for index := range m.Outcomes {
		if outcome := &m.Outcomes[index]; outcome.DeletedBucketName == name && (latest == nil || outcome.DeletedBucketID > latest.DeletedBucketID) {
			latest = outcome
		}
	}
	if latest == nil || latest.ErrorCode != placeholderCode || m.FindBucketByName(name) != nil {
		return nil
	}
	return latest
}

// OpenPlaceholder renews the placeholder of name, or adds one if mayAdd is set. It returns false
// if name then has neither a bucket nor a placeholder that accepts refusals.
func (d *Draft) OpenPlaceholder(name string, mayAdd bool) bool {
	if d.FindBucketByName(name) != nil || d.FindPlaceholder(name) != NoBucket {
		return true
	}
	id := d.NextBucketID
	if latest := d.findLatestPlaceholder(name); latest != nil {
		id = latest.DeletedBucketID
	} else if mayAdd {
		d.NextBucketID++
	} else {
		return false
	}
	putSorted(&d.Outcomes, d.base.Outcomes, Outcome{
		Request: Request{ID: getPlaceholderKey(id)}, DecidedAt: d.ClusterTime.Add(placeholderTerm), ErrorCode: placeholderCode, DeletedBucketID: id, DeletedBucketName: name,
	}, getOutcomeKey)
	return true
}

// getPlaceholderKey is shorter than the ID of any request.
func getPlaceholderKey(id BucketID) string { return strconv.FormatUint(uint64(id), 10) }
