package clustermap

import (
	"slices"
	"time"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace Version with:uint64
//msgp:limit arrays:1048576

// minBackupSlack exceeds the time of a takeover (P5), during which no cut can be taken.
const minBackupSlack = 15 * time.Second

// Backup is the state of the cluster's online backup. Successive maps share it, so a change replaces it.
type Backup struct {
	Settings BackupSettings
	// IsRunning is set from a start until a stop. Progress outlasts that, so a later start continues the archive.
	IsRunning bool
	// ChosenAt is the version of the map that made this the cluster's archive.
	ChosenAt Version
	// RequestedAt is the version of the latest map that has asked for a restore point at once.
	RequestedAt Version
	// StartedAt is the time of the latest start after a stop, in Unix milliseconds.
	StartedAt int64
	Progress  BackupProgress
}

// BackupSettings is what an operator has chosen.
type BackupSettings struct {
	// URL and the next four fields are those of a store.Location. Secret is the encrypted secret of AccessKeyID.
	URL, Endpoint, Region, AccessKeyID, CACertificates string
	Secret                                             Secret
	// ArchiveID is that of the archive's header. A copy of the cluster has another ClusterID, and so leaves the archive alone.
	ArchiveID uint64
	ClusterID string
	// Buckets names, in ascending order, the buckets to include. If it is empty, all but the caches are included.
	Buckets []string
	// Interval is the time between restore points, and Keep how long each stays after the next has replaced it.
	Interval, Keep time.Duration
}

// BackupProgress is what the archive is known to hold. Its times are in Unix milliseconds.
type BackupProgress struct {
	// HeadRound and HeadNonce name the record of the last committed round, which the next one continues (R49). Both are 0 before the first.
	HeadRound Version
	HeadNonce uint64
	// PendingShardCount is the number of shards that this round has not brought up to date.
	PendingShardCount int
	// PointRound and PointTime are those of the newest restore point, or 0.
	PointRound Version
	PointTime  int64
	// GapStart and GapEnd are the times of the latest two successive restore points that are over GetMaxAge apart, or 0.
	GapStart, GapEnd int64
	// LossTime is that of the last round which found that a body was lost before it could be shipped (R2), or 0.
	LossTime int64
	// DamageTime is that of the last round which has replaced files that the archive had lost, or 0.
	DamageTime int64
	// Failure is why the rounds since the latest request fail, and PruneFailure why the last pruning did. Both are normally empty.
	Failure, PruneFailure string
	// PostponedPackCount is the number of packs that keep deleted bodies, since the archive lacks the space to copy their live ones.
	PostponedPackCount int `msg:",omitempty" since:"13"`
}

// IsBackupRunning reports whether the cluster keeps an archive. m may be nil.
func (m *Map) IsBackupRunning() bool { return m != nil && m.Backup != nil && m.Backup.IsRunning }

// IncludesBucket reports whether the archive gets the objects of bucket.
func (s *BackupSettings) IncludesBucket(bucket *Bucket) bool {
	_, isNamed := slices.BinarySearch(s.Buckets, bucket.Name)
	return isNamed || len(s.Buckets) == 0 && bucket.Limits.CacheBytes == 0
}

// GetMaxAge returns the age of the newest restore point from which the backup is late: two intervals, or longer for a short one.
func (s *BackupSettings) GetMaxAge() time.Duration {
	return s.Interval + max(s.Interval, minBackupSlack)
}

// StartBackup starts a backup at wallTime, or changes the settings of the one that runs.
func (d *Draft) StartBackup(settings BackupSettings, wallTime time.Time) {
	next := Backup{ChosenAt: d.Version}
	if d.Backup != nil && d.Backup.Settings.ArchiveID == settings.ArchiveID {
		next = *d.Backup
	}
	if !next.IsRunning {
		next.StartedAt = wallTime.UnixMilli()
	}
	next.Settings, next.IsRunning, next.RequestedAt, next.Progress.Failure = settings, true, d.Version, ""
	d.Backup = &next
}

// StopBackup stops a running backup, and forgets the secret of its archive.
func (d *Draft) StopBackup() {
	d.editRunningBackup(func(next *Backup) { next.IsRunning, next.Settings.Secret = false, Secret{} })
}

// RequestRestorePoint makes a running backup take a cut after this map.
func (d *Draft) RequestRestorePoint() {
	d.editRunningBackup(func(next *Backup) { next.RequestedAt, next.Progress.Failure = d.Version, "" })
}

// UpdateBackupProgress replaces the progress of base, and returns true, unless the backup has stopped or another head or point has come first (R49).
func (d *Draft) UpdateBackupProgress(base *Backup, progress BackupProgress) bool {
	if !d.IsBackupRunning() || d.Backup.ChosenAt != base.ChosenAt {
		return false
	}
	listed := d.Backup.Progress
	hasSameHead := listed.HeadRound == base.Progress.HeadRound && listed.HeadNonce == base.Progress.HeadNonce
	if hasSameHead && listed.PointRound == base.Progress.PointRound && listed != progress {
		d.editRunningBackup(func(next *Backup) { next.Progress = progress })
	}
	return d.Backup.Progress == progress
}

func (d *Draft) editRunningBackup(edit func(next *Backup)) {
	if d.IsBackupRunning() {
		next := *d.Backup
		edit(&next)
		d.Backup = &next
	}
}
