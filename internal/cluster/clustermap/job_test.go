package clustermap

import (
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func newToken(pairs ...string) (token Claims) {
	for _, pair := range pairs {
		name, value, _ := strings.Cut(pair, "=")
		token = append(token, Claim{Name: name, Value: value})
	}
	return token
}

func TestRoleAdmitsOnlyTheTokensThatSatisfyIt(t *testing.T) {
	role := &Role{
		Name: "ci", Subjects: []string{"repo:org/*:ref:main", "exact"}, JobClaims: []string{"run"},
		Conditions: newToken("event=push", "event=schedule", "groups=build-*"),
		Grants:     []Grant{{Bucket: "cache", Prefix: "pr-${ref}/out/", Writable: true}, {Bucket: "cache", Prefix: "main/"}},
	}
	valid := newToken("sub=repo:org/app:ref:main", "run=7 é", "event=schedule", "groups[]=all", "groups[]=build-1", "ref=refs/pull/1", "unused=x")
	job, err := role.AdmitJob(valid)
	require.NoError(t, err)
	require.Equal(t, Job("repo:org/app:ref:main 7%20%C3%A9\nevent=schedule groups[]=build-1 ref=refs/pull/1"), job)
	expected := &AccessKey{ID: "role/ci", Grants: []Grant{{Bucket: "cache", Prefix: "pr-refs~pull~1/out/", Writable: true}, {Bucket: "cache", Prefix: "main/"}}}
	require.Equal(t, expected, role.DeriveKey(job))

	for override, cause := range map[string]string{
		"sub=repo:org/app:ref:main2": "subject", "sub=inexact": "subject", "event=pull_request": `value "pull_request"`, "run=": `no claim "run"`,
		"ref=": "empty", "ref=..": "dots", "ref=a~b": "tilde", "ref=a\nb": "control", "run=" + strings.Repeat("1", MaxJobNameBytes): "limits",
		// A JSON decoder gives that character for every invalid byte (bug 1363).
		"ref=caf\ufffd": "UTF-8", "run=caf\ufffd": "UTF-8", "sub=repo:org/caf\ufffd:ref:main": "UTF-8",
	} {
		token, replacement := append(Claims{}, valid...), newToken(override)[0]
		for index := range token {
			if token[index].Name == replacement.Name {
				token[index] = replacement
			}
		}
		_, err := role.AdmitJob(token)
		require.ErrorContains(t, err, cause, override)
	}
	_, err = role.AdmitJob(newToken("sub=exact", "run=1", "event=push", "groups=build-1", "ref[]=element"))
	require.ErrorContains(t, err, "single value")

	role.Grants[0].Prefix = "${unused}/"
	require.Equal(t, expected.Grants[1:], role.DeriveKey(job).Grants, "the job does not carry the claim of a later scope")
	role.Conditions = append(role.Conditions, Claim{Name: "unused", Value: "*"})
	require.Nil(t, role.DeriveKey(job), "nor that of a later condition")
}

// Bug 1418.
func TestJobOutlastsAnUpdateThatStillTrustsItsToken(t *testing.T) {
	role := &Role{Subjects: []string{"job"}, Conditions: newToken("groups=developers", "groups=releasers")}
	job, err := role.AdmitJob(newToken("sub=job", "groups[]=developers", "groups[]=releasers", ThumbprintClaim+"=signer"))
	require.NoError(t, err)
	role.Conditions, role.IssuerKeys = role.Conditions[1:], []IssuerKey{{Thumbprint: "signer"}}
	require.NotNil(t, role.DeriveKey(job))
	role.IssuerKeys[0].Thumbprint = "other"
	require.Nil(t, role.DeriveKey(job))

	role = &Role{Subjects: []string{"job"}, Conditions: newToken("groups=a*", "groups=b*")}
	_, err = role.AdmitJob(newToken("sub=job", "groups[]=a", "groups[]="+strings.Repeat("b", MaxJobBytes)))
	require.NoError(t, err, "a claim that the role does not need now counts toward no limit")
}

func TestScopeNeedsASlashAfterEachClaim(t *testing.T) {
	require.NoError(t, ValidateScope(Grant{Bucket: "*", Prefix: "$a/{b}/pr-${kubernetes.io.namespace}/${ref}/x"}))
	for _, prefix := range []string{"${ref}", "${ref}-x/", "${a}${b}/", "${ref/", "${}/", "${a b}/", "${#key}/", "${groups[]}/"} {
		require.Error(t, ValidateScope(Grant{Bucket: "cache", Prefix: prefix}), prefix)
	}
	require.Error(t, ValidateScope(Grant{Bucket: "${ref}"}))
}

func FuzzScopesOfDifferentClaimsShareNoKey(f *testing.F) {
	f.Add("pr/${a}/", "1", "12", "x", "x")
	f.Add("${a}/${b}/", "a/b", "a", "c", "b/c")
	f.Add("${a}/x-${b}/y", "${b}", "%2F", "a b", "a%20b")
	f.Fuzz(func(t *testing.T, template, firstA, secondA, firstB, secondB string) {
		role := &Role{Subjects: []string{"*"}, Grants: []Grant{{Prefix: template}}}
		var prefixes []string
		for _, values := range [][2]string{{firstA, firstB}, {secondA, secondB}} {
			job, err := role.AdmitJob(Claims{{SubjectClaim, values[1]}, {"a", values[0]}, {"b", values[1]}})
			if err != nil {
				return
			}
			require.Regexp(t, `^[!-~]+\n[ -~]*$`, job)
			prefixes = append(prefixes, role.DeriveKey(job).Grants[0].Prefix)
		}
		require.NoError(t, ValidateScope(role.Grants[0]))
		if strings.Contains(template, "${a}") && firstA != secondA || strings.Contains(template, "${b}") && firstB != secondB {
			require.False(t, strings.HasPrefix(prefixes[0], prefixes[1]) || strings.HasPrefix(prefixes[1], prefixes[0]), "%q", prefixes)
		}
	})
}

func FuzzPatternAgreesWithARegularExpression(f *testing.F) {
	for _, pattern := range []string{"", "*", "a*a", "*ab*ab", "a**b", "aba"} {
		f.Add(pattern, "aba")
		f.Add(pattern, "a")
	}
	f.Fuzz(func(t *testing.T, pattern, value string) {
		literals := strings.Split(pattern, "*")
		for index, literal := range literals {
			literals[index] = regexp.QuoteMeta(literal)
		}
		if expression, err := regexp.Compile("(?s)^" + strings.Join(literals, ".*") + "$"); err == nil && utf8.ValidString(value) {
			require.Equal(t, expression.MatchString(value), matchPattern(pattern, value))
		}
	})
}
