package cli

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/gateway/accesskey"
	"tenure/internal/metadata/archiver"
	"tenure/internal/node/admin"
)

const restorePointPollInterval = 100 * time.Millisecond

func newBackupStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start --to ARCHIVE",
		Short: "Make the running cluster keep an archive of restore points",
		Long: `Make the running cluster keep an archive of restore points.

The backup lasts through restarts and failures until 'tenure backup stop'.
Run the command again to replace its settings. Without --keep, a period that is
longer than the default stays.

The metadata servers write the archive. So a directory is a path on their hosts,
and must be one file system that all of them mount there. The command checks that.`,
		Example: `  tenure backup start --to /mnt/backup/tenure
  tenure backup start --to s3://backups/tenure --endpoint https://s3.example.com --bucket packages --keep 90d`,
		Args: cobra.NoArgs,
	}
	getLocation, flags := addArchiveFlags(command, "to"), command.Flags()
	buckets := flags.StringArray("bucket", nil, "include only this bucket, which may be a cache; repeat for more (default: all but the caches)")
	interval := flags.String("interval", "1m", "time between restore points")
	keep := flags.String("keep", "30d", "how far back the restore points reach")
	return bindAdminAction(command, func(c adminContext) error {
		location, err := getLocation()
		if err != nil {
			return err
		}
		settings, err := buildBackupSettings(c, location, *interval, *keep)
		if err != nil {
			return err
		}
		settings.Buckets = slices.Compact(slices.Sorted(slices.Values(*buckets)))
		return startBackup(c, settings, flags.Changed("keep"))
	})
}

// parsePeriod accepts a count of days too.
func parsePeriod(flagName, text string) (time.Duration, error) {
	if dayCount, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		return time.Duration(dayCount) * 24 * time.Hour, nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("--%s %q is invalid; use a duration such as 30s, 15m, 12h or 30d", flagName, text)
	}
	return duration, nil
}

func buildBackupSettings(c adminContext, location store.Location, interval, keep string) (settings clustermap.BackupSettings, err error) {
	settings = clustermap.BackupSettings{
		URL: location.URL, Endpoint: location.Endpoint, Region: location.Region, AccessKeyID: location.AccessKeyID, CACertificates: location.CACertificates,
		ClusterID: c.Settings.Cluster.ID,
	}
	if settings.Interval, err = parsePeriod("interval", interval); err != nil {
		return settings, err
	}
	if settings.Keep, err = parsePeriod("keep", keep); err != nil {
		return settings, err
	}
	if location.IsBucket() {
		if settings.Secret, err = accesskey.ImportSecret([]byte(c.Settings.Cluster.Secret), location.AccessKeyID, location.SecretAccessKey); err != nil {
			return settings, fmt.Errorf("$%s: %w", archiveSecretVariable, err)
		}
	}
	return settings, controllerrpc.ValidateBackupSchedule(settings.Interval, settings.Keep)
}

// startBackup keeps the longer period of a continued archive unless hasExplicitKeep is set, since pruning cannot be undone.
func startBackup(c adminContext, settings clustermap.BackupSettings, hasExplicitKeep bool) error {
	current, err := c.ReadMap()
	if err != nil {
		return err
	}
	for _, name := range settings.Buckets {
		if current.FindBucketByName(name) == nil {
			return fmt.Errorf("--bucket %q does not exist", name)
		}
	}
	if running := c.DescribeBackup(current); running != nil && running.IsRunning && running.Archive != settings.URL {
		return fmt.Errorf("a backup to %s is running; end it with 'tenure backup stop'", running.Archive)
	}
	if settings.ArchiveID, err = archiver.PrepareArchive(c.Endpoint, current, settings); err != nil {
		return err
	}
	if isInCluster(c, settings.URL) {
		return fmt.Errorf("%s is a bucket of this cluster, and would be lost with it; choose another service", settings.URL)
	}
	if previous := current.Backup; !hasExplicitKeep && previous != nil && previous.Settings.ArchiveID == settings.ArchiveID {
		settings.Keep = max(settings.Keep, previous.Settings.Keep)
	}
	if err := c.ControllerClient.StartBackup(settings); err != nil {
		return err
	}
	backup := c.DescribeBackup(c.Watcher.GetMap())
	c.printf("Backing up %s to %s, with a restore point every %s for %s.\n", backup.FormatBuckets(), settings.URL,
		admin.FormatSeconds(backup.IntervalSeconds), admin.FormatSeconds(backup.KeepSeconds))
	c.printf("'tenure backup create' waits for a restore point, and 'tenure status' shows the age of the last.\n")
	c.printf("Keep a copy of cluster.secret at another site: the archive lacks it, and 'tenure restore' needs it.\n")
	return nil
}

// isInCluster reports whether the cluster itself has the header of the archive at url. A backup would then copy its own files without end.
func isInCluster(c adminContext, url string) bool {
	bucketAndPrefix, isBucket := strings.CutPrefix(url, "s3://")
	if !isBucket {
		return false
	}
	bucket, prefix, _ := strings.Cut(bucketAndPrefix, "/")
	location, err := c.Locate(bucket, path.Join(strings.Trim(prefix, "/"), archive.HeaderName))
	return err == nil && location.Version != nil
}

func newBackupStopCommand() *cobra.Command {
	command := &cobra.Command{Use: "stop", Short: "Stop adding to the archive and pruning it", Args: cobra.NoArgs}
	return bindAdminAction(command, func(c adminContext) error {
		if err := c.ControllerClient.StopBackup(); err != nil {
			return err
		}
		c.printf("Stopped the backup. %s keeps its restore points.\n", c.Watcher.GetMap().Backup.Settings.URL)
		return nil
	})
}

func newBackupCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Store a restore point now, and wait for it",
		Long: `Store a restore point now, and wait for it.

It has every write that was acknowledged before the command. The command fails
if the backup does, and the cluster then keeps trying.`,
		Args: cobra.NoArgs,
	}
	return bindAdminAction(command, func(c adminContext) error {
		if err := c.ControllerClient.RequestRestorePoint(); err != nil {
			return err
		}
		return waitForRestorePoint(c, c.Watcher.GetMap().Backup)
	})
}

func waitForRestorePoint(c adminContext, requested *clustermap.Backup) error {
	start, printedCount := time.Now(), 0
	for readAt := start; ; time.Sleep(restorePointPollInterval) {
		current, err := c.ReadMap()
		if err != nil && time.Since(readAt) > time.Minute {
			return err
		} else if err != nil {
			continue
		}
		readAt = time.Now()
		switch backup := c.DescribeBackup(current); {
		case !backup.IsRunning || current.Backup.ChosenAt != requested.ChosenAt:
			return errors.New("the backup is not running; start it with 'tenure backup start'")
		case current.Backup.Progress.PointRound >= requested.RequestedAt:
			c.printf("Stored the restore point %s in %s\n", backup.LastPoint.Format(admin.PointTimeLayout), backup.Archive)
			return nil
		case current.Backup.Progress.Failure != "":
			return fmt.Errorf("the backup is failing: %s", backup.Failure)
		case backup.PendingShardCount != printedCount && backup.PendingShardCount > 0:
			printedCount = backup.PendingShardCount
			fmt.Fprintf(c.progress, "%5.0f s  %d of %d shards remain\n", time.Since(start).Seconds(), printedCount, len(current.Shards))
		}
	}
}
