package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
)

// parseScope splits "BUCKET" or "BUCKET/PREFIX", with or without "s3://".
func parseScope(scope string) (bucket, prefix string, err error) {
	bucket, prefix, _ = strings.Cut(strings.TrimPrefix(scope, "s3://"), "/")
	if bucket == "" || strings.HasSuffix(prefix, "*") {
		err = fmt.Errorf("%q is invalid; use BUCKET or BUCKET/PREFIX, where the prefix is literal and does not end in '*'", scope)
	}
	return bucket, prefix, err
}

// addPartialPrefixFlag returns parseScope for a scope that is opened or granted. Without the flag it refuses a prefix that is not a directory.
func addPartialPrefixFlag(command *cobra.Command) func(scope string) (bucket, prefix string, err error) {
	isAllowed := command.Flags().Bool("partial-prefix", false, "accept a prefix that does not end in '/', and so also covers longer names")
	return func(scope string) (bucket, prefix string, err error) {
		if bucket, prefix, err = parseScope(scope); err == nil && prefix != "" && !strings.HasSuffix(prefix, "/") && !*isAllowed {
			err = fmt.Errorf("%q would also cover keys such as %q; use %q for the directory, or pass --partial-prefix", scope, prefix+"-private/secret", scope+"/")
		}
		return bucket, prefix, err
	}
}

// changeScope calls change with the scope in the first argument, and prints what it has changed. entryName and commandName describe the entry in errors.
func changeScope(c adminContext, entryName, commandName string, change func(bucket, prefix string) error) error {
	bucket, prefix, err := parseScope(c.arguments[0])
	if err == nil {
		err = describeBucket(bucket).reportChange(c, func(*clustermap.Map) error { return change(bucket, prefix) })
	}
	switch {
	case errors.Is(err, object.ErrNoSuchBucket):
		return fmt.Errorf("bucket %q does not exist", bucket)
	case errors.Is(err, controllerrpc.ErrNoSuchPrefix):
		return fmt.Errorf("bucket %q has no %s for the prefix %q; see 'tenure %s list'", bucket, entryName, prefix, commandName)
	}
	return err
}

// listBuckets returns an action that prints header, and calls printRows for each bucket.
func listBuckets(header string, printRows func(c adminContext, bucket clustermap.Bucket)) func(adminContext) error {
	return func(c adminContext) error {
		current, err := c.ReadConfirmedMap()
		if err != nil {
			return err
		}
		c.printf("%s\n", header)
		for _, bucket := range current.Buckets {
			printRows(c, bucket)
		}
		return nil
	}
}

func newRuleCommand() *cobra.Command {
	set := &cobra.Command{
		Use:   "set BUCKET[/PREFIX] create-only|content-addressed|bazel-cache|conditional-only|patch-or-conditional",
		Short: "Restrict writes to the keys with a prefix", Args: requireArguments(2),
		Long: `Restrict writes to the keys with a prefix. Every owner enforces the rule when the command returns.
A prefix has one rule, so replacing it by one that allows more needs a confirmation or --yes. The rules of nested prefixes all apply.

create-only           an object never changes; only an administrator, expiry or eviction deletes it
content-addressed     the same, and the last segment of a key must be the SHA-256 of its bytes
bazel-cache           each cas/ is content-addressed, and a hit in ac/ needs and prolongs every blob that it names
conditional-only      every write and delete needs If-Match: ETAG or If-None-Match: *
patch-or-conditional  the same, but a patch needs no condition`,
	}
	confirmRemoval := addConfirmationFlag(set)
	set.Flags().Lookup("yes").Usage = "replace the prefix's rule without asking"
	return newCommandGroup("rule", "Manage write rules", bindAdminAction(set, func(c adminContext) error { return setWriteRule(c, confirmRemoval) }),
		bindAdminAction(&cobra.Command{Use: "check BUCKET[/PREFIX]", Short: "List the objects whose keys do not end with their SHA-256", Args: requireArguments(1)},
			checkBlobs),
		bindAdminAction(&cobra.Command{Use: "delete BUCKET[/PREFIX]", Short: "Remove the rule of a prefix", Args: requireArguments(1)},
			func(c adminContext) error { return changeScope(c, "rule", "rule", c.ControllerClient.DeleteWriteRule) }),
		bindAdminAction(&cobra.Command{Use: "list", Short: "List the write rules of every bucket", Args: requireArguments(0)},
			listBuckets("BUCKET\tPREFIX\tRULE", func(c adminContext, bucket clustermap.Bucket) {
				for _, rule := range bucket.WriteRules {
					c.printf("%s\t%q\t%s\n", bucket.Name, rule.Prefix, rule.Kind)
				}
			})))
}

func setWriteRule(c adminContext, confirmRemoval func(adminContext, string) error) error {
	kind := clustermap.ParseWriteRuleKind(c.arguments[1])
	if !kind.IsValid() {
		return fmt.Errorf("rule %q is invalid; use create-only, content-addressed, bazel-cache, conditional-only or patch-or-conditional", c.arguments[1])
	}
	return changeScope(c, "rule", "rule", func(bucket, prefix string) error {
		for _, rule := range cmp.Or(c.Watcher.GetMap().FindBucketByName(bucket), &clustermap.Bucket{}).WriteRules {
			if rule.Prefix != prefix || isRuleIncluded(rule.Kind, kind) {
				continue
			}
			const removal = "A prefix has one rule, so %s for %q replaces its rule %s, and allows what that forbids. To keep it, use another prefix."
			if err := confirmRemoval(c, fmt.Sprintf(removal, kind, c.arguments[0], rule.Kind)); err != nil {
				return err
			}
		}
		return c.ControllerClient.SetWriteRule(object.Caller{}, bucket, clustermap.WriteRule{Prefix: prefix, Kind: kind})
	})
}

// isRuleIncluded reports whether next forbids everything that previous does.
func isRuleIncluded(previous, next clustermap.WriteRuleKind) bool {
	return previous == next || previous == clustermap.RuleCreateOnly && next == clustermap.RuleContentAddressed ||
		previous == clustermap.RulePatchOrConditional && next == clustermap.RuleConditionalOnly
}

func checkBlobs(c adminContext) error {
	bucket, prefix, err := parseScope(c.arguments[0])
	if err != nil {
		return err
	}
	report, err := c.CheckBlobs(bucket, prefix)
	for _, key := range report.WrongKeys {
		c.printf("%q\n", key)
	}
	if err != nil {
		return fmt.Errorf("the check is incomplete: %w", err)
	}
	fmt.Fprintf(c.progress, "Found %d objects, and read the %d that were not verified when they were written.\n", report.BlobCount, report.ReadCount)
	if len(report.WrongKeys) > 0 {
		return fmt.Errorf("%d keys do not end with the SHA-256 of their objects; delete them with an administrator's key", len(report.WrongKeys))
	}
	return nil
}

func newPublicCommand() *cobra.Command {
	const entryName = "public access"
	set := &cobra.Command{
		Use: "set BUCKET[/PREFIX]", Short: "Let anyone read the objects under a prefix", Args: requireArguments(1),
		Long: "Let anyone who reaches a gateway GET and HEAD the objects under a prefix, without credentials.\nListing and writing still need an access key.",
	}
	parseOpenedScope := addPartialPrefixFlag(set)
	return newCommandGroup("public", "Manage the prefixes that allow anonymous reads",
		bindAdminAction(set, func(c adminContext) error {
			if _, _, err := parseOpenedScope(c.arguments[0]); err != nil {
				return err
			}
			return changeScope(c, entryName, "public", c.ControllerClient.SetPublicPrefix)
		}),
		bindAdminAction(&cobra.Command{Use: "delete BUCKET[/PREFIX]", Short: "Remove a public prefix", Args: requireArguments(1)}, func(c adminContext) error {
			return changeScope(c, entryName, "public", func(bucketName, prefix string) error {
				if err := c.ControllerClient.DeletePublicPrefix(bucketName, prefix); err != nil {
					return err
				}
				if bucket := c.Watcher.GetMap().FindBucketByName(bucketName); bucket != nil && bucket.IsPublic(prefix) {
					fmt.Fprintf(c.progress, "tenure: warning: %q is still public through a shorter prefix; see 'tenure public list'\n", c.arguments[0])
				}
				return nil
			})
		}),
		bindAdminAction(&cobra.Command{Use: "list", Short: "List the public prefixes of every bucket", Args: requireArguments(0)},
			listBuckets("BUCKET\tPREFIX", func(c adminContext, bucket clustermap.Bucket) {
				for _, prefix := range bucket.PublicPrefixes {
					c.printf("%s\t%q\n", bucket.Name, prefix)
				}
			})))
}
