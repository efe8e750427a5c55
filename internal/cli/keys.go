package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/gateway/accesskey"
	"tenure/internal/node/config"
)

const (
	defaultRotationOverlap = 24 * time.Hour
	maxSecretInputBytes    = 4096
)

func newKeyCommand() *cobra.Command {
	return newCommandGroup("key", "Manage S3 access keys", newKeyCreateCommand(), newKeyUpdateCommand(), newKeyRotateCommand(),
		bindAdminAction(&cobra.Command{Use: "list", Short: "List access keys, their permissions and their expiry", Args: requireArguments(0)}, listAccessKeys),
		bindAdminAction(&cobra.Command{Use: "delete ID", Short: "Revoke an access key", Args: requireArguments(1)}, func(c adminContext) error {
			return describeAccessKey(c.arguments[0]).reportChange(c, func(*clustermap.Map) error {
				return changeAccessKey(c, c.arguments[0], c.ControllerClient.DeleteAccessKey)
			})
		}))
}

func newKeyCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create", Short: "Create or import an access key, and print its credentials", Args: requireArguments(0),
		Example: `  tenure key create --id ci-main --write cache/main/ --read cache --expires 90d
  tenure key create --id AKIAEXAMPLE --secret-stdin --write cache < secret.txt`,
	}
	getPermissions, getExpiry, getSecret, useJSON := addPermissionFlags(command), addExpiryFlag(command), addSecretFlag(command), addJSONFlag(command)
	requestedID := command.Flags().String("id", "", "access key ID (default: random)")
	return bindAdminAction(command, func(c adminContext) error {
		id := cmp.Or(*requestedID, config.GenerateAccessKeyID())
		permissions, permissionsErr := getPermissions()
		if permissionsErr == nil && permissions == nil {
			permissionsErr = errAmbiguousPermissions
		}
		expiresAt, expiryErr := getExpiry()
		if err := cmp.Or(accesskey.ValidateID(id), permissionsErr, expiryErr); err != nil {
			return err
		}
		secret, err := getSecret(c, id)
		if err != nil {
			return err
		}
		key := clustermap.AccessKey{
			ID: id, Salt: secret.Salt, Ciphertext: secret.Ciphertext, Administrator: permissions.Administrator, Grants: permissions.Grants,
			ExpiresAt: *cmp.Or(expiresAt, new(int64)),
		}
		if err := changeAccessKey(c, id, func(string) error { return c.ControllerClient.CreateAccessKey(key) }); err != nil {
			return err
		}
		warnAboutMissingBuckets(c, permissions.Grants)
		return printCredentials(c, id, secret, *useJSON)
	})
}

func newKeyUpdateCommand() *cobra.Command {
	command := &cobra.Command{Use: "update ID", Short: "Replace an access key's permissions or expiry, and keep its secret", Args: requireArguments(1)}
	getPermissions, getExpiry := addPermissionFlags(command), addExpiryFlag(command)
	return bindAdminAction(command, func(c adminContext) error {
		permissions, permissionsErr := getPermissions()
		expiresAt, expiryErr := getExpiry()
		if err := cmp.Or(permissionsErr, expiryErr); err != nil {
			return err
		} else if permissions == nil && expiresAt == nil {
			return fmt.Errorf("%w, or pass --expires", errAmbiguousPermissions)
		}
		err := describeAccessKey(c.arguments[0]).reportChange(c, func(*clustermap.Map) error {
			return changeAccessKey(c, c.arguments[0], func(id string) error { return c.ControllerClient.UpdateAccessKey(id, permissions, expiresAt) })
		})
		if err == nil && permissions != nil {
			warnAboutMissingBuckets(c, permissions.Grants)
		}
		return err
	})
}

func newKeyRotateCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate ID", Short: "Give an access key a new secret, and print it", Args: requireArguments(1)}
	getSecret, useJSON := addSecretFlag(command), addJSONFlag(command)
	overlap := command.Flags().Duration("overlap", defaultRotationOverlap, "how long the current secret stays valid; 0 revokes every earlier secret at once")
	return bindAdminAction(command, func(c adminContext) error {
		secret, err := getSecret(c, c.arguments[0])
		if err != nil {
			return err
		}
		// A rotation with an overlap cannot be repeated, so it must not apply if its secret cannot be printed.
		isPrintedFirst := *overlap > 0 && canStartOverlap(c, c.arguments[0])
		if isPrintedFirst {
			if err := printCredentials(c, c.arguments[0], secret, *useJSON); err != nil {
				return fmt.Errorf("access key %q is unchanged: %w", c.arguments[0], err)
			}
		}
		err = changeAccessKey(c, c.arguments[0], func(id string) error { return c.ControllerClient.RotateAccessKey(id, secret, *overlap) })
		if err != nil || isPrintedFirst {
			return err
		}
		return printCredentials(c, c.arguments[0], secret, *useJSON)
	})
}

// canStartOverlap predicts the controller's decision, so that a rotation which it will refuse prints no secret.
func canStartOverlap(c adminContext, id string) bool {
	current, err := c.ReadMap()
	if err != nil {
		return false
	}
	key := current.FindAccessKey(id)
	return key != nil && key.FindPreviousSecret(time.Now().UnixMilli()) == nil
}

// changeAccessKey calls change with id, and adds the next step to the controller's refusals.
func changeAccessKey(c adminContext, id string, change func(id string) error) error {
	if id == c.Settings.S3.AccessKey {
		return fmt.Errorf("access key %q is defined in the configuration file; edit [s3] there and restart the gateways", id)
	}
	err := change(id)
	switch {
	case errors.Is(err, controllerrpc.ErrAccessKeyExists):
		return fmt.Errorf("access key %q exists; pass another --id, or use 'tenure key update'", id)
	case errors.Is(err, controllerrpc.ErrNoSuchAccessKey):
		return fmt.Errorf("access key %q does not exist; see 'tenure key list'", id)
	case errors.Is(err, controllerrpc.ErrRotationInProgress):
		return fmt.Errorf("access key %q: %w; wait for the time that 'tenure key list' shows, or pass --overlap 0 to revoke both secrets", id, err)
	case err != nil:
		return fmt.Errorf("access key %q: %w", id, err)
	}
	return nil
}

var errAmbiguousPermissions = errors.New("pass either --admin, or at least one --read or --write")

// addPermissionFlags returns a function that parses the flags. Its result is nil if none is set.
func addPermissionFlags(command *cobra.Command) func() (*controllerrpc.Permissions, error) {
	getGrants := addGrantFlags(command)
	administrator := command.Flags().Bool("admin", false, "allow everything, including deletion under a create-only rule")
	return func() (*controllerrpc.Permissions, error) {
		grants, err := getGrants()
		permissions := &controllerrpc.Permissions{Administrator: *administrator, Grants: grants}
		switch hasGrants := len(grants) > 0; {
		case err != nil:
			return nil, err
		case command.Flags().Changed("admin") && *administrator == hasGrants:
			return nil, errAmbiguousPermissions
		case *administrator || hasGrants:
			return permissions, nil
		}
		return nil, nil
	}
}

// addGrantFlags returns a function that parses --read and --write.
func addGrantFlags(command *cobra.Command) func() ([]clustermap.Grant, error) {
	readable := command.Flags().StringArray("read", nil, "allow reads in BUCKET or BUCKET/PREFIX; the bucket '*' means all (repeatable)")
	writable := command.Flags().StringArray("write", nil, "allow reads and writes in BUCKET or BUCKET/PREFIX (repeatable)")
	parseGrantedScope := addPartialPrefixFlag(command)
	return func() (grants []clustermap.Grant, err error) {
		for index, scope := range slices.Concat(*readable, *writable) {
			bucket, prefix, err := parseGrantedScope(scope)
			if err != nil {
				return nil, err
			}
			grants = append(grants, clustermap.Grant{Bucket: bucket, Prefix: prefix, Writable: index >= len(*readable)})
		}
		return grants, nil
	}
}

// addExpiryFlag returns a function that parses the flag into Unix milliseconds. Its result is nil if the flag is not set.
func addExpiryFlag(command *cobra.Command) func() (*int64, error) {
	text := command.Flags().String("expires", "", "when the key stops working: a duration (90d, 12h), a date or time in RFC 3339, or 'never'")
	return func() (*int64, error) {
		if !command.Flags().Changed("expires") {
			return nil, nil
		}
		expiresAt, err := parseExpiry(*text, time.Now())
		return &expiresAt, err
	}
}

// parseExpiry returns Unix milliseconds, or 0 for "never". A date means its start in UTC.
func parseExpiry(text string, now time.Time) (int64, error) {
	if text == "never" {
		return 0, nil
	}
	var expiry time.Time
	if duration, err := time.ParseDuration(text); err == nil {
		expiry = now.Add(duration)
	} else if dayCount, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		expiry = now.UTC().AddDate(0, 0, int(dayCount))
	} else if expiry, err = time.Parse(time.DateOnly, text); err != nil {
		if expiry, err = time.Parse(time.RFC3339, text); err != nil {
			return 0, fmt.Errorf("--expires %q is invalid; use a duration (90d, 12h), a date (2030-01-31), a time (2030-01-31T12:00:00Z) or 'never'", text)
		}
	}
	if !expiry.After(now) {
		return 0, fmt.Errorf("--expires %q is not in the future; use 'tenure key delete' to revoke a key now", text)
	}
	return expiry.UnixMilli(), nil
}

// addSecretFlag returns a function that imports or generates a secret. No flag takes the secret, since other users can read arguments.
func addSecretFlag(command *cobra.Command) func(c adminContext, id string) (clustermap.Secret, error) {
	isImported := command.Flags().Bool("secret-stdin", false, "read an existing secret from standard input, instead of generating one")
	return func(c adminContext, id string) (clustermap.Secret, error) {
		if !*isImported {
			return accesskey.GenerateSecret(), nil
		}
		input, err := io.ReadAll(io.LimitReader(command.InOrStdin(), maxSecretInputBytes))
		if err != nil {
			return clustermap.Secret{}, fmt.Errorf("read the secret from standard input: %w", err)
		}
		return accesskey.ImportSecret([]byte(c.Settings.Cluster.Secret), id, strings.TrimSpace(string(input)))
	}
}

// printCredentials omits an imported secret, which the caller has.
func printCredentials(c adminContext, id string, secret clustermap.Secret, useJSON bool) (err error) {
	credentials := struct {
		ID     string `json:"access_key"`
		Secret string `json:"secret_key,omitempty"`
	}{ID: id}
	if len(secret.Ciphertext) == 0 {
		if credentials.Secret, err = accesskey.ResolveSecret([]byte(c.Settings.Cluster.Secret), id, secret); err != nil {
			return err
		}
	}
	if useJSON {
		return c.printJSON(credentials)
	}
	_, err = fmt.Fprintf(c.output, "AWS_ACCESS_KEY_ID=%s\n", id)
	if err == nil && credentials.Secret != "" {
		_, err = fmt.Fprintf(c.output, "AWS_SECRET_ACCESS_KEY=%s\n", credentials.Secret)
	}
	return err
}

// warnAboutMissingBuckets uses the map that reflects the preceding change.
func warnAboutMissingBuckets(c adminContext, grants []clustermap.Grant) {
	reported := map[string]bool{"*": true}
	for _, grant := range grants {
		if !reported[grant.Bucket] && c.Watcher.GetMap().FindBucketByName(grant.Bucket) == nil {
			reported[grant.Bucket] = true
			fmt.Fprintf(c.progress, "tenure: warning: bucket %q does not exist; the grant applies once it is created\n", grant.Bucket)
		}
	}
}

func listAccessKeys(c adminContext) error {
	current, err := c.ReadConfirmedMap()
	if err != nil {
		return err
	}
	c.printf("ID\tPERMISSIONS\tEXPIRES\n%s\tadmin (from the configuration file)\tnever\n", c.Settings.S3.AccessKey)
	now := time.Now().UnixMilli()
	for _, key := range current.AccessKeys {
		expiry := controllerrpc.FormatExpiry(key.ExpiresAt)
		if key.IsExpired(now) {
			expiry += " (expired)"
		} else if key.FindPreviousSecret(now) != nil {
			expiry += "; the previous secret at " + controllerrpc.FormatExpiry(key.PreviousExpiresAt)
		}
		c.printf("%s\t%s\t%s\n", key.ID, controllerrpc.Permissions{Administrator: key.Administrator, Grants: key.Grants}, expiry)
	}
	return nil
}
