package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tenure/internal/archive"
	"tenure/internal/node/archiverestore"
)

const (
	// listedPointCount is the default of `backup list`. A month at the default interval has 43,000 points, each of which is a read.
	listedPointCount     = 20
	pointReadConcurrency = 16
	maxListedBucketCount = 8
)

// archiveListing is the output of `backup list --json`.
type archiveListing struct {
	ClusterID  string        `json:"cluster_id"`
	PointCount int           `json:"point_count"`
	Points     []listedPoint `json:"points"`
}

type listedPoint struct {
	Time           string   `json:"time"`
	AddedBytes     int64    `json:"added_bytes"`
	FollowsGap     bool     `json:"follows_gap"`
	ShardCount     int      `json:"shard_count"`
	Buckets        []string `json:"buckets"`
	OmittedBuckets []string `json:"omitted_buckets"`
	IsDisputed     bool     `json:"disputed,omitempty"`
	Error          string   `json:"error,omitempty"`
}

func newBackupListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the restore points of an archive",
		Long: fmt.Sprintf(`List the newest %d restore points of an archive, oldest first.
The default is the archive of the cluster's backup. With --from, this needs no cluster.

ADDED is what the archive has grown by for a point. A gap is a time of more than
two intervals without a restore point. A clone of the cluster may have written a disputed point.`, listedPointCount),
		Example: `  tenure backup list --from /mnt/backup/tenure --at "yesterday 18:00"`,
		Args:    requireArguments(0),
	}
	from, isJSON := addOwnArchiveFlags(command, "omit the points after this time"), addJSONFlag(command)
	listsAll := command.Flags().Bool("all", false, "also list the older points")
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, moment, err := from.openSource()
		if err != nil {
			return err
		}
		ids := slices.DeleteFunc(slices.Clone(source.Points), func(id archive.PointID) bool { return !moment.IsZero() && id.GetTime().After(moment) })
		if !*listsAll {
			ids = ids[max(0, len(ids)-listedPointCount):]
		}
		points, readErr := readListedPoints(source, ids)
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		defer table.Flush()
		c := adminContext{output: table}
		if *isJSON {
			return errors.Join(c.printJSON(archiveListing{ClusterID: source.Header.ClusterID, PointCount: len(source.Points), Points: points}), readErr)
		}
		printListedPoints(c, source, points)
		return readErr
	}
	return command
}

// readListedPoints returns an element for each of ids, and the first error of any.
func readListedPoints(source *archiverestore.Source, ids []archive.PointID) ([]listedPoint, error) {
	points := make([]listedPoint, len(ids))
	var group errgroup.Group
	group.SetLimit(pointReadConcurrency)
	for index, id := range ids {
		group.Go(func() error {
			listed := &points[index]
			listed.Time, listed.IsDisputed = archiverestore.FormatPointTime(id), source.IsDisputed(id)
			point, err := source.ReadPoint(id)
			if err != nil {
				listed.Error = err.Error()
				return err
			}
			listed.AddedBytes, listed.FollowsGap, listed.ShardCount = point.AddedBytes, point.FollowsGap, len(point.Shards)
			listed.Buckets, listed.OmittedBuckets = archiverestore.ListBucketNames(point)
			return nil
		})
	}
	return points, group.Wait()
}

func printListedPoints(c adminContext, source *archiverestore.Source, points []listedPoint) {
	if len(source.Points) == 0 {
		c.printf("The archive of cluster %s has no restore point yet.\n", source.Header.ClusterID)
		return
	}
	oldest, newest := source.Points[0], source.Points[len(source.Points)-1]
	c.printf("Cluster %s; restore points: %d, from %s to %s (%s)\n\nTIME\tADDED\tBUCKETS\tOMITTED\tNOTE\n", source.Header.ClusterID, len(source.Points),
		archiverestore.FormatPointTime(oldest), archiverestore.FormatPointTime(newest), humanize.Time(newest.GetTime()))
	for _, point := range points {
		note := point.Error
		if point.IsDisputed {
			note = cmp.Or(note, "disputed")
		} else if point.FollowsGap {
			note = "follows a gap"
		}
		c.printf("%s\t%s\t%s\t%s\t%s\n",
			point.Time, formatByteCount(point.AddedBytes), formatBucketNames(point.Buckets), formatBucketNames(point.OmittedBuckets), note)
	}
}

func formatBucketNames(names []string) string {
	if len(names) > maxListedBucketCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedBucketCount], ","), len(names)-maxListedBucketCount)
	}
	return cmp.Or(strings.Join(names, ","), "-")
}

func formatByteCount(byteCount int64) string { return humanize.IBytes(uint64(max(0, byteCount))) }

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Read and check everything that the restore points of an archive need",
		Long: `Read and check everything that the restore points of an archive need.
The default is the archive of the cluster's backup. With --from, this needs no cluster.

It names each file that is missing, truncated or damaged, and then fails.`,
		Example: `  tenure backup verify --from /mnt/backup/tenure --at latest`,
		Args:    requireArguments(0),
	}
	from := addOwnArchiveFlags(command, "check only the newest point up to this time")
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, moment, err := from.openSource()
		if err != nil {
			return err
		}
		selected, err := source.FindPoint(moment)
		if err != nil {
			return err
		}
		ids, output, startTime := source.Points, command.OutOrStdout(), time.Now()
		if command.Flags().Changed("at") {
			ids = []archive.PointID{selected}
		}
		verification := archiverestore.NewVerification(source, func(damage error) { fmt.Fprintln(output, damage) })
		var intact, damaged []archive.PointID
		err = runWithProgress(command.ErrOrStderr(), func() string {
			return fmt.Sprintf("%d of %d restore points, %s of bodies", verification.PointCount.Load(), len(ids), formatByteCount(verification.BodyBytes.Load()))
		}, func() (err error) {
			intact, damaged, err = verification.CheckPoints(command.Context(), ids)
			return err
		})
		if err != nil {
			return err
		}
		if len(intact) > 0 {
			fmt.Fprintf(output, "Intact restore points: %d, the newest at %s. Read %s of bodies in %.1f s.\n", len(intact),
				archiverestore.FormatPointTime(intact[len(intact)-1]), formatByteCount(verification.BodyBytes.Load()), time.Since(startTime).Seconds())
		}
		if expiredCount := len(ids) - len(intact) - len(damaged); expiredCount > 0 {
			fmt.Fprintf(output, "Restore points that have expired during the check: %d.\n", expiredCount)
		}
		if len(damaged) > 0 {
			return fmt.Errorf("%s is damaged: %d of %d restore points, from %s to %s, cannot be restored in full", source.URL, len(damaged), len(ids),
				archiverestore.FormatPointTime(damaged[0]), archiverestore.FormatPointTime(damaged[len(damaged)-1]))
		} else if len(intact) == 0 {
			return errors.New("every selected restore point has expired during the check")
		}
		return source.HeaderErr
	}
	return command
}
