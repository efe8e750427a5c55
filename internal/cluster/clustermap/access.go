package clustermap

import (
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

// IsPublic reports whether the object with the given key can be read without credentials.
func (b *Bucket) IsPublic(key string) bool {
	return slices.ContainsFunc(b.PublicPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (k WriteRuleKind) String() string {
	switch k {
	case RuleCreateOnly:
		return "create-only"
	case RuleConditionalOnly:
		return "conditional-only"
	}
	return "unknown"
}
