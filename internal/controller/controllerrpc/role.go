package controllerrpc

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
)

//go:generate go tool msgp -io=false -tests=false

// MaxSessionDuration is the limit of STS.
const MaxSessionDuration = 12 * time.Hour

var roleNamePattern = regexp.MustCompile(`^[\w+=,.@-]{1,64}$`)

// RoleParts is a set of the parts of a role that an operator can change.
type RoleParts uint8

// The parts.
const (
	RoleIssuer RoleParts = 1 << iota
	RoleIssuerKeys
	RoleAudience
	RoleSubjects
	RoleConditions
	RoleJobClaims
	RoleGrants
	RoleMaxSessionDuration
	AllRoleParts = ^RoleParts(0)
)

// RoleChange sets the Parts of a role to those of Values. Its other parts stay.
type RoleChange struct {
	Values clustermap.Role
	Parts  RoleParts
}

// ApplyTo changes role.
func (c *RoleChange) ApplyTo(role *clustermap.Role) {
	setPart(c.Parts&RoleIssuer, &role.Issuer, c.Values.Issuer)
	setPart(c.Parts&RoleIssuerKeys, &role.IssuerKeys, c.Values.IssuerKeys)
	setPart(c.Parts&RoleAudience, &role.Audience, c.Values.Audience)
	setPart(c.Parts&RoleSubjects, &role.Subjects, c.Values.Subjects)
	setPart(c.Parts&RoleConditions, &role.Conditions, c.Values.Conditions)
	setPart(c.Parts&RoleJobClaims, &role.JobClaims, c.Values.JobClaims)
	setPart(c.Parts&RoleGrants, &role.Grants, c.Values.Grants)
	setPart(c.Parts&RoleMaxSessionDuration, &role.MaxSessionDuration, c.Values.MaxSessionDuration)
}

// ChangesJobClaims reports whether c gives the jobs of role other names. Their retries would then lack their first outcomes (R15).
func (c *RoleChange) ChangesJobClaims(role *clustermap.Role) bool {
	return c.Parts&RoleJobClaims != 0 && !slices.Equal(c.Values.JobClaims, role.JobClaims)
}

func setPart[Value any](selected RoleParts, target *Value, value Value) {
	if selected != 0 {
		*target = value
	}
}

func (c *RoleChange) findDefect(kind ChangeKind, name string) string {
	role := &c.Values
	switch {
	case !roleNamePattern.MatchString(name):
		return fmt.Sprintf("role name %q is invalid; use 1 to 64 ASCII letters, digits or characters of _+=,.@-", name)
	case kind == CreateRole && (c.Parts != AllRoleParts || role.Nonce == 0):
		return "a new role needs every part and a nonce"
	case c.Parts&RoleIssuer != 0 && role.Issuer == "", c.Parts&RoleAudience != 0 && role.Audience == "":
		return "a role needs an issuer and an audience"
	case c.Parts&RoleSubjects != 0 && (len(role.Subjects) == 0 || slices.Contains(role.Subjects, "")):
		return "a role needs at least one subject pattern, and none may be empty"
	case c.Parts&RoleGrants != 0 && len(role.Grants) == 0:
		return "a role needs at least one scope to read or write"
	case c.Parts&RoleMaxSessionDuration != 0 && (role.MaxSessionDuration < time.Second || role.MaxSessionDuration > MaxSessionDuration):
		return fmt.Sprintf("the maximum session duration %s is not from 1s to %s", role.MaxSessionDuration, MaxSessionDuration)
	case max(len(role.Subjects), len(role.Conditions), len(role.JobClaims)) > MaxRuleCount:
		return fmt.Sprintf("a role has at most %d subject patterns, conditions and job claims each", MaxRuleCount)
	}
	return findClaimDefect(role)
}

// findClaimDefect checks the conditions, the job claims and the scopes of role.
func findClaimDefect(role *clustermap.Role) string {
	claimNames := slices.Clone(role.JobClaims)
	for _, condition := range role.Conditions {
		claimNames = append(claimNames, condition.Name)
	}
	for _, claimName := range claimNames {
		if err := clustermap.ValidateClaimName(claimName); err != nil {
			return err.Error()
		}
	}
	for _, grant := range role.Grants {
		if err := clustermap.ValidateScope(grant); err != nil {
			return err.Error()
		}
	}
	return MeasureGrants(role.Grants).findDefect()
}

// TrustsAll reports whether role admits every token of its issuer and audience. On a public CI service, anybody can obtain such a token.
func TrustsAll(role *clustermap.Role) bool {
	matchesAll := func(pattern string) bool { return pattern != "" && strings.Trim(pattern, "*") == "" }
	return slices.ContainsFunc(role.Subjects, matchesAll) && !slices.ContainsFunc(role.Conditions, func(condition clustermap.Claim) bool {
		return !slices.ContainsFunc(role.Conditions, func(other clustermap.Claim) bool { return other.Name == condition.Name && matchesAll(other.Value) })
	})
}

func (c *RoleChange) listLogAttributes() (attributes []any) {
	role := &c.Values
	var thumbprints []string
	for _, key := range role.IssuerKeys {
		thumbprints = append(thumbprints, key.Thumbprint)
	}
	// The order is that of the bits of RoleParts.
	for bit, attribute := range [][]any{
		{"issuer", role.Issuer}, {"issuer_keys", thumbprints}, {"audience", role.Audience}, {"subjects", role.Subjects}, {"claims", role.Conditions},
		{"job_claims", role.JobClaims}, {"permissions", Permissions{Grants: role.Grants}.String()}, {"max_session_duration", role.MaxSessionDuration.String()},
	} {
		if c.Parts&(1<<bit) != 0 {
			attributes = append(attributes, attribute...)
		}
	}
	return attributes
}
