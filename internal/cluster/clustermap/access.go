package clustermap

import (
	"cmp"
	"slices"
	"strings"
)

// MaxRuleCount limits the rules of each kind in one bucket, and the grants of one access key.
const MaxRuleCount = 100

// IsExpired reports whether the key has expired at nowMilliseconds, a Unix time.
func (k *AccessKey) IsExpired(nowMilliseconds int64) bool {
	return k.ExpiresAt != 0 && nowMilliseconds >= k.ExpiresAt
}

// GetSecret returns the key's current secret.
func (k *AccessKey) GetSecret() Secret { return Secret{Salt: k.Salt, Ciphertext: k.Ciphertext} }

// FindPreviousSecret returns the secret that a rotation replaced, or nil if its overlap has ended at nowMilliseconds.
func (k *AccessKey) FindPreviousSecret(nowMilliseconds int64) *Secret {
	if nowMilliseconds >= k.PreviousExpiresAt {
		return nil
	}
	return k.Previous
}

// GetPreviousSecretExpiry returns the Unix milliseconds at which the overlap of k.Previous ends, or the key expires if that is earlier.
func (k *AccessKey) GetPreviousSecretExpiry() int64 {
	return min(cmp.Or(k.ExpiresAt, k.PreviousExpiresAt), k.PreviousExpiresAt)
}

// IsPublic reports whether the object with the given key can be read without credentials.
func (b *Bucket) IsPublic(key string) bool {
	return slices.ContainsFunc(b.PublicPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// The last but one segment of the keys of Bazel's blobs, and of its action results.
const (
	BazelBlobDirectory   = "cas"
	BazelActionDirectory = "ac"
)

// GetParentSegment returns the last but one segment of key, or "" if it has only one.
func GetParentSegment(key string) string {
	parent := key[:max(strings.LastIndexByte(key, '/'), 0)]
	return parent[strings.LastIndexByte(parent, '/')+1:]
}

// FindKind returns the kind with which r restricts writes of key, or 0 if it does not. It is never RuleBazelCache.
func (r WriteRule) FindKind(key string) WriteRuleKind {
	switch {
	case !strings.HasPrefix(key, r.Prefix):
		return 0
	case r.Kind != RuleBazelCache:
		return r.Kind
	case GetParentSegment(key) == BazelBlobDirectory:
		return RuleContentAddressed
	}
	return 0
}

// IsContentAddressed reports whether some rule restricts key as RuleContentAddressed.
func (b *Bucket) IsContentAddressed(key string) bool {
	return slices.ContainsFunc(b.WriteRules, func(rule WriteRule) bool { return rule.FindKind(key) == RuleContentAddressed })
}

// IsBazelCache reports whether a rule of the kind RuleBazelCache covers key.
func (b *Bucket) IsBazelCache(key string) bool {
	return slices.ContainsFunc(b.WriteRules, func(rule WriteRule) bool { return rule.Kind == RuleBazelCache && strings.HasPrefix(key, rule.Prefix) })
}

var writeRuleNames = [...]string{
	RuleCreateOnly: "create-only", RuleConditionalOnly: "conditional-only", RulePatchOrConditional: "patch-or-conditional",
	RuleContentAddressed: "content-addressed", RuleBazelCache: "bazel-cache",
}

// ParseWriteRuleKind is the inverse of String. Its result is not valid for an unknown name.
func ParseWriteRuleKind(name string) WriteRuleKind {
	return WriteRuleKind(max(slices.Index(writeRuleNames[:], name), 0))
}

// ForbidsOverwrites reports whether k includes RuleCreateOnly for some keys.
func (k WriteRuleKind) ForbidsOverwrites() bool {
	return k == RuleCreateOnly || k == RuleContentAddressed || k == RuleBazelCache
}

// IsValid reports whether k is one of the kinds.
func (k WriteRuleKind) IsValid() bool { return k > 0 && int(k) < len(writeRuleNames) }

func (k WriteRuleKind) String() string {
	if !k.IsValid() {
		return "unknown"
	}
	return writeRuleNames[k]
}
