package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"tenure/internal/node"
	"tenure/internal/node/archiverestore"
	"tenure/internal/node/config"
)

const (
	clusterTimeUsage = "with --from: use the newest restore point up to this time (default latest)"
	// restoreWaitTimeout limits the waits of a cluster's restore for the nodes to start, and for the restored cluster to be healthy.
	restoreWaitTimeout = 2 * time.Minute
)

// addDamageFlag is for a command that calls restoreCluster.
func (f *sourceFlags) addDamageFlag() {
	f.command.Flags().BoolVar(&f.acceptsDamage, "accept-damage", false, "with --from: restore an object whose body is damaged as a lost one, whose reads fail")
}

// restoreCluster fills the cluster of settings, whose nodes run on empty directories or have begun the same restore, and waits until it is healthy.
func restoreCluster(ctx context.Context, from *sourceFlags, settings *config.Config, output, progress io.Writer) error {
	source, moment, err := from.openSource()
	if err != nil {
		return err
	}
	client, closeClient, err := node.ConnectAdmin(context.WithoutCancel(ctx), settings)
	if err != nil {
		return err
	}
	defer closeClient()
	restore := archiverestore.NewClusterRestore(client, source)
	var lostCount atomic.Int64
	restore.AcceptsDamage, restore.ReportLost = from.acceptsDamage, func(bucket, key string, cause error) {
		lostCount.Add(1)
		fmt.Fprintf(progress, "lost  %s %q: %v\n", bucket, key, cause)
	}
	if err := beginRestore(ctx, restore, moment, progress); err != nil {
		return err
	}
	point, startTime := restore.Point, time.Now()
	included, omitted := archiverestore.ListBucketNames(point)
	fmt.Fprintf(output, "Restore point %s of cluster %s. Buckets: %s.\n",
		archiverestore.FormatPointTime(point.GetID()), source.Header.ClusterID, formatBucketNames(included))
	if len(omitted) > 0 {
		fmt.Fprintf(output, "The backup omits these buckets, so they will be empty: %s.\n", formatBucketNames(omitted))
	}
	describeProgress := func() string {
		return fmt.Sprintf("%d of %d shards are restored; this command has copied %d objects and %s",
			len(point.Shards)-restore.CountRemainingShards(), len(point.Shards), restore.ObjectCount.Load(), formatByteCount(restore.BodyBytes.Load()))
	}
	if err := runWithProgress(progress, describeProgress, func() error { return restore.Run(ctx) }); err != nil {
		if ctx.Err() != nil {
			err = errors.New("interrupted")
		} else if errors.Is(err, archiverestore.ErrPointExpired) {
			return fmt.Errorf("%w. The cluster serves no key: empty its data directories first", err)
		} else if errors.Is(err, archiverestore.ErrDamagedBody) {
			err = fmt.Errorf("%w. With --accept-damage, such objects are restored as lost", err)
		}
		return fmt.Errorf("%w. The cluster serves no key yet: repeat the command to continue, or empty the data directories to choose another restore point%s",
			err, source.DescribePin())
	}
	fmt.Fprintf(output, "%s in %.1f s.\n", describeProgress(), time.Since(startTime).Seconds())
	if count := lostCount.Load(); count > 0 {
		fmt.Fprintf(output, "Objects or parts without their bytes: %d. Their reads fail until they are overwritten or deleted; 'tenure fsck' lists them.\n", count)
	}
	status, err := waitUntilHealthy(adminContext{Client: client, progress: progress}, restoreWaitTimeout)
	if err != nil {
		return fmt.Errorf("the cluster is restored, but not yet healthy: %w; see 'tenure status --wait 10m'", err)
	}
	fmt.Fprintf(output, "The cluster is restored and %s. It has no backup: start one into a new archive.\n", describeSettledHealth(status))
	return nil
}

func beginRestore(ctx context.Context, restore *archiverestore.ClusterRestore, moment time.Time, progress io.Writer) error {
	for startTime, printedAt := time.Now(), time.Now(); ; time.Sleep(statusPollInterval) {
		err := restore.Begin(moment)
		if !archiverestore.IsStarting(err) || ctx.Err() != nil || time.Since(startTime) >= restoreWaitTimeout {
			return err
		}
		if time.Since(printedAt) >= progressInterval {
			printedAt = time.Now()
			fmt.Fprintf(progress, "%5.0f s  %v\n", time.Since(startTime).Seconds(), err)
		}
	}
}
