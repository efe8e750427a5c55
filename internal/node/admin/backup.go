package admin

import (
	"cmp"
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
)

// PointTimeLayout is the format of the time of a restore point.
const PointTimeLayout = "2006-01-02T15:04:05.000Z07:00"

// eventWarningDuration is the time after a gap, a loss or damage for which the status warns of it.
const eventWarningDuration = 24 * time.Hour

// BackupStatus is the state of the online backup. It has no credential.
type BackupStatus struct {
	Archive string `json:"archive"`
	// IsRunning is false after a stop, and in a cluster that was restored from the disks of another. IsInherited is set in the second case.
	IsRunning       bool    `json:"running"`
	IsInherited     bool    `json:"inherited"`
	IntervalSeconds float64 `json:"interval_seconds"`
	KeepSeconds     float64 `json:"keep_seconds"`
	// Buckets names the included buckets, and OmittedBuckets the others.
	Buckets        []string `json:"buckets"`
	OmittedBuckets []string `json:"omitted_buckets"`
	// LastPoint is zero before the first restore point. AgeSeconds then counts from the start.
	LastPoint  time.Time `json:"last_point,omitzero"`
	AgeSeconds float64   `json:"age_seconds"`
	// MaxAgeSeconds is the age from which the backup is late.
	MaxAgeSeconds     float64 `json:"max_age_seconds"`
	PendingShardCount int     `json:"pending_shards"`
	// GapStart and GapEnd are the restore points around the latest gap, or zero.
	GapStart time.Time `json:"gap_start,omitzero"`
	GapEnd   time.Time `json:"gap_end,omitzero"`
	// LossTime is when the backup last found a body that the cluster had lost, or zero.
	LossTime time.Time `json:"loss_time,omitzero"`
	// DamageTime is when it last replaced files that the archive had lost, or zero.
	DamageTime time.Time `json:"damage_time,omitzero"`
	Failure    string    `json:"failure,omitempty"`
	// PostponedPackCount is as in clustermap.BackupProgress.
	PostponedPackCount int `json:"postponed_pack_count,omitempty"`
}

// DescribeBackup returns nil if current, which may be nil, has never had a backup.
func (c *Client) DescribeBackup(current *clustermap.Map) *BackupStatus {
	return DescribeBackup(current, c.Settings.Cluster.ID, time.Now())
}

// DescribeBackup is Client.DescribeBackup for the cluster with clusterID, at the time now.
func DescribeBackup(current *clustermap.Map, clusterID string, now time.Time) *BackupStatus {
	if current == nil || current.Backup == nil {
		return nil
	}
	backup := current.Backup
	settings, progress := &backup.Settings, &backup.Progress
	status := &BackupStatus{
		Archive: settings.URL, IsRunning: backup.IsRunning && settings.ClusterID == clusterID, IsInherited: backup.IsRunning && settings.ClusterID != clusterID,
		IntervalSeconds: settings.Interval.Seconds(), KeepSeconds: settings.Keep.Seconds(), Buckets: []string{}, OmittedBuckets: []string{},
		LastPoint: convertTime(progress.PointTime), AgeSeconds: max(0, now.Sub(time.UnixMilli(cmp.Or(progress.PointTime, backup.StartedAt))).Seconds()),
		MaxAgeSeconds: settings.GetMaxAge().Seconds(), PendingShardCount: progress.PendingShardCount,
		GapStart: convertTime(progress.GapStart), GapEnd: convertTime(progress.GapEnd), PostponedPackCount: progress.PostponedPackCount,
		LossTime: convertTime(progress.LossTime), DamageTime: convertTime(progress.DamageTime), Failure: cmp.Or(progress.Failure, progress.PruneFailure),
	}
	for index := range current.Buckets {
		if bucket := &current.Buckets[index]; settings.IncludesBucket(bucket) {
			status.Buckets = append(status.Buckets, bucket.Name)
		} else {
			status.OmittedBuckets = append(status.OmittedBuckets, bucket.Name)
		}
	}
	return status
}

// convertTime returns the zero time for 0.
func convertTime(unixMilliseconds int64) time.Time {
	if unixMilliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilliseconds).UTC()
}

// FormatBuckets says which buckets the backup includes.
func (b *BackupStatus) FormatBuckets() string {
	text := formatCount(len(b.Buckets), "bucket", "buckets")
	if len(b.OmittedBuckets) > 0 {
		text += " (without " + formatNames(b.OmittedBuckets) + ")"
	}
	return text
}

// FormatSummary returns one line.
func (b *BackupStatus) FormatSummary() string {
	point := "no restore point yet"
	if !b.LastPoint.IsZero() {
		point = fmt.Sprintf("last restore point %s ago", FormatSeconds(b.AgeSeconds))
	}
	if !b.IsRunning {
		return fmt.Sprintf("stopped; %s in %s", point, b.Archive)
	}
	if b.PendingShardCount > 0 {
		point += fmt.Sprintf(", %s to copy", formatCount(b.PendingShardCount, "shard", "shards"))
	}
	return fmt.Sprintf("%s; %s to %s every %s", point, b.FormatBuckets(), b.Archive, FormatSeconds(b.IntervalSeconds))
}

// listWarnings has no problem, since no request depends on the archive, and a wait for health must not either.
func (b *BackupStatus) listWarnings(now time.Time) (warnings []string) {
	if b == nil || !b.IsRunning && !b.IsInherited {
		return nil
	}
	if b.IsInherited {
		return []string{fmt.Sprintf("this cluster has no backup: %s belongs to the one that it was restored from; run 'tenure backup start'", b.Archive)}
	}
	if !b.LastPoint.IsZero() && b.AgeSeconds > b.MaxAgeSeconds {
		warnings = append(warnings, fmt.Sprintf("the backup is late: its last restore point is %s old", FormatSeconds(b.AgeSeconds)))
	}
	if b.Failure != "" {
		warnings = append(warnings, "the backup is failing: "+b.Failure)
	}
	if b.PostponedPackCount > 0 {
		warnings = append(warnings, fmt.Sprintf("deleted objects stay in %s of the archive, which lacks the space to copy the live ones; add space",
			formatCount(b.PostponedPackCount, "file", "files")))
	}
	if now.Sub(b.GapEnd) < eventWarningDuration {
		warnings = append(warnings, fmt.Sprintf("the backup has a gap, with no restore point between %s and %s",
			b.GapStart.Format(time.RFC3339), b.GapEnd.Format(time.RFC3339)))
	}
	if now.Sub(b.DamageTime) < eventWarningDuration {
		warnings = append(warnings, fmt.Sprintf("the archive has lost files, so restore points before %s may be damaged; run 'tenure backup verify'",
			b.DamageTime.Format(time.RFC3339)))
	}
	if now.Sub(b.LossTime) < eventWarningDuration {
		warnings = append(warnings, "the backup lacks objects that were lost before it could copy them; 'tenure fsck' lists those that remain")
	}
	return warnings
}

func (s *Status) addBackup(current *clustermap.Map) {
	now := time.Now()
	if s.Backup = DescribeBackup(current, s.ClusterID, now); s.Backup != nil {
		s.Backup.Failure = redactFailure(s.Backup.Failure)
	}
	s.Warnings = append(s.Warnings, s.Backup.listWarnings(now)...)
}
