package sts

import (
	"encoding/xml"
	"errors"
	"log/slog"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/oidc"
	"tenure/internal/gateway/oidc/oidctest"
	"tenure/internal/platform/sched"
)

type roleStore struct {
	api.Store
	current *clustermap.Map
}

func (s roleStore) ReloadRole(name string) (*clustermap.Role, clustermap.Version, error) {
	return s.current.FindRole(name), 1, nil
}

type fixture struct {
	*Server
	issuer *oidctest.Issuer
}

func newFixture(t testing.TB) *fixture {
	issuer := oidctest.Start(t)
	keys, err := oidc.ParseIssuerKeys(issuer.EncodeKeySet())
	require.NoError(t, err)
	role := clustermap.Role{
		Name: "ci", Issuer: issuer.URL, IssuerKeys: keys, Audience: oidctest.Audience, Subjects: []string{"repo:example/*"}, MaxSessionDuration: 2 * time.Hour,
	}
	service := api.NewService(roleStore{current: &clustermap.Map{Roles: []clustermap.Role{role}}}, sched.NewSystem(), api.Options{ClusterSecret: []byte("secret")})
	return &fixture{NewServer(service, sched.NewSystem(), slog.New(slog.DiscardHandler)), issuer}
}

func (f *fixture) newForm() url.Values {
	token := f.issuer.CreateToken(oidctest.NewGitHubClaims("", "1"))
	return url.Values{"Action": {actionAssume}, "RoleArn": {GetRoleARN("ci")}, "RoleSessionName": {"build"}, "WebIdentityToken": {token}}
}

func (f *fixture) serveForm(query, body string, isConfidential bool) ([]byte, error) {
	return f.Serve(&Request{
		Sender: new(f.service.NewRequest()), Authenticate: func() error { return nil }, Query: query, Body: body, IsConfidential: isConfidential,
		ReceivedAt: time.Now(),
	})
}

func TestSessionLastsAsRequested(t *testing.T) {
	f := newFixture(t)
	for query, duration := range map[string]time.Duration{"": time.Hour, "DurationSeconds=900": 15 * time.Minute, "DurationSeconds=7200&Policy=": 2 * time.Hour} {
		startedAt := time.Now().Truncate(time.Second)
		document, err := f.serveForm(query, f.newForm().Encode(), true)
		require.NoError(t, err)
		require.Regexp(t, `<Expiration>[-\d]+T[\d:]+Z</Expiration>`, string(document))
		var result response
		require.NoError(t, xml.Unmarshal(document, &result))
		require.WithinRange(t, result.Assumed.ExpiresAt, startedAt.Add(duration), time.Now().Add(duration))
		require.Equal(t, "arn:aws:sts::000000000000:assumed-role/ci/build", result.Assumed.ARN)
	}
}

func TestRefusalsHaveTheCodesOfSTS(t *testing.T) {
	f := newFixture(t)
	for _, test := range [][3]string{
		{"Action", "AssumeRole", "InvalidAction"}, {"Action", actionIdentify, "MissingAuthenticationToken"},
		{"RoleArn", "ci", "ValidationError"}, {"RoleArn", GetRoleARN("absent"), "AccessDenied"}, {"RoleSessionName", "<a>", "ValidationError"},
		{"DurationSeconds", "899", "ValidationError"}, {"DurationSeconds", "7201", "ValidationError"}, {"DurationSeconds", "1h", "ValidationError"},
		{"Policy", "{}", "ValidationError"}, {"PolicyArns.member.1.arn", "arn", "ValidationError"},
		{"WebIdentityToken", "", "ValidationError"}, {"WebIdentityToken", "a.b.c", "InvalidIdentityToken"},
		{"WebIdentityToken", f.issuer.CreateToken(oidctest.Claims{"exp": 1}), "ExpiredTokenException"},
		{"WebIdentityToken", f.issuer.CreateToken(oidctest.Claims{"sub": "repo:example-fork/app"}), "AccessDenied"},
	} {
		form := f.newForm()
		form.Set(test[0], test[1])
		_, err := f.serveForm("", form.Encode(), true)
		require.ErrorContains(t, err, test[2]+": ", test[0])
	}
	_, err := f.serveForm("", f.newForm().Encode(), false)
	require.ErrorContains(t, err, "needs HTTPS")
}

func FuzzServe(f *testing.F) {
	server := newFixture(f)
	f.Add("Version=2011-06-15", server.newForm().Encode())
	f.Add("Action=%3C%00%ff", "")
	f.Fuzz(func(t *testing.T, query, body string) {
		document, err := server.serveForm(query, body, true)
		if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
			document, err = refusal.EncodeDocument("id"), nil
		} else if errors.Is(err, api.ErrAnonymous) {
			return
		}
		require.NoError(t, err)
		require.NoError(t, xml.Unmarshal(document, new(response)))
	})
}

func BenchmarkAssumeRole(b *testing.B) {
	f := newFixture(b)
	body := f.newForm().Encode()
	for b.Loop() {
		_, err := f.serveForm("", body, true)
		require.NoError(b, err)
	}
}
