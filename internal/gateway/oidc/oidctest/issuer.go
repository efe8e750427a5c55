// Package oidctest runs an OpenID Connect issuer on the loopback interface.
package oidctest

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"
)

// Audience is the claim aud of every token that does not set its own.
const Audience = "tenure"

// Claims is the payload of a token. A nil value removes a default claim.
type Claims map[string]any

// Issuer signs with RS256, as GitHub, GitLab and Kubernetes do.
type Issuer struct {
	*httptest.Server
	// RequestCount counts the requests that have arrived.
	RequestCount atomic.Int64
	// IsStalled makes each later request wait until its client gives up.
	IsStalled atomic.Bool
	// KeySet, if set, is published in place of the issuer's key.
	KeySet atomic.Pointer[string]

	t     testing.TB
	mutex sync.Mutex
	key   jose.JSONWebKey
}

// Start returns an Issuer that runs until the end of the test.
func Start(t testing.TB) *Issuer {
	issuer := &Issuer{t: t}
	issuer.RotateKey()
	issuer.Server = httptest.NewServer(http.HandlerFunc(issuer.serveDocument))
	t.Cleanup(func() {
		issuer.CloseClientConnections()
		issuer.Close()
	})
	return issuer
}

func (i *Issuer) serveDocument(response http.ResponseWriter, request *http.Request) {
	switch i.RequestCount.Add(1); {
	case i.IsStalled.Load():
		<-request.Context().Done()
	case request.URL.Path == "/.well-known/openid-configuration":
		_ = json.NewEncoder(response).Encode(map[string]string{"issuer": "http://" + request.Host, "jwks_uri": "http://" + request.Host + "/keys"})
	case request.URL.Path == "/keys" && i.KeySet.Load() != nil:
		_, _ = response.Write([]byte(*i.KeySet.Load()))
	case request.URL.Path == "/keys":
		_, _ = response.Write(i.EncodeKeySet())
	default:
		http.NotFound(response, request)
	}
}

// RotateKey replaces the only key by one with another key ID.
func (i *Issuer) RotateKey() {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(i.t, err)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.key = jose.JSONWebKey{Key: key, KeyID: rand.Text(), Algorithm: string(jose.RS256), Use: "sig"}
}

// GetKey returns the private key.
func (i *Issuer) GetKey() jose.JSONWebKey {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.key
}

// EncodeKeySet returns the document with the public key.
func (i *Issuer) EncodeKeySet() []byte {
	text, _ := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{new(i.GetKey()).Public()}}) // An RSA key always encodes.
	return text
}

// EncodeClaims returns the payload of a token that is valid for ten minutes, unless claims say otherwise. A later element overrides an earlier one.
func (i *Issuer) EncodeClaims(claims ...Claims) []byte {
	now := time.Now().Unix()
	merged := Claims{"iss": i.URL, "aud": Audience, "iat": now, "nbf": now, "exp": now + 600}
	for _, overrides := range claims {
		maps.Copy(merged, overrides)
	}
	maps.DeleteFunc(merged, func(_ string, value any) bool { return value == nil })
	payload, err := json.Marshal(merged)
	require.NoError(i.t, err)
	return payload
}

// CreateToken signs the result of EncodeClaims.
func (i *Issuer) CreateToken(claims ...Claims) string {
	return SignPayload(i.t, jose.SigningKey{Algorithm: jose.RS256, Key: i.GetKey()}, i.EncodeClaims(claims...))
}

// SignPayload returns a token in the compact serialization.
func SignPayload(t testing.TB, key jose.SigningKey, payload []byte) string {
	signer, err := jose.NewSigner(key, new(jose.SignerOptions).WithType("JWT"))
	require.NoError(t, err)
	signed, err := signer.Sign(payload)
	require.NoError(t, err)
	token, err := signed.CompactSerialize()
	require.NoError(t, err)
	return token
}

// NewGitHubClaims returns the claims of a GitHub Actions job on the branch main of example/app, or on a pull request if that number is not empty.
func NewGitHubClaims(pullRequest, runID string) Claims {
	claims := Claims{
		"sub": "repo:example/app:ref:refs/heads/main", "ref": "refs/heads/main", "ref_type": "branch", "event_name": "push", "repository": "example/app",
		"repository_id": "74", "repository_owner": "example", "repository_owner_id": "65", "run_id": runID, "run_number": "10", "run_attempt": "1",
		"workflow": "Build and test", "job_workflow_ref": "example/app/.github/workflows/build.yml@refs/heads/main", "head_ref": "",
		"runner_environment": "self-hosted", "check_run_id": runID + "01",
	}
	if pullRequest != "" {
		maps.Copy(claims, Claims{"sub": "repo:example/app:pull_request", "ref": "refs/pull/" + pullRequest + "/merge", "event_name": "pull_request"})
	}
	return claims
}

// NewGitLabClaims returns the claims of a GitLab job on a branch of example/app. Only main is protected.
func NewGitLabClaims(branch, jobID string) Claims {
	isProtected := "false"
	if branch == "main" {
		isProtected = "true"
	}
	return Claims{
		"sub": "project_path:example/app:ref_type:branch:ref:" + branch, "namespace_id": "72", "namespace_path": "example", "project_id": "20",
		"project_path": "example/app",
		"pipeline_id":  "574", "pipeline_source": "push", "job_id": jobID, "ref": branch, "ref_type": "branch", "ref_protected": isProtected, "runner_id": 1,
	}
}

// NewKubernetesClaims returns the claims of a projected token of the service account "runner".
func NewKubernetesClaims(namespace, podUID string) Claims {
	return Claims{"sub": "system:serviceaccount:" + namespace + ":runner", "aud": []string{"https://kubernetes.default.svc", Audience}, "kubernetes.io": Claims{
		"namespace": namespace, "pod": Claims{"name": "runner-0", "uid": podUID}, "serviceaccount": Claims{"name": "runner", "uid": "14ee3fa4"},
	}}
}
