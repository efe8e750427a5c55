package cli

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

func newBucketCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List each bucket's size, limits, retention age, hit ratio of the last hour, and evictions", Args: requireArguments(0)}
	useJSON := addJSONFlag(list)
	return newCommandGroup("bucket", "Show the usage of buckets, and set their limits", newBucketSetCommand(),
		bindAdminAction(list, func(c adminContext) error { return printBucketUsage(c, *useJSON) }))
}

func newBucketSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set BUCKET", Short: "Make a bucket a cache, or give it a lifetime, a quota or a third copy", Args: requireArguments(1),
		Long: `Change the limits of a bucket. A limit whose flag is not passed keeps its value, and the value 0 removes a limit.

--cache-size and --expire-after DELETE objects, also under a create-only rule. Raising the limit later does not bring them back.
So in a bucket that holds objects, setting or lowering them, or lowering --cache-min-age, needs a confirmation or --yes.

--copies applies to new writes when this command returns. Existing objects are converted in the background, as 'tenure bucket list' shows.`,
		Example: "  tenure bucket set build-cache --cache-size 20TiB\n  tenure bucket set releases --quota 500GiB --copies 3",
	}
	flags := command.Flags()
	flags.String("cache-size", "", "evict the least recently used objects above this size")
	flags.String("quota", "", "refuse writes above this size")
	flags.Duration("cache-min-age", 0, fmt.Sprintf("never evict an object younger than this (0 selects %v)", clustermap.DefaultCacheMinAge))
	flags.Duration("expire-after", 0, "delete every object at this age, such as 90s or 48h")
	copyCount := flags.Int("copies", 0, "store each object on this many hosts: 2 or 3")
	confirmRemoval := addConfirmationFlag(command)
	return bindAdminAction(command, func(c adminContext) (err error) {
		var change controllerrpc.LimitsChange
		var errs [4]error
		change.CacheBytes, errs[0] = readSizeFlag(command, "cache-size")
		change.QuotaBytes, errs[1] = readSizeFlag(command, "quota")
		change.CacheMinAge, errs[2] = readAgeFlag(command, "cache-min-age")
		change.ExpireAfter, errs[3] = readAgeFlag(command, "expire-after")
		if err = errors.Join(errs[:]...); err != nil {
			return err
		}
		if flags.Changed("copies") {
			if change.CopyCount = copyCount; *copyCount < clustermap.MinReplicaCount || *copyCount > clustermap.MaxReplicaCount {
				return fmt.Errorf("--copies %d is invalid; use %d or %d", *copyCount, clustermap.MinReplicaCount, clustermap.MaxReplicaCount)
			}
		}
		if change == (controllerrpc.LimitsChange{}) {
			return errors.New("pass at least one of --cache-size, --cache-min-age, --expire-after, --quota and --copies")
		}
		name := strings.TrimPrefix(c.arguments[0], "s3://")
		bucket, _, err := c.FindBucket(name)
		if err != nil {
			return fmt.Errorf("%w; see 'tenure bucket list'", err)
		}
		if *copyCount > bucket.Limits.GetCopyCount() {
			if err := checkThirdCopy(c, bucket); err != nil {
				return fmt.Errorf("bucket %q keeps its settings: %w", name, err)
			}
		}
		removal, err := describeRemoval(c, bucket, change)
		if err == nil && removal != "" {
			err = confirmRemoval(c, removal)
		}
		if err != nil {
			return err
		}
		return describeBucket(name).reportChange(c, func(*clustermap.Map) error { return c.ControllerClient.SetBucketLimits(name, change) })
	})
}

func checkThirdCopy(c adminContext, bucket *clustermap.Bucket) error {
	_, byteCount, err := c.MeasureBucket(bucket.ID)
	if err != nil {
		return err
	}
	return c.CheckThirdCopy(byteCount)
}

// describeRemoval returns "" unless change lets expiry or eviction remove existing objects of bucket sooner.
func describeRemoval(c adminContext, bucket *clustermap.Bucket, change controllerrpc.LimitsChange) (string, error) {
	previous, next := bucket.Limits, bucket.Limits
	change.ApplyTo(&next)
	expiresSooner := isLowerLimit(next.ExpireAfter, previous.ExpireAfter)
	evictsSooner := isLowerLimit(next.CacheBytes, previous.CacheBytes) || next.CacheBytes > 0 && next.GetCacheMinAge() < previous.GetCacheMinAge()
	if !expiresSooner && !evictsSooner {
		return "", nil
	}
	objectCount, byteCount, err := c.MeasureBucket(bucket.ID)
	if err != nil || objectCount == 0 {
		return "", err
	}
	text := fmt.Sprintf("Bucket %q holds %s objects (%s).", bucket.Name, humanize.Comma(objectCount), admin.FormatBytes(byteCount))
	if expiresSooner {
		text += fmt.Sprintf(" All %s will be deleted, each as soon as it is %v old.", humanize.Comma(objectCount), next.ExpireAfter)
	}
	if evictsSooner {
		evictedCount := int64(math.Ceil(float64(objectCount) * float64(max(byteCount-next.CacheBytes, 0)) / float64(max(byteCount, 1))))
		text += fmt.Sprintf(" About %s will be evicted to fit %s, and more as objects are added.", humanize.Comma(evictedCount), admin.FormatBytes(next.CacheBytes))
	}
	if slices.ContainsFunc(bucket.WriteRules, func(rule clustermap.WriteRule) bool { return rule.Kind.ForbidsOverwrites() }) {
		text += " Its create-only rules do not protect them."
	}
	return text, nil
}

// isLowerLimit treats 0 as no limit.
func isLowerLimit[Value ~int64](next, previous Value) bool {
	return next > 0 && (previous == 0 || next < previous)
}

// readSizeFlag returns nil if the flag was not passed.
func readSizeFlag(command *cobra.Command, name string) (*int64, error) {
	text, err := command.Flags().GetString(name)
	if err != nil || !command.Flags().Changed(name) {
		return nil, err
	}
	size := config.ByteSize(text).GetValue()
	if size < 0 {
		return nil, fmt.Errorf("--%s %q is invalid; use a size with a unit, such as 500GiB, or 0 for no limit", name, text)
	}
	return &size, nil
}

// readAgeFlag returns nil if the flag was not passed.
func readAgeFlag(command *cobra.Command, name string) (*time.Duration, error) {
	age, err := command.Flags().GetDuration(name)
	if err != nil || !command.Flags().Changed(name) {
		return nil, err
	}
	if age != 0 && age < controllerrpc.MinAgeLimit {
		return nil, fmt.Errorf("--%s %v is invalid; use at least %v, or 0", name, age, controllerrpc.MinAgeLimit)
	}
	return &age, nil
}

func printBucketUsage(c adminContext, useJSON bool) error {
	buckets, err := c.ReadBuckets()
	if err != nil {
		return err
	}
	if len(buckets) > 0 && !buckets[0].IsComplete {
		fmt.Fprintln(c.progress, "Some shards are being moved or counted, so these counts are too low.")
	}
	if useJSON {
		return c.printJSON(buckets)
	}
	c.printf("BUCKET\tOBJECTS\tSIZE\tUPLOADS\tCACHE SIZE\tMIN AGE\tEXPIRE AFTER\tQUOTA\tRETENTION AGE\tHIT RATIO\tEVICTED\tCOPIES\n")
	for _, bucket := range buckets {
		uploads := "-"
		if bucket.UploadBytes > 0 {
			uploads = admin.FormatBytes(bucket.UploadBytes)
		}
		c.printf("%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", bucket.Name, humanize.Comma(bucket.ObjectCount), admin.FormatBytes(bucket.ObjectBytes), uploads,
			bucket.FormatCacheSize(), admin.FormatSeconds(bucket.CacheMinAgeSeconds), admin.FormatSeconds(bucket.ExpireAfterSeconds), bucket.FormatQuota(),
			admin.FormatSeconds(bucket.RetentionAgeSeconds), bucket.FormatHitRatio(), bucket.FormatEvictions(), bucket.FormatCopies())
	}
	return nil
}
