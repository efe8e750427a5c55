package controllerrpc

import (
	"fmt"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace clustermap.Version with:uint64

// The limits of a backup's settings.
const (
	MinBackupInterval = 100 * time.Millisecond
	// maxBackupSettingsBytes has room for a bundle of certificates, and the names of all buckets.
	maxBackupSettingsBytes = 1 << 20
)

// Refusals of the changes of a backup.
var (
	ErrNoBackup      = newRefusal("no_backup", "no backup is running; start one with 'tenure backup start'")
	ErrBackupRunning = newRefusal("backup_running", "a backup to another archive is running; end it with 'tenure backup stop'")
)

// BackupUpdate holds the arguments of clustermap.Draft.UpdateBackupProgress. Its Reply has IsPlanStale set unless it was applied.
type BackupUpdate struct {
	ChosenAt   clustermap.Version
	Base, Next clustermap.BackupProgress
}

// ValidateBackupSchedule returns an error unless a backup can have these settings.
func ValidateBackupSchedule(interval, keep time.Duration) error {
	if interval < MinBackupInterval || keep < interval {
		return fmt.Errorf("interval=%s must be at least %s, and at most keep=%s", interval, MinBackupInterval, keep)
	}
	return nil
}

func findBackupDefect(settings *clustermap.BackupSettings) string {
	if err := ValidateBackupSchedule(settings.Interval, settings.Keep); err != nil {
		return err.Error()
	}
	if settings.ArchiveID == 0 || !slices.IsSorted(settings.Buckets) || settings.Msgsize() > maxBackupSettingsBytes {
		return fmt.Sprintf("a backup needs the ID of its archive, sorted buckets, and settings of at most %d bytes", maxBackupSettingsBytes)
	}
	return ""
}
