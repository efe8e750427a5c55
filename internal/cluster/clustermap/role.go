package clustermap

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:1048576

// Role gives temporary credentials to the jobs that an OpenID Connect issuer vouches for. The map holds nothing about a job:
// its credentials carry its Job, which is compared with the current Role for each request (R40).
type Role struct {
	Name string
	// Nonce is random, so that a role inherits no credentials from a deleted one of the same name.
	Nonce uint64
	// Issuer and Audience must equal the claims iss and aud of a token.
	Issuer, Audience string
	// IssuerKeys replaces the keys that Issuer publishes, unless it is empty.
	IssuerKeys []IssuerKey `msg:",omitempty"`
	// Subjects holds patterns, one of which must match the claim sub. An asterisk matches any text.
	Subjects []string
	// Conditions holds a pattern in each Value. For each Name, one of its patterns must match that claim.
	Conditions []Claim `msg:",omitempty"`
	// JobClaims names the claims that distinguish the jobs of one subject.
	JobClaims []string `msg:",omitempty"`
	// Grants may have variables of the form ${claim}/ in their prefixes.
	Grants             []Grant
	MaxSessionDuration time.Duration
}

// IssuerKey is a public key of a Role's issuer.
type IssuerKey struct {
	// Thumbprint identifies the key in a Job.
	Thumbprint string
	// JWK is the key as JSON (RFC 7517).
	JWK []byte
}

// Claim is one value of an identity token.
type Claim struct{ Name, Value string }

// GetSecretID is Secret.GetID for the credentials of all jobs of r. It changes with the issuer and the audience, which a Job therefore omits.
func (r *Role) GetSecretID() uint64 {
	return xxh3.HashStringSeed(r.Audience, xxh3.HashStringSeed(r.Issuer, r.Nonce)) | 1
}

// GetPrincipalID returns what stands for r where an access key's ID would. No access key's ID has a slash.
func (r *Role) GetPrincipalID() string { return "role/" + r.Name }

// FindRole returns nil if no role has that name.
func (m *Map) FindRole(name string) *Role { return findSorted(m.Roles, name, getRoleKey) }

func getRoleKey(role Role) string { return role.Name }

// findJobKey returns the permissions of job, or nil if no role with secretID trusts it. It runs only for the requests that overlap a revocation.
func (m *Map) findJobKey(secretID uint64, job Job) *AccessKey {
	index := slices.IndexFunc(m.Roles, func(role Role) bool { return role.GetSecretID() == secretID })
	if index < 0 {
		return nil
	}
	return m.Roles[index].DeriveKey(job)
}

// PutRole adds or replaces a role.
func (d *Draft) PutRole(role Role) {
	d.recordRevocation(d.FindRole(role.Name) != nil)
	putSorted(&d.Roles, d.base.Roles, role, getRoleKey)
}

// RemoveRole removes a role.
func (d *Draft) RemoveRole(name string) {
	d.recordRevocation(d.FindRole(name) != nil)
	removeSorted(&d.Roles, d.base.Roles, name, getRoleKey)
}
