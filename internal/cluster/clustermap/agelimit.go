package clustermap

import "time"

// SetRequestAgeLimit changes the limit that owners apply. Requests that the previous
// limit has made too old stay refused, because their outcomes may have expired (R16).
func (d *Draft) SetRequestAgeLimit(limit time.Duration) {
	if d.RequestAgeLimit != 0 && d.RequestAgeLimit < limit {
		d.MinStamp = max(d.MinStamp, d.ClusterTime.Add(-d.RequestAgeLimit))
	}
	d.RequestAgeLimit = limit
}

// IsStampExpired reports whether a request that arrived at stamp is too old, at m's time, for its outcome to be known (R16).
// The zero RequestAgeLimit of format 1 expires nothing.
func (m *Map) IsStampExpired(stamp ClusterTime) bool {
	return m.RequestAgeLimit != 0 && stamp.Add(m.RequestAgeLimit) < m.ClusterTime || stamp < m.MinStamp
}
