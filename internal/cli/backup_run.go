package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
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

const (
	restorePointPollInterval = 100 * time.Millisecond
	defaultBackupInterval    = time.Minute
	defaultBackupKeep        = 30 * 24 * time.Hour
)

// backupStartCommand is one run of `tenure backup start`.
type backupStartCommand struct {
	command     *cobra.Command
	getLocation func() (store.Location, error)
	confirm     func(adminContext, string) error

	buckets            []string
	includesAllBuckets bool
	interval, keep     string
}

func newBackupStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start --to ARCHIVE",
		Short: "Make the running cluster keep an archive of restore points",
		Long: `Make the running cluster keep an archive of restore points.

The backup lasts through restarts and failures until 'tenure backup stop'.
Run the command again to change its settings. An omitted flag keeps the value that
the archive had, and a shorter --keep needs a confirmation.

The metadata servers write the archive. So a directory is a path on their hosts,
and must be one file system that all of them mount there. The command checks that.`,
		Example: `  tenure backup start --to /mnt/backup/tenure
  tenure backup start --to s3://backups/tenure --endpoint https://s3.example.com --bucket packages --keep 90d`,
		Args: cobra.NoArgs,
	}
	s, flags := &backupStartCommand{command: command, getLocation: addArchiveFlags(command, "to"), confirm: addConfirmationFlag(command)}, command.Flags()
	flags.StringArrayVar(&s.buckets, "bucket", nil, "include only this bucket, which may be a cache; repeat for more")
	flags.BoolVar(&s.includesAllBuckets, "all-buckets", false, "include all buckets but the caches, as a new archive does without --bucket")
	flags.StringVar(&s.interval, "interval", "", "time between restore points (1m for a new archive)")
	flags.StringVar(&s.keep, "keep", "", "how far back the restore points reach (30d for a new archive)")
	flags.Lookup("yes").Usage = "shorten --keep without asking"
	command.MarkFlagsMutuallyExclusive("bucket", "all-buckets")
	return bindAdminAction(command, s.startBackup)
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

// buildSettings returns what the flags set. Interval and Keep are 0 if they are omitted.
func (s *backupStartCommand) buildSettings(c adminContext) (settings clustermap.BackupSettings, err error) {
	location, err := s.getLocation()
	if err != nil {
		return settings, err
	}
	settings = clustermap.BackupSettings{
		URL: location.URL, Endpoint: location.Endpoint, Region: location.Region, AccessKeyID: location.AccessKeyID, CACertificates: location.CACertificates,
		ClusterID: c.Settings.Cluster.ID, Buckets: slices.Compact(slices.Sorted(slices.Values(s.buckets))),
	}
	// The most lenient value stands in for an omitted one.
	interval, keep := controllerrpc.MinBackupInterval, time.Duration(math.MaxInt64)
	if s.command.Flags().Changed("interval") {
		if interval, err = parsePeriod("interval", s.interval); err != nil {
			return settings, err
		}
		settings.Interval = interval
	}
	if s.command.Flags().Changed("keep") {
		if keep, err = parsePeriod("keep", s.keep); err != nil {
			return settings, err
		}
		settings.Keep = keep
	}
	if location.IsBucket() {
		if settings.Secret, err = accesskey.ImportSecret([]byte(c.Settings.Cluster.Secret), location.AccessKeyID, location.SecretAccessKey); err != nil {
			return settings, fmt.Errorf("$%s: %w", archiveSecretVariable, err)
		}
	}
	return settings, controllerrpc.ValidateBackupSchedule(interval, keep)
}

// inheritConnection gives settings the omitted region and certificates of previous, if that has the same service.
func (s *backupStartCommand) inheritConnection(settings *clustermap.BackupSettings, previous *clustermap.Backup) {
	if previous == nil || previous.Settings.URL != settings.URL || previous.Settings.Endpoint != settings.Endpoint {
		return
	}
	if !s.command.Flags().Changed("region") {
		settings.Region = previous.Settings.Region
	}
	if !s.command.Flags().Changed("ca-file") {
		settings.CACertificates = previous.Settings.CACertificates
	}
}

// inheritPolicy gives settings the omitted values of previous, which is nil for a new archive. Pruning cannot be undone, so it confirms a shorter period.
func (s *backupStartCommand) inheritPolicy(c adminContext, settings *clustermap.BackupSettings, previous *archive.Policy) error {
	inherited := cmp.Or(previous, &archive.Policy{Keep: defaultBackupKeep})
	if len(settings.Buckets) == 0 && !s.includesAllBuckets {
		settings.Buckets = inherited.Buckets
	}
	settings.Interval = cmp.Or(settings.Interval, inherited.Interval, defaultBackupInterval)
	if settings.Keep = cmp.Or(settings.Keep, inherited.Keep); settings.Keep == 0 {
		return fmt.Errorf("%s has restore points that do not record its period; pass --keep, and the older ones are deleted", settings.URL)
	}
	if err := controllerrpc.ValidateBackupSchedule(settings.Interval, settings.Keep); err != nil || previous == nil || settings.Keep >= previous.Keep {
		return err
	}
	return s.confirm(c, fmt.Sprintf("This shortens --keep from %s to %s, and deletes the older restore points of %s.",
		admin.FormatSeconds(previous.Keep.Seconds()), admin.FormatSeconds(settings.Keep.Seconds()), settings.URL))
}

func (s *backupStartCommand) startBackup(c adminContext) error {
	settings, err := s.buildSettings(c)
	if err != nil {
		return err
	}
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
	s.inheritConnection(&settings, current.Backup)
	var policy *archive.Policy
	if settings.ArchiveID, policy, err = archiver.PrepareArchive(c.Endpoint, current, settings); err != nil {
		return err
	}
	if isInCluster(c, settings.URL) {
		return fmt.Errorf("%s is a bucket of this cluster, and would be lost with it; choose another service", settings.URL)
	}
	previous := current.Backup
	if policy == nil && previous != nil && (previous.Settings.ArchiveID == settings.ArchiveID || previous.Settings.URL == settings.URL) {
		policy = archive.GetPolicy(&previous.Settings)
	}
	if err := s.inheritPolicy(c, &settings, policy); err != nil {
		return err
	}
	if err := c.ControllerClient.StartBackup(settings); err != nil {
		return err
	}
	if policy != nil && settings.Keep > policy.Keep {
		waitForDeletions(c)
	}
	backup := c.DescribeBackup(c.Watcher.GetMap())
	c.printf("Backing up %s to %s, with a restore point every %s for %s.\n", backup.FormatBuckets(), settings.URL,
		admin.FormatSeconds(backup.IntervalSeconds), admin.FormatSeconds(backup.KeepSeconds))
	c.printf("'tenure backup create' waits for a restore point, and 'tenure status' shows the age of the last.\n")
	c.printf("Keep a copy of cluster.secret at another site: the archive lacks it, and 'tenure restore' needs it.\n")
	return nil
}

// waitForDeletions follows a change that keeps more restore points. That is in effect even if a server does not answer.
func waitForDeletions(c adminContext) {
	if err := archiver.WaitForDeletions(c.Endpoint, c.Watcher); err != nil {
		fmt.Fprintf(c.progress, "Warning: %v\n", err)
	}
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
		waitForDeletions(c)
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
