package clustermap

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// Limits on a Job, which each of its requests carries. Its name is also stored with each version that it writes.
const (
	MaxJobNameBytes = 512
	MaxJobBytes     = 2048
)

// The names in Claims that have a fixed meaning. No name that a Role mentions has a bracket or a number sign.
const (
	SubjectClaim = "sub"
	// ThumbprintClaim holds the IssuerKey.Thumbprint of the key that signed the token.
	ThumbprintClaim = "#key"
	// ElementSuffix follows the name of an array in the claims of its elements. An element can satisfy a condition, and is never part of a scope.
	ElementSuffix = "[]"
)

// Claims holds the values of one verified identity token. Only a name with ElementSuffix occurs more than once.
type Claims []Claim

// FindValue returns the claim with that name.
func (c Claims) FindValue(name string) (value string, found bool) {
	if index := slices.IndexFunc(c, func(claim Claim) bool { return claim.Name == name }); index >= 0 {
		return c[index].Value, true
	}
	return "", false
}

// Job is the text that holds the claims on which a Role depends. Its first line is the job's name: the subject, and then the values of Role.JobClaims.
// Its second line has the other claims as NAME=VALUE. Spaces separate the items, and each value is percent-encoded, so it is printable ASCII.
type Job string

// GetName returns the text that names the job in logs and versions. It is empty for an empty Job.
func (j Job) GetName() string {
	name, _, _ := strings.Cut(string(j), "\n")
	return name
}

func (j Job) decodeClaims() Claims {
	name, others, _ := strings.Cut(string(j), "\n")
	subject, _, _ := strings.Cut(name, " ")
	var claims Claims
	for item := range strings.FieldsSeq(SubjectClaim + "=" + subject + " " + others) {
		name, encoded, _ := strings.Cut(item, "=")
		if value, err := url.PathUnescape(encoded); err == nil {
			claims = append(claims, Claim{Name: name, Value: value})
		}
	}
	return claims
}

func encodeClaimValue(value string) string {
	var encoded []byte
	for _, character := range []byte(value) {
		if character <= ' ' || character > '~' || character == '%' {
			encoded = fmt.Appendf(encoded, "%%%02X", character)
		} else {
			encoded = append(encoded, character)
		}
	}
	return string(encoded)
}

// AdmitJob returns the Job of a token whose issuer, audience and signature are verified, or the reason for which r refuses it.
// The reason quotes only the token, so it reveals no pattern of r.
func (r *Role) AdmitJob(token Claims) (Job, error) {
	needed, err := r.selectTrustedClaims(token)
	if err != nil {
		return "", err
	}
	for _, grant := range r.Grants {
		_, used, err := expandScope(grant.Prefix, token)
		if err != nil {
			return "", err
		}
		needed = append(needed, used...)
	}
	var nameItems []string
	for _, name := range append([]string{SubjectClaim}, r.JobClaims...) {
		value, _ := token.FindValue(name)
		if value == "" {
			return "", fmt.Errorf("the token has no claim %q, with which the role names a job", name)
		} else if err := checkClaimEncoding(name, value); err != nil {
			return "", err
		}
		nameItems = append(nameItems, encodeClaimValue(value))
	}
	job := newJob(nameItems, needed)
	if len(job.GetName()) > MaxJobNameBytes || len(job) > MaxJobBytes {
		return "", fmt.Errorf("the job's name has %d bytes and the claims that the role uses have %d; the limits are %d and %d", len(job.GetName()), len(job),
			MaxJobNameBytes, MaxJobBytes)
	}
	if extended := newJob(nameItems, append(needed, r.selectAlternativeClaims(token)...)); len(extended) <= MaxJobBytes {
		return extended, nil
	}
	return job, nil
}

func newJob(nameItems []string, claims Claims) Job {
	var items []string
	for _, claim := range claims {
		if item := claim.Name + "=" + encodeClaimValue(claim.Value); claim.Name != SubjectClaim && !slices.Contains(items, item) {
			items = append(items, item)
		}
	}
	return Job(strings.Join(nameItems, " ") + "\n" + strings.Join(items, " "))
}

// selectAlternativeClaims returns what keeps a job trusted after r has lost one of a claim's patterns, or has gained stored keys.
func (r *Role) selectAlternativeClaims(token Claims) (selected Claims) {
	for _, condition := range append(slices.Clone(r.Conditions), Claim{Name: ThumbprintClaim, Value: "*"}) {
		if index := slices.IndexFunc(token, condition.matchesClaim); index >= 0 {
			selected = append(selected, token[index])
		}
	}
	return selected
}

// matchesClaim reports whether claim satisfies the condition c.
func (c Claim) matchesClaim(claim Claim) bool {
	return strings.TrimSuffix(claim.Name, ElementSuffix) == c.Name && matchPattern(c.Value, claim.Value)
}

// DeriveKey returns the permissions of job in the form of an access key without a secret, or nil if r does not trust job.
// It omits a grant that needs a claim which job lacks, as one does that was added after AdmitJob.
func (r *Role) DeriveKey(job Job) *AccessKey {
	claims := job.decodeClaims()
	if _, err := r.selectTrustedClaims(claims); err != nil {
		return nil
	}
	key := &AccessKey{ID: r.GetPrincipalID()}
	for _, grant := range r.Grants {
		if prefix, _, err := expandScope(grant.Prefix, claims); err == nil {
			key.Grants = append(key.Grants, Grant{Bucket: grant.Bucket, Prefix: prefix, Writable: grant.Writable})
		}
	}
	return key
}

// selectTrustedClaims returns the claims that satisfy the subjects, conditions and keys of r, or an error if one of these is not satisfied.
func (r *Role) selectTrustedClaims(claims Claims) (selected Claims, err error) {
	subject, _ := claims.FindValue(SubjectClaim)
	if !slices.ContainsFunc(r.Subjects, func(pattern string) bool { return matchPattern(pattern, subject) }) {
		return nil, fmt.Errorf("the role does not trust the subject %.300q", subject)
	}
	for _, condition := range r.Conditions {
		index := slices.IndexFunc(claims, func(claim Claim) bool {
			return strings.TrimSuffix(claim.Name, ElementSuffix) == condition.Name &&
				slices.ContainsFunc(r.Conditions, func(alternative Claim) bool { return alternative.matchesClaim(claim) })
		})
		if index >= 0 {
			selected = append(selected, claims[index])
		} else if value, found := claims.FindValue(condition.Name); found {
			return nil, fmt.Errorf("the role does not trust the value %.300q of the claim %q", value, condition.Name)
		} else {
			return nil, fmt.Errorf("the token has no claim %q with a value that the role trusts", condition.Name)
		}
	}
	if len(r.IssuerKeys) > 0 {
		thumbprint, _ := claims.FindValue(ThumbprintClaim)
		if !slices.ContainsFunc(r.IssuerKeys, func(key IssuerKey) bool { return key.Thumbprint == thumbprint }) {
			return nil, fmt.Errorf("the role lacks the key with the thumbprint %q, which signed the token", thumbprint)
		}
		selected = append(selected, Claim{Name: ThumbprintClaim, Value: thumbprint})
	}
	return selected, nil
}

// matchPattern reports whether pattern, in which an asterisk matches any text, matches all of value.
func matchPattern(pattern, value string) bool {
	literal, pattern, hasAsterisk := strings.Cut(pattern, "*")
	value, isMatched := strings.CutPrefix(value, literal)
	if !hasAsterisk {
		return isMatched && value == ""
	}
	for isMatched {
		if literal, pattern, hasAsterisk = strings.Cut(pattern, "*"); !hasAsterisk {
			return strings.HasSuffix(value, literal)
		}
		_, value, isMatched = strings.Cut(value, literal)
	}
	return false
}
