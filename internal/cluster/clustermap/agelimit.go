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
