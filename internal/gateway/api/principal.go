package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/accesskey"
	"tenure/internal/gateway/session"
)

// Errors of authentication.
var (
	ErrUnknownKey  = errors.New("the access key ID does not exist")
	ErrWrongSecret = errors.New("the request does not prove that its sender has the access key's secret")
)

// ExpiredKeyError refuses a sender that has proved that it has the secret of an expired access key.
type ExpiredKeyError struct{ ExpiresAt time.Time }

func (e *ExpiredKeyError) Error() string {
	return "the access key expired at " + e.ExpiresAt.UTC().Format(time.RFC3339)
}

// Principal is the verified sender of a request. Only authentication creates one. Its zero value is anonymous.
type Principal struct {
	// key has the identity and the grants.
	key *clustermap.AccessKey
	// session is set for a job.
	session *jobSession
	// authorization lets the process that decides a request detect a later revocation (R30).
	authorization clustermap.Authorization
	// expiresAt is the end of the sender's credentials in Unix milliseconds, or 0, as of the authentication.
	expiresAt int64
}

// IsAnonymous reports whether the sender has presented no valid credentials.
func (p Principal) IsAnonymous() bool { return p.key == nil }

// GetID returns the identity that scopes the sender's request IDs (P4), selects its share of the capacity, and
// is recorded as the writer. It must outlast a change of the sender's secret. It is empty for an anonymous sender.
func (p Principal) GetID() string {
	if p.key == nil {
		return ""
	}
	return p.key.ID
}

// GetSession returns the session of a job, whose GetID names its role, or else nil. The caller must not change it.
func (p Principal) GetSession() *session.Session {
	if p.session == nil {
		return nil
	}
	return p.session.Session
}

// HasGrant reports whether the sender has the required permission on key in bucket by itself, without a public prefix.
func (p Principal) HasGrant(required clustermap.Permission, bucket, key string) bool {
	return p.key != nil && p.key.Permits(required, bucket, key)
}

// Secret is one secret of the access key that a request names. A key has two during a rotation.
type Secret struct {
	service *Service
	key     *clustermap.AccessKey
	stored  clustermap.Secret
	// session replaces the other fields for a job, whose access key ID has one secret.
	session *jobSession
}

// GetSalt returns bytes that differ between the secrets of one access key ID, so that they can key a cache.
func (s Secret) GetSalt() []byte { return s.stored.Salt }

// Resolve returns the text that the sender has. It fails for a secret that was imported under another cluster secret.
func (s Secret) Resolve() (string, error) {
	if s.session != nil {
		return s.session.secret, nil
	}
	if s.key == &s.service.rootKey {
		return s.service.options.RootSecretKey, nil
	}
	return accesskey.ResolveSecret(s.service.options.ClusterSecret, s.key.ID, s.stored)
}

// Authenticate makes the access key id the principal of r, if isProved accepts one of the secrets that are valid at now.
// Otherwise it returns ErrUnknownKey, ErrWrongSecret, an ExpiredKeyError, or a retryable error. Call it at most once.
// With the id and the sessionToken of a job, it may also return session.ErrInvalidToken, ErrSessionRevoked or an ExpiredSessionError.
func (r *Request) Authenticate(id, sessionToken []byte, now time.Time, isProved func(Secret) bool) (err error) {
	if len(sessionToken) > 0 && session.IsSessionID(id) {
		return r.authenticateSession(id, sessionToken, now, isProved)
	}
	s := r.service
	key, version := &s.rootKey, clustermap.Version(0)
	if len(id) == 0 || string(id) != key.ID || s.options.RootSecretKey == "" {
		key, version, err = s.store.FindAccessKey(id)
	}
	for isFresh := key == &s.rootKey; err == nil; isFresh = true {
		if key == nil || key != &s.rootKey && len(s.options.ClusterSecret) == 0 {
			return ErrUnknownKey
		}
		r.claimedKeyID = key.ID
		if secret := (Secret{service: s, key: key, stored: key.GetSecret()}); isProved(secret) {
			return r.acceptSecret(secret, key.ExpiresAt, version, now)
		}
		if previous := key.FindPreviousSecret(now.UnixMilli()); previous != nil && isProved(Secret{service: s, key: key, stored: *previous}) {
			return r.acceptSecret(Secret{service: s, key: key, stored: *previous}, key.GetPreviousSecretExpiry(), version, now)
		}
		if isFresh {
			return ErrWrongSecret
		}
		// The sender may have the secret of a rotation that this gateway has not yet seen.
		key, version, err = s.store.ReloadAccessKey(key.ID)
	}
	return err
}

// AuthenticatePassword is Authenticate for a sender that transmits its secret. The password of a job is session.Credentials.GetPassword.
func (r *Request) AuthenticatePassword(id, password []byte, now time.Time) error {
	var sessionToken []byte
	if session.IsSessionID(id) {
		password, sessionToken = session.SplitPassword(password)
	}
	return r.Authenticate(id, sessionToken, now, func(secret Secret) bool {
		text, err := secret.Resolve()
		// Digests have equal lengths, so the comparison's duration reveals nothing.
		actual, expected := sha256.Sum256(password), sha256.Sum256([]byte(text))
		return err == nil && subtle.ConstantTimeCompare(actual[:], expected[:]) == 1
	})
}

// acceptSecret takes the end of secret, and the version of the map that has it, which is 0 for the root key.
func (r *Request) acceptSecret(secret Secret, expiresAt int64, version clustermap.Version, now time.Time) error {
	key := secret.key
	if key.IsExpired(now.UnixMilli()) {
		return &ExpiredKeyError{ExpiresAt: time.UnixMilli(key.ExpiresAt)}
	}
	if r.principal, r.decision = (Principal{key: key, expiresAt: expiresAt}), (decision{}); version != 0 {
		r.principal.authorization = clustermap.Authorization{MapVersion: version, SecretID: secret.stored.GetID(key.ID)}
	}
	return nil
}
