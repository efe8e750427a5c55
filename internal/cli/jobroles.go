package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/gateway/oidc"
	"tenure/internal/gateway/sts"
)

func newJobRoleCommand() *cobra.Command {
	return newCommandGroup("role", "Manage the roles that give CI jobs temporary credentials", newRoleCreateCommand(), newRoleUpdateCommand(),
		newRoleListCommand(),
		bindAdminAction(&cobra.Command{Use: "delete NAME", Short: "Delete a role, and revoke the credentials of its jobs", Args: requireArguments(1)},
			func(c adminContext) error {
				return describeRole(c.arguments[0]).reportChange(c, func(*clustermap.Map) error {
					return explainRoleError(c.arguments[0], c.ControllerClient.DeleteRole(c.arguments[0]))
				})
			}))
}

func newRoleCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME", Short: "Create a role, and print its ARN", Args: requireArguments(1),
		Long: `Create a role, and print its ARN. A job exchanges an OpenID Connect token of the issuer for the role's permissions.

In a pattern, '*' matches any text. In a scope, '${CLAIM}/' stands for that claim of the job's token, with '~' for each '/'.`,
		Example: `  tenure role create pull-requests --issuer https://token.actions.githubusercontent.com --audience tenure \
    --subject 'repo:example/app:pull_request' --job-claim check_run_id --read cache/main/ --write 'cache/pr/${ref}/'`,
	}
	getChange := addRoleFlags(command)
	for _, name := range []string{"issuer", "audience", "subject"} {
		_ = command.MarkFlagRequired(name)
	}
	command.MarkFlagsOneRequired("read", "write")
	return bindAdminAction(command, func(c adminContext) error {
		change, err := getChange()
		if err != nil {
			return err
		}
		role := change.Values
		role.Name, role.Nonce = c.arguments[0], rand.Uint64()|1
		if err := validateIssuer(&role); err != nil {
			return err
		}
		if err := c.ControllerClient.CreateRole(role); err != nil {
			return explainRoleError(role.Name, err)
		}
		warnAboutMissingBuckets(c, role.Grants)
		c.printf("%s\n", sts.GetRoleARN(role.Name))
		return nil
	})
}

func newRoleUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "update NAME", Short: "Replace some settings of a role, also for the jobs that are running", Args: requireArguments(1),
		Long: `Replace some settings of a role, also for the jobs that are running. A flag replaces all earlier values of that flag, and
--read or --write replaces all scopes. An empty --claim or --jwks-file removes that setting. Otherwise, omitting a claim that the
role has a condition on needs a confirmation or --yes. --job-claim cannot change, since the request IDs of running jobs depend on it.`,
	}
	getChange, confirmRemoval := addRoleFlags(command), addConfirmationFlag(command)
	command.Flags().Lookup("yes").Usage = "remove the conditions that --claim omits without asking"
	return bindAdminAction(command, func(c adminContext) error {
		change, err := getChange()
		if err != nil {
			return err
		} else if change.Parts == 0 {
			return errors.New("pass at least one setting; see 'tenure role update --help'")
		}
		name := c.arguments[0]
		err = describeRole(name).reportChange(c, func(current *clustermap.Map) error {
			if existing := current.FindRole(name); existing != nil {
				if err := checkRoleUpdate(c, existing, &change, confirmRemoval); err != nil {
					return err
				}
			}
			return explainRoleError(name, c.ControllerClient.UpdateRole(name, change))
		})
		if err == nil {
			warnAboutMissingBuckets(c, change.Values.Grants)
		}
		return err
	})
}

func checkRoleUpdate(c adminContext, existing *clustermap.Role, change *controllerrpc.RoleChange, confirmRemoval func(adminContext, string) error) error {
	if change.ChangesJobClaims(existing) { // A controller of an earlier release would accept it.
		return explainRoleError(existing.Name, controllerrpc.ErrJobClaimsChanged)
	}
	merged := *existing
	change.ApplyTo(&merged)
	omitted := slices.DeleteFunc(slices.Clone(existing.Conditions), func(condition clustermap.Claim) bool {
		_, isKept := clustermap.Claims(merged.Conditions).FindValue(condition.Name)
		return isKept
	})
	if err := validateIssuer(&merged); err != nil || len(omitted) == 0 || len(merged.Conditions) == 0 {
		return err
	}
	return confirmRemoval(c, fmt.Sprintf("--claim replaces all conditions, so role %q would trust more tokens. To keep the others, also pass %s.",
		existing.Name, strings.Join(formatConditions(omitted), " ")))
}

// validateIssuer accepts any name for an issuer that the gateways never contact.
func validateIssuer(role *clustermap.Role) error {
	if err := oidc.ValidateURL(role.Issuer); err != nil && len(role.IssuerKeys) == 0 {
		return fmt.Errorf("--issuer %w; correct it, or pass its keys with --jwks-file", err)
	}
	return nil
}

var rolePartsByFlag = map[string]controllerrpc.RoleParts{
	"issuer": controllerrpc.RoleIssuer, "jwks-file": controllerrpc.RoleIssuerKeys, "audience": controllerrpc.RoleAudience, "subject": controllerrpc.RoleSubjects,
	"claim": controllerrpc.RoleConditions, "job-claim": controllerrpc.RoleJobClaims, "read": controllerrpc.RoleGrants, "write": controllerrpc.RoleGrants,
	"max-session-duration": controllerrpc.RoleMaxSessionDuration,
}

// addRoleFlags returns a function that parses the flags. The Parts of its result are those of the flags that are set.
func addRoleFlags(command *cobra.Command) func() (controllerrpc.RoleChange, error) {
	var role clustermap.Role
	flags, getGrants := command.Flags(), addGrantFlags(command)
	flags.StringVar(&role.Issuer, "issuer", "", "URL of the issuer, exactly as the claim iss has it")
	keyPath := flags.String("jwks-file", "", "file with the issuer's public keys, so that gateways do not fetch them from the issuer")
	flags.StringVar(&role.Audience, "audience", "", "value that the claim aud must have")
	flags.StringArrayVar(&role.Subjects, "subject", nil, "pattern that the claim sub may match (repeatable)")
	conditions := flags.StringArray("claim", nil, "NAME=PATTERN that a claim must match; the patterns of one NAME are alternatives (repeatable)")
	flags.StringArrayVar(&role.JobClaims, "job-claim", nil, "claim that identifies a job among those of its subject, such as check_run_id or job_id (repeatable)")
	flags.DurationVar(&role.MaxSessionDuration, "max-session-duration", time.Hour, "longest lifetime of a job's credentials, at most 12h")
	return func() (change controllerrpc.RoleChange, err error) {
		for name, part := range rolePartsByFlag {
			if flags.Changed(name) {
				change.Parts |= part
			}
		}
		var grantsErr, conditionsErr, keysErr error
		role.Grants, grantsErr = getGrants()
		role.Conditions, conditionsErr = parseConditions(*conditions)
		role.IssuerKeys, keysErr = readIssuerKeys(*keyPath)
		if slices.Equal(role.JobClaims, []string{""}) {
			role.JobClaims = nil
		}
		change.Values = role
		return change, cmp.Or(grantsErr, conditionsErr, keysErr)
	}
}

func parseConditions(items []string) (conditions []clustermap.Claim, err error) {
	if slices.Equal(items, []string{""}) {
		return nil, nil
	}
	for _, item := range items {
		name, pattern, _ := strings.Cut(item, "=")
		if pattern == "" {
			return nil, fmt.Errorf("--claim %q is invalid; use NAME=PATTERN", item)
		}
		conditions = append(conditions, clustermap.Claim{Name: name, Value: pattern})
	}
	return conditions, nil
}

func readIssuerKeys(path string) (keys []clustermap.IssuerKey, err error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err == nil {
		keys, err = oidc.ParseIssuerKeys(text)
	}
	if err != nil {
		return nil, fmt.Errorf("--jwks-file %s: %w", path, err)
	}
	return keys, nil
}

func explainRoleError(name string, err error) error {
	switch {
	case errors.Is(err, controllerrpc.ErrRoleExists):
		return fmt.Errorf("role %q exists; use another name, or 'tenure role update'", name)
	case errors.Is(err, controllerrpc.ErrNoSuchRole):
		return fmt.Errorf("role %q does not exist; see 'tenure role list'", name)
	case err != nil:
		return fmt.Errorf("role %q: %w", name, err)
	}
	return nil
}

func newRoleListCommand() *cobra.Command {
	return bindAdminAction(&cobra.Command{Use: "list", Short: "List the roles and their settings", Args: requireArguments(0)}, func(c adminContext) error {
		current, err := c.ReadConfirmedMap()
		if err != nil {
			return err
		}
		c.printf("NAME\tISSUER\tAUDIENCE\tTRUSTS\tJOB CLAIMS\tPERMISSIONS\tMAX SESSION\n")
		for _, role := range current.Roles {
			issuer, trusted := role.Issuer, []string{}
			if len(role.IssuerKeys) > 0 {
				issuer += fmt.Sprintf(" (stored keys: %d)", len(role.IssuerKeys))
			}
			for _, pattern := range role.Subjects {
				trusted = append(trusted, fmt.Sprintf("%s=%q", clustermap.SubjectClaim, pattern))
			}
			for _, condition := range role.Conditions {
				trusted = append(trusted, fmt.Sprintf("%s=%q", condition.Name, condition.Value))
			}
			c.printf("%s\t%s\t%q\t%s\t%s\t%s\t%s\n", role.Name, issuer, role.Audience, strings.Join(trusted, ", "), cmp.Or(strings.Join(role.JobClaims, ", "), "none"),
				controllerrpc.Permissions{Grants: role.Grants}, role.MaxSessionDuration)
		}
		return nil
	})
}
