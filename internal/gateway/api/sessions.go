package api

import (
	"crypto/sha256"
	"errors"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/session"
)

// ErrSessionRevoked refuses a sender that has proved that it has the credentials of a job.
var ErrSessionRevoked = errors.New("the role was deleted, or no longer trusts the job")

// ExpiredSessionError refuses a sender that has proved that it has the expired credentials of a job.
type ExpiredSessionError struct{ ExpiresAt time.Time }

func (e *ExpiredSessionError) Error() string {
	return "the job's credentials expired at " + e.ExpiresAt.UTC().Format(time.RFC3339)
}

// jobSession is a verified session, and its permissions under one version of its role. It is immutable.
type jobSession struct {
	*session.Session
	id, token, secret string
	// role is an element of a map. key and jobID are derived from it, and key is nil if it does not trust the job.
	role *clustermap.Role
	key  *clustermap.AccessKey
	// jobID is the object.Caller.JobID, which a refresh of the credentials keeps (P4).
	jobID string
}

// bindRole returns s under role, which may be nil.
func (s *jobSession) bindRole(role *clustermap.Role) *jobSession {
	bound := &jobSession{Session: s.Session, id: s.id, token: s.token, secret: s.secret, role: role}
	if role != nil && role.GetSecretID() == s.SecretID {
		digest := sha256.Sum256([]byte(role.Issuer + "\n" + s.Job.GetName()))
		bound.key, bound.jobID = role.DeriveKey(s.Job), string(digest[:16])
	}
	return bound
}

// The size of a sessionCache. An entry takes about 1 KiB, and a miss a few microseconds.
const sessionSetCount, sessionsPerSet = 8192, 4

// sessionSet holds the cached sessions whose IDs select it.
type sessionSet [sessionsPerSet]atomic.Pointer[jobSession]

// sessionCache is set-associative, so a lookup takes no lock and writes no shared memory.
type sessionCache [sessionSetCount]sessionSet

// findSession returns nil unless the session is cached.
func (c *sessionSet) findSession(id, token []byte) *jobSession {
	for index := range c {
		if cached := c[index].Load(); cached != nil && cached.id == string(id) && cached.token == string(token) {
			return cached
		}
	}
	return nil
}

// putSession replaces an earlier entry of the session, or else an unused one, or else the one that random selects.
func (c *sessionSet) putSession(added *jobSession, random uint64) {
	for index := range c {
		if cached := c[index].Load(); cached == nil || cached.id == added.id {
			c[index].Store(added)
			return
		}
	}
	c[random%sessionsPerSet].Store(added)
}

// authenticateSession is Authenticate for the credentials of a job. For a cached session it allocates nothing, and waits only if the map is not recent.
func (r *Request) authenticateSession(id, token []byte, now time.Time, isProved func(Secret) bool) error {
	s := r.service
	set := &s.getSessionCache()[xxh3.Hash(id)%sessionSetCount]
	current := set.findSession(id, token)
	if current == nil {
		verified, err := session.Verify(s.options.ClusterSecret, id, token)
		if err != nil {
			return err
		}
		current = &jobSession{Session: verified, id: string(id), token: string(token), secret: session.DeriveSecret(s.options.ClusterSecret, string(id))}
	}
	if r.claimedSession = current; !isProved(Secret{session: current}) {
		return ErrWrongSecret
	}
	role, version, err := s.store.FindRole(current.RoleName)
	for isFresh := role == nil; err == nil; isFresh = true {
		if role != current.role {
			current = current.bindRole(role)
			set.putSession(current, s.runtime.Random())
		}
		if isFresh || current.key != nil && version >= current.MapVersion {
			return r.acceptSession(current, version, now)
		}
		// The session may come from a gateway that has seen a later change of the role.
		role, version, err = s.store.ReloadRole(current.RoleName)
	}
	return err
}

// acceptSession takes the version of the map that has the role of current.
func (r *Request) acceptSession(current *jobSession, version clustermap.Version, now time.Time) error {
	if current.key == nil {
		return ErrSessionRevoked
	}
	expiresAt := current.GetExpiry(current.role.MaxSessionDuration)
	if !now.Before(expiresAt) {
		return &ExpiredSessionError{ExpiresAt: expiresAt}
	}
	r.decision, r.principal = decision{}, Principal{
		key: current.key, session: current, authorization: clustermap.Authorization{MapVersion: version, SecretID: current.SecretID, Job: current.Job},
		expiresAt: expiresAt.UnixMilli(),
	}
	return nil
}

// ReloadRole returns the role with that name, or nil, and the version of a map that has every change that was acknowledged before the call.
func (s *Service) ReloadRole(name string) (*clustermap.Role, clustermap.Version, error) {
	return s.store.ReloadRole(name)
}

// IssueCredentials returns the credentials of issued, whose Job must be a result of clustermap.Role.AdmitJob. The job becomes the claimed sender of r.
func (r *Request) IssueCredentials(issued *session.Session) session.Credentials {
	r.claimedSession = &jobSession{Session: issued}
	return session.Issue(r.service.options.ClusterSecret, issued)
}
