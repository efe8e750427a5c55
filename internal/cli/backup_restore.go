package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/zeebo/xxh3"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/s3"
	"tenure/internal/node/archiverestore"
	"tenure/internal/object"
)

// prefixRestoreCommand is one run of `tenure backup restore`.
type prefixRestoreCommand struct {
	from                  *sourceFlags
	isInPlace, overwrites bool
	// writtenBefore is the cluster time from which --overwrite keeps a version, or 0 until that is known.
	writtenBefore clustermap.ClusterTime
	confirm       func(adminContext, string) error
	options       archiverestore.PrefixOptions

	source *archiverestore.Source
	point  *archive.Point
	// output is not buffered, since it may get a line for each key.
	output io.Writer
}

func newBackupRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --at TIME BUCKET[/PREFIX] (--to-bucket NAME | --in-place)",
		Short: "Copy objects from a restore point into the running cluster",
		Long: `Copy the objects under a prefix from a restore point into the running cluster.
The default of --from is the archive of the cluster's backup.

It creates the keys that are absent, lists those that differ, and deletes nothing.
--overwrite prints a cluster time, and keeps every version that is written from then on.
The target's write rules and quota apply. A target that does not exist is created,
without rules or limits. To resume, repeat the command with the same restore point.`,
		Example: `  tenure backup restore --at "20 minutes ago" packages/npm/ --in-place --dry-run
  tenure backup restore --from /mnt/backup/tenure --at "2030-01-31 14:05" packages --to-bucket packages-before`,
		Args: requireArguments(1),
	}
	r := &prefixRestoreCommand{from: addSourceFlags(command, "use the newest point up to this time"), confirm: addConfirmationFlag(command)}
	flags := command.Flags()
	flags.StringVar(&r.options.Target, "to-bucket", "", "the bucket that gets the objects, under their own keys")
	flags.BoolVar(&r.isInPlace, "in-place", false, "restore into the bucket of the same name")
	flags.BoolVar(&r.overwrites, "overwrite", false, "also replace the keys that differ, after a confirmation")
	flags.Int64Var((*int64)(&r.writtenBefore), "written-before", 0, "to resume an --overwrite: the cluster time that it has printed")
	flags.BoolVar(&r.options.IsDryRun, "dry-run", false, "list what would be written, and change nothing")
	flags.IntVar(&r.options.Concurrency, "concurrency", archiverestore.DefaultConcurrency, "objects in flight")
	flags.Lookup("yes").Usage = "overwrite without asking"
	return bindAdminAction(command, func(c adminContext) error {
		r.from.client = c.Client
		r.from.setDefaultLocation(func() (store.Location, error) { return readOwnArchive(c.Client) })
		if err := r.selectObjects(c.arguments[0]); err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		r.output = command.OutOrStdout()
		return r.restoreObjects(ctx, c)
	})
}

func (r *prefixRestoreCommand) selectObjects(argument string) (err error) {
	switch {
	case r.isInPlace == (r.options.Target != ""):
		return errors.New("pass either --to-bucket NAME or --in-place")
	case !r.from.command.Flags().Changed("at"):
		return fmt.Errorf("pass --at with a time before the loss, such as %s; 'tenure backup list' shows the restore points", archiverestore.TimeExamples)
	case r.from.command.Flags().Changed("written-before") && (!r.overwrites || r.writtenBefore <= 0):
		return fmt.Errorf("--written-before %d needs --overwrite, and the cluster time that an earlier one has printed", r.writtenBefore)
	case r.options.Concurrency < 1:
		return fmt.Errorf("--concurrency is %d, expected at least 1", r.options.Concurrency)
	}
	if r.source, r.point, err = r.from.readPoint(); err != nil {
		return err
	}
	bucketName, prefix, _ := strings.Cut(strings.TrimPrefix(argument, "s3://"), "/")
	r.options.Prefix, r.options.Target = prefix, cmp.Or(strings.TrimSuffix(strings.TrimPrefix(r.options.Target, "s3://"), "/"), bucketName)
	r.options.Bucket, err = archiverestore.FindArchivedBucket(r.point, bucketName)
	return err
}

func (r *prefixRestoreCommand) restoreObjects(ctx context.Context, c adminContext) error {
	pointTime := archiverestore.FormatPointTime(r.point.GetID())
	current, err := c.ReadMap()
	if err != nil {
		return err
	}
	fmt.Fprintf(c.progress, "Restore point %s of cluster %s\n", pointTime, r.source.Header.ClusterID)
	if r.writtenBefore > current.ClusterTime {
		return fmt.Errorf("--written-before %d is in the future: the cluster time is %d", r.writtenBefore, current.ClusterTime)
	}
	if err := r.prepareRestore(ctx, c); err != nil {
		return err
	}
	if current.FindBucketByName(r.options.Target) == nil {
		if err := r.createTarget(c); err != nil {
			return err
		}
	}
	if err := r.approveOverwrites(ctx, c); err != nil {
		return err
	}
	r.options.Report = r.printResult
	startTime := time.Now()
	restore, err := r.runPass(ctx, c, r.options)
	fmt.Fprintf(r.output, "%s in %.1f s.\n", describeCounts(restore, r.options.IsDryRun), time.Since(startTime).Seconds())
	if errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	}
	if errors.Is(err, archiverestore.ErrPointExpired) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w%s", err, r.describeResumption())
	} else if count := restore.Counts[archiverestore.OutcomeFailed].Load(); count > 0 {
		return fmt.Errorf("the restore is incomplete: see the lines that start with \"failed\" (%d)%s", count, r.describeResumption())
	}
	if restore.Counts[archiverestore.OutcomeDifferent].Load() > 0 && !r.overwrites {
		fmt.Fprintln(r.output, "The keys that differ keep their present versions. --overwrite replaces them.")
	} else if restore.Counts[archiverestore.OutcomeDifferent].Load() > 0 {
		fmt.Fprintln(r.output, "The keys that differ were written after the restore began, and keep their present versions.")
	}
	return nil
}

// prepareRestore checks that the prefix has objects, pins their restore point, and takes the time of an --overwrite.
func (r *prefixRestoreCommand) prepareRestore(ctx context.Context, c adminContext) error {
	restore := archiverestore.NewPrefixRestore(ctx, c.Client, r.source, r.point, r.options)
	hasObjects, err := restore.HasObjects(ctx)
	if err == nil && !hasObjects {
		return fmt.Errorf("bucket %q had no key that starts with %q at %s; check the prefix, or pass an earlier --at",
			r.options.Bucket.Name, r.options.Prefix, archiverestore.FormatPointTime(r.point.GetID()))
	} else if err != nil || r.options.IsDryRun {
		return err
	}
	if err := restore.KeepPoint(); err != nil || !r.overwrites || r.writtenBefore != 0 {
		return err
	}
	if r.writtenBefore, err = archiverestore.WaitForNextClusterTime(ctx, c.Client); err == nil {
		fmt.Fprintf(c.progress, "Versions that are written from now on stay. To keep them when you resume, add --written-before %d\n", r.writtenBefore)
	}
	return err
}

// describeResumption returns the end of an error message.
func (r *prefixRestoreCommand) describeResumption() string {
	if r.options.IsDryRun {
		return ""
	}
	advice := "; to resume, repeat the command with --at " + archiverestore.FormatPointTime(r.point.GetID())
	if r.overwrites {
		advice += fmt.Sprintf(" --written-before %d", r.writtenBefore)
	}
	return advice + r.source.DescribePin()
}

func (r *prefixRestoreCommand) createTarget(c adminContext) error {
	name := r.options.Target
	if err := s3.ValidateBucketName(name); err != nil && name != r.options.Bucket.Name {
		return fmt.Errorf("--to-bucket: %w", err)
	}
	if r.options.IsDryRun {
		fmt.Fprintf(r.output, "Would create bucket %s\n", name)
		return nil
	}
	if err := c.ControllerClient.CreateBucket(object.Caller{}, name); err != nil && !errors.Is(err, object.ErrBucketExists) {
		return fmt.Errorf("create bucket %q: %w", name, err)
	}
	fmt.Fprintf(r.output, "Created bucket %s, without rules or limits\n", name)
	return nil
}

// approveOverwrites sets options.MayOverwrite. An answer on the terminal approves only the versions that were listed before it.
func (r *prefixRestoreCommand) approveOverwrites(ctx context.Context, c adminContext) error {
	if !r.overwrites {
		return nil
	}
	isEarlier := func(_ string, current *object.Object) bool {
		return current.WrittenAt < cmp.Or(r.writtenBefore, clustermap.EndOfTime)
	}
	if isConfirmed, _ := r.from.command.Flags().GetBool("yes"); isConfirmed || r.options.IsDryRun {
		r.options.MayOverwrite = isEarlier
		return nil
	}
	hashVersion := func(key string, tag object.ETag) xxh3.Uint128 { return xxh3.HashString128(tag.String() + " " + key) }
	listing, isListed := r.options, map[xxh3.Uint128]bool{}
	listing.IsDryRun, listing.Report = true, func(result archiverestore.Result) {
		if result.Outcome == archiverestore.OutcomeDifferent {
			isListed[hashVersion(result.Key, result.ETag)] = true
			r.printResult(result)
		}
	}
	if _, err := r.runPass(ctx, c, listing); err != nil || len(isListed) == 0 {
		return err
	}
	r.options.MayOverwrite = func(key string, current *object.Object) bool {
		return isEarlier(key, current) && isListed[hashVersion(key, current.ETag)]
	}
	return r.confirm(c, fmt.Sprintf("This replaces the present versions of the listed keys (%d) in bucket %q.", len(isListed), r.options.Target))
}

func (r *prefixRestoreCommand) runPass(ctx context.Context, c adminContext, options archiverestore.PrefixOptions) (*archiverestore.PrefixRestore, error) {
	ctx, stop := cancelOnInterrupt(ctx)
	defer stop()
	restore := archiverestore.NewPrefixRestore(ctx, c.Client, r.source, r.point, options)
	return restore, runWithProgress(c.progress, func() string { return describeCounts(restore, options.IsDryRun) }, func() error { return restore.Run(ctx) })
}

// printResult quotes each key, which may hold any character.
func (r *prefixRestoreCommand) printResult(result archiverestore.Result) {
	switch key := strconv.Quote(result.Key); {
	case result.Outcome == archiverestore.OutcomeFailed && result.Key == "":
		fmt.Fprintf(r.output, "failed     an unknown number of keys: %v\n", result.Err)
	case result.Outcome == archiverestore.OutcomeFailed:
		fmt.Fprintf(r.output, "failed     %s: %v\n", key, result.Err)
	case result.Outcome == archiverestore.OutcomeDifferent:
		fmt.Fprintf(r.output, "differs    %s\n", key)
	case result.Outcome == archiverestore.OutcomeOverwritten:
		fmt.Fprintf(r.output, "overwrite  %s\n", key)
	case result.Outcome == archiverestore.OutcomeCreated && r.options.IsDryRun:
		fmt.Fprintf(r.output, "create     %s\n", key)
	}
}

func describeCounts(restore *archiverestore.PrefixRestore, isDryRun bool) string {
	format, counts := "Created %d, overwrote %d (%s); identical %d, different %d, failed %d", &restore.Counts
	if isDryRun {
		format = "Would create %d, overwrite %d (%s); identical %d, different %d, failed %d"
	}
	return fmt.Sprintf(format, counts[archiverestore.OutcomeCreated].Load(), counts[archiverestore.OutcomeOverwritten].Load(),
		formatByteCount(restore.WrittenBytes.Load()),
		counts[archiverestore.OutcomeIdentical].Load(), counts[archiverestore.OutcomeDifferent].Load(), counts[archiverestore.OutcomeFailed].Load())
}
