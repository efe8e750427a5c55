package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/sigv4"
	"tenure/internal/node/config"
	"tenure/internal/object"
)

func newKeyCommand() *cobra.Command {
	return newCommandGroup("key", "Manage S3 access keys", newKeyCreateCommand(), newKeyUpdateCommand(),
		bindAdminAction(&cobra.Command{Use: "list", Short: "List access keys and their permissions", Args: requireArguments(0)}, listAccessKeys),
		bindAdminAction(&cobra.Command{Use: "delete ID", Short: "Revoke an access key", Args: requireArguments(1)}, func(c adminContext) error {
			if _, err := findAccessKey(c, c.arguments[0]); err != nil {
				return err
			}
			return c.ControllerClient.DeleteAccessKey(c.arguments[0])
		}))
}

// addPermissionFlags returns a function that sets a key's permissions from the flags.
func addPermissionFlags(command *cobra.Command) func(*clustermap.AccessKey) error {
	flags := command.Flags()
	readable := flags.StringArray("read", nil, "allow reads in BUCKET or BUCKET/PREFIX; the bucket '*' means all (repeatable)")
	writable := flags.StringArray("write", nil, "allow reads and writes in BUCKET or BUCKET/PREFIX (repeatable)")
	administrator := flags.Bool("admin", false, "allow everything, including deletion under a create-only rule")
	return func(key *clustermap.AccessKey) error {
		key.Administrator, key.Grants = *administrator, nil
		for index, scope := range slices.Concat(*readable, *writable) {
			bucket, prefix, err := parseScope(scope)
			if err != nil {
				return err
			}
			key.Grants = append(key.Grants, clustermap.Grant{Bucket: bucket, Prefix: prefix, Writable: index >= len(*readable)})
		}
		if key.Administrator == (len(key.Grants) > 0) {
			return errors.New("pass either --admin, or at least one --read or --write")
		}
		return nil
	}
}

// parseScope splits "BUCKET" or "BUCKET/PREFIX", with or without "s3://".
func parseScope(scope string) (bucket, prefix string, err error) {
	bucket, prefix, _ = strings.Cut(strings.TrimPrefix(scope, "s3://"), "/")
	if bucket == "" || strings.HasSuffix(prefix, "*") {
		err = fmt.Errorf("%q is invalid; use BUCKET or BUCKET/PREFIX, where the prefix is literal and does not end in '*'", scope)
	}
	return bucket, prefix, err
}

func newKeyCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create", Short: "Create an access key and print its credentials", Args: requireArguments(0),
		Example: "  tenure key create --id ci-main --write cache/main/ --read cache",
	}
	setPermissions, useJSON := addPermissionFlags(command), addJSONFlag(command)
	id := command.Flags().String("id", "", "access key ID (default: random)")
	return bindAdminAction(command, func(c adminContext) error {
		key := clustermap.AccessKey{ID: *id, Salt: []byte(rand.Text())}
		if key.ID == "" {
			key.ID = config.GenerateAccessKeyID()
		}
		if err := setPermissions(&key); err != nil {
			return err
		}
		current, err := c.ReadMap()
		if err != nil {
			return err
		}
		if current.FindAccessKey(key.ID) != nil || key.ID == c.Settings.S3.AccessKey {
			return fmt.Errorf("access key %q exists; pass another --id, or use 'tenure key update'", key.ID)
		}
		if err := c.ControllerClient.PutAccessKey(key); err != nil {
			return err
		}
		secret := sigv4.DeriveSecret([]byte(c.Settings.Cluster.Secret), key.ID, key.Salt)
		if *useJSON {
			return c.printJSON(map[string]string{"access_key": key.ID, "secret_key": secret})
		}
		c.printf("AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\n", key.ID, secret)
		return nil
	})
}

func newKeyUpdateCommand() *cobra.Command {
	command := &cobra.Command{Use: "update ID", Short: "Replace an access key's permissions, and keep its secret", Args: requireArguments(1)}
	setPermissions := addPermissionFlags(command)
	return bindAdminAction(command, func(c adminContext) error {
		key, err := findAccessKey(c, c.arguments[0])
		if err != nil {
			return err
		}
		if err := setPermissions(&key); err != nil {
			return err
		}
		return c.ControllerClient.PutAccessKey(key)
	})
}

func findAccessKey(c adminContext, id string) (clustermap.AccessKey, error) {
	if id == c.Settings.S3.AccessKey {
		return clustermap.AccessKey{}, fmt.Errorf("access key %q is defined in the configuration file; edit [s3] there and restart the gateways", id)
	}
	current, err := c.ReadMap()
	if err != nil {
		return clustermap.AccessKey{}, err
	}
	if key := current.FindAccessKey(id); key != nil {
		return *key, nil
	}
	return clustermap.AccessKey{}, fmt.Errorf("access key %q does not exist; see 'tenure key list'", id)
}

func listAccessKeys(c adminContext) error {
	current, err := c.ReadMap()
	if err != nil {
		return err
	}
	c.printf("ID\tPERMISSIONS\n%s\tadmin (from the configuration file)\n", c.Settings.S3.AccessKey)
	for _, key := range current.AccessKeys {
		var permissions []string
		if key.Administrator {
			permissions = append(permissions, "admin")
		}
		for _, grant := range key.Grants {
			access := "read"
			if grant.Writable {
				access = "write"
			}
			permissions = append(permissions, fmt.Sprintf("%s %q", access, grant.Bucket+"/"+grant.Prefix))
		}
		c.printf("%s\t%s\n", key.ID, strings.Join(permissions, ", "))
	}
	return nil
}

// ruleKindNames is indexed by clustermap.WriteRuleKind.
var ruleKindNames = [...]string{clustermap.RuleCreateOnly: "create-only", clustermap.RuleConditionalOnly: "conditional-only"}

func newRuleCommand() *cobra.Command {
	set := &cobra.Command{
		Use: "set BUCKET[/PREFIX] create-only|conditional-only", Short: "Restrict writes to the keys with a prefix", Args: requireArguments(2),
		Long: `Restrict writes to the keys with a prefix. Every owner enforces the rule when the command returns.

create-only       no overwrite; only an administrator or expiry deletes
conditional-only  every write and delete needs If-Match or If-None-Match`,
	}
	return newCommandGroup("rule", "Manage write rules",
		bindAdminAction(set, func(c adminContext) error {
			kind := slices.Index(ruleKindNames[:], c.arguments[1])
			if kind <= 0 {
				return fmt.Errorf("rule %q is invalid; use create-only or conditional-only", c.arguments[1])
			}
			return replaceWriteRule(c, clustermap.WriteRuleKind(kind))
		}),
		bindAdminAction(&cobra.Command{Use: "delete BUCKET[/PREFIX]", Short: "Remove the rule of a prefix", Args: requireArguments(1)},
			func(c adminContext) error { return replaceWriteRule(c, 0) }),
		bindAdminAction(&cobra.Command{Use: "list", Short: "List the write rules of every bucket", Args: requireArguments(0)}, listWriteRules))
}

// replaceWriteRule sets the rule of the scope in the first argument, or removes it if kind is 0.
func replaceWriteRule(c adminContext, kind clustermap.WriteRuleKind) error {
	bucketName, prefix, err := parseScope(c.arguments[0])
	if err != nil {
		return err
	}
	bucket, _, err := c.FindBucket(bucketName)
	if err != nil {
		return err
	}
	rules := slices.DeleteFunc(slices.Clone(bucket.WriteRules), func(rule clustermap.WriteRule) bool { return rule.Prefix == prefix })
	if kind != 0 {
		rules = append(rules, clustermap.WriteRule{Prefix: prefix, Kind: kind})
	} else if len(rules) == len(bucket.WriteRules) {
		return fmt.Errorf("bucket %q has no rule for the prefix %q; see 'tenure rule list'", bucketName, prefix)
	}
	return c.ControllerClient.SetWriteRules(object.Caller{AccessKeyID: c.Settings.S3.AccessKey, Administrator: true}, bucketName, rules)
}

func listWriteRules(c adminContext) error {
	current, err := c.ReadMap()
	if err != nil {
		return err
	}
	c.printf("BUCKET\tPREFIX\tRULE\n")
	for _, bucket := range current.Buckets {
		for _, rule := range bucket.WriteRules {
			c.printf("%s\t%q\t%s\n", bucket.Name, rule.Prefix, ruleKindNames[rule.Kind])
		}
	}
	return nil
}
