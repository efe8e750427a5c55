package node

import (
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/accesskey"
	"tenure/internal/metadata/archiver"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/node/telemetry"
)

// GetArchiveLocation returns the location of a backup's archive, with its secret decrypted.
func GetArchiveLocation(settings *config.Config, backup *clustermap.BackupSettings) (location store.Location, err error) {
	location = store.Location{
		URL: backup.URL, Endpoint: backup.Endpoint, Region: backup.Region, AccessKeyID: backup.AccessKeyID, CACertificates: backup.CACertificates,
	}
	if location.IsBucket() {
		location.SecretAccessKey, err = accesskey.ResolveSecret([]byte(settings.Cluster.Secret), backup.AccessKeyID, backup.Secret)
	}
	return location, err
}

func newArchiveAccess(settings *config.Config) archiver.Access {
	clusterSecret := []byte(settings.Cluster.Secret)
	openStore := func(backup *clustermap.BackupSettings, creates bool) (store.Store, error) {
		location, err := GetArchiveLocation(settings, backup)
		if err != nil {
			return nil, err
		}
		if creates {
			return store.Create(location)
		}
		return store.Open(location)
	}
	return archiver.Access{ClusterID: settings.Cluster.ID, SecretCheck: archive.ComputeSecretCheck(clusterSecret), OpenStore: openStore}
}

func (m *metadataService) collectBackupMetrics(sample *telemetry.Sample) {
	var backup admin.BackupStatus
	if described := admin.DescribeBackup(m.Watcher.GetMap(), m.settings.Cluster.ID, time.Now()); described != nil && described.IsRunning {
		backup = *described
	}
	statistics := m.Archiver.GetStatistics()
	sample.AddGauge("backup_age_seconds", "Age of the last restore point, or of the backup until it has one. 0 unless a backup runs.", backup.AgeSeconds)
	sample.AddGauge("backup_max_age_seconds", "Age from which the backup is late: two intervals, and at least one plus 15 s.", backup.MaxAgeSeconds)
	sample.AddGauge("backup_gap_end_timestamp_seconds", "Unix time of the last restore point that was late, or 0.", float64(max(0, backup.GapEnd.Unix())))
	sample.AddFlag("backup_failing", "Whether the backup fails to add to its archive, or to prune it.", backup.Failure != "")
	sample.AddCounter("backup_shipped_bytes_total", "Bytes that the server has stored in the archive.", float64(statistics.ShippedBytes))
	sample.AddCounter("backup_scanned_shards_total", "Shards that the server has scanned, for a first copy or after a gap.", float64(statistics.ScanCount))
}
