package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/session"
	"tenure/internal/platform/sched"
)

var issuedAt = time.Unix(1_800_000_000, 0)

// roleStore has one role in the gateway's map, and one in the latest map.
type roleStore struct {
	api.Store
	role, latestRole *clustermap.Role
	version          clustermap.Version
	reloadCount      int
}

func (s *roleStore) FindRole(string) (*clustermap.Role, clustermap.Version, error) {
	return s.role, s.version, nil
}

func (s *roleStore) ReloadRole(name string) (*clustermap.Role, clustermap.Version, error) {
	s.role, s.version, s.reloadCount = s.latestRole, s.version+1, s.reloadCount+1
	return s.FindRole(name)
}

func (*roleStore) IsExpired(string, clustermap.Authorization, int64) bool { return false }

func newRoleService() (*api.Service, *roleStore) {
	role := &clustermap.Role{
		Name: "ci", Nonce: 1, Subjects: []string{"*"}, MaxSessionDuration: time.Hour,
		Grants: []clustermap.Grant{{Bucket: "bucket", Prefix: "${sub}/", Writable: true}},
	}
	store, options := &roleStore{role: role, latestRole: role, version: 7}, api.GetDefaultOptions()
	options.ClusterSecret = clusterSecret
	return api.NewService(store, sched.NewSystem(), options), store
}

func issueCredentials(t testing.TB, secret []byte, role *clustermap.Role, version clustermap.Version, subject string) session.Credentials {
	job, err := role.AdmitJob(clustermap.Claims{{Name: clustermap.SubjectClaim, Value: subject}})
	require.NoError(t, err)
	return session.Issue(secret, &session.Session{
		RoleName: role.Name, SecretID: role.GetSecretID(), MapVersion: version, IssuedAt: issuedAt.Unix(), DurationSeconds: 3600, Job: job,
	})
}

func authenticateJob(service *api.Service, credentials session.Credentials, now time.Time) (*api.Request, error) {
	request := service.NewRequest()
	return &request, request.AuthenticatePassword([]byte(credentials.AccessKeyID), []byte(credentials.GetPassword()), now)
}

func TestSessionNeedsItsTokenAndItsSecret(t *testing.T) {
	service, store := newRoleService()
	own, other := issueCredentials(t, clusterSecret, store.role, 7, "team"), issueCredentials(t, clusterSecret, store.role, 7, "other")
	for range 2 { // The sessions are cached the second time.
		for credentials, expected := range map[session.Credentials]error{
			{AccessKeyID: own.AccessKeyID, SecretAccessKey: own.SecretAccessKey, SessionToken: other.SessionToken}:   session.ErrInvalidToken,
			{AccessKeyID: other.AccessKeyID, SecretAccessKey: own.SecretAccessKey, SessionToken: other.SessionToken}: api.ErrWrongSecret,
			issueCredentials(t, []byte("another cluster"), store.role, 7, "team"):                                    session.ErrInvalidToken,
		} {
			request, err := authenticateJob(service, credentials, issuedAt)
			require.ErrorIs(t, err, expected)
			require.True(t, request.GetPrincipal().IsAnonymous())
		}
		require.NoError(t, getError(authenticateJob(service, other, issuedAt)))
		request, err := authenticateJob(service, own, issuedAt)
		require.NoError(t, err)
		require.NoError(t, request.Authorize(clustermap.PermitWrite, granted))
		require.Error(t, request.Authorize(clustermap.PermitAdministrator, granted))
	}
	require.Zero(t, store.reloadCount, "forged credentials cause no read of the map")
}

func TestSessionEndsWithItsOwnOrItsRolesDuration(t *testing.T) {
	service, store := newRoleService()
	credentials := issueCredentials(t, clusterSecret, store.role, 7, "team")
	require.NoError(t, getError(authenticateJob(service, credentials, credentials.ExpiresAt.Add(-time.Millisecond))))
	require.Equal(t, &api.ExpiredSessionError{ExpiresAt: credentials.ExpiresAt}, getError(authenticateJob(service, credentials, credentials.ExpiresAt)))
	store.role = new(*store.role)
	store.role.MaxSessionDuration = time.Minute
	require.ErrorAs(t, getError(authenticateJob(service, credentials, issuedAt.Add(time.Minute))), new(*api.ExpiredSessionError))
}

func TestSessionFromANewerMapHasTheGrantsOfThatMap(t *testing.T) {
	service, store := newRoleService()
	store.latestRole = new(*store.role)
	store.latestRole.Grants = []clustermap.Grant{{Bucket: forbidden.Bucket}}
	request, err := authenticateJob(service, issueCredentials(t, clusterSecret, store.latestRole, 8, "team"), issuedAt)
	require.NoError(t, err)
	require.NoError(t, request.Authorize(clustermap.PermitRead, forbidden))
}

func TestMoreSessionsThanTheCacheHoldsKeepTheirOwnScopes(t *testing.T) {
	service, store := newRoleService()
	for index := range 50_000 {
		subject := fmt.Sprint(index % 40_000)
		request, err := authenticateJob(service, issueCredentials(t, clusterSecret, store.role, 7, subject), issuedAt)
		require.NoError(t, err)
		require.True(t, request.GetPrincipal().HasGrant(clustermap.PermitWrite, "bucket", subject+"/key"))
	}
}

func TestCachedSessionAllocatesNothing(t *testing.T) {
	service, store := newRoleService()
	credentials := issueCredentials(t, clusterSecret, store.role, 7, "team")
	id, token := []byte(credentials.AccessKeyID), []byte(credentials.SessionToken)
	var request api.Request
	var failures [2]error
	require.Zero(t, testing.AllocsPerRun(100, func() {
		request = service.NewRequest()
		failures[0] = request.Authenticate(id, token, issuedAt, func(api.Secret) bool { return true })
		failures[1] = request.Authorize(clustermap.PermitWrite, granted)
		request.GetClaimedSender()
	}))
	require.Zero(t, failures)
	require.Zero(t, store.reloadCount)
}

func BenchmarkSessions(b *testing.B) {
	for _, sessionCount := range []int{1, 2000, 200_000} {
		b.Run(fmt.Sprint("sessions=", sessionCount), func(b *testing.B) {
			service, store := newRoleService()
			var ids, tokens [][]byte
			for index := range sessionCount {
				credentials := issueCredentials(b, clusterSecret, store.role, 7, fmt.Sprint("repo:example/app:ref:refs/heads/branch-", index))
				ids, tokens = append(ids, []byte(credentials.AccessKeyID)), append(tokens, []byte(credentials.SessionToken))
			}
			var request api.Request
			var err error
			for index := 0; b.Loop() && err == nil; index = (index + 1) % sessionCount {
				request = service.NewRequest()
				err = request.Authenticate(ids[index], tokens[index], issuedAt, func(api.Secret) bool { return true })
			}
			require.NoError(b, err)
		})
	}
}
