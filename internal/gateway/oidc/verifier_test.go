package oidc

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/oidc/oidctest"
)

var discardLogger = slog.New(slog.DiscardHandler)

func newRole(t testing.TB, issuer string, keySet []byte) *clustermap.Role {
	role := &clustermap.Role{Issuer: issuer, Audience: oidctest.Audience}
	if keySet != nil {
		var err error
		role.IssuerKeys, err = ParseIssuerKeys(keySet)
		require.NoError(t, err)
	}
	return role
}

func encodeKeySet(t *testing.T, key jose.JSONWebKey) []byte {
	text, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{key}})
	require.NoError(t, err)
	return text
}

func TestOnlyTokensOfTheIssuerForTheAudienceAreValid(t *testing.T) {
	t.Parallel()
	issuer, other, now := oidctest.Start(t), oidctest.Start(t), time.Now()
	valid, payload, encode := issuer.CreateToken(), issuer.EncodeClaims(), base64.RawURLEncoding.EncodeToString
	parts, imitation := strings.Split(valid, "."), other.GetKey()
	imitation.KeyID = issuer.GetKey().KeyID
	for _, role := range []*clustermap.Role{newRole(t, issuer.URL, nil), newRole(t, issuer.URL, issuer.EncodeKeySet())} {
		verifier := NewVerifier(discardLogger)
		for name, test := range map[string]struct {
			token    string
			expected error
		}{
			"valid":                  {valid, nil},
			"saved by an editor":     {"\ufeff" + valid + "\r\n", nil},
			"one of two audiences":   {issuer.CreateToken(oidctest.Claims{"aud": []string{"other", oidctest.Audience}}), nil},
			"clock slightly ahead":   {issuer.CreateToken(oidctest.Claims{"nbf": now.Unix() + 30}), nil},
			"expired":                {issuer.CreateToken(oidctest.Claims{"exp": now.Unix()}), ErrExpiredToken},
			"no expiry":              {issuer.CreateToken(oidctest.Claims{"exp": nil}), ErrInvalidToken},
			"not yet valid":          {issuer.CreateToken(oidctest.Claims{"nbf": now.Unix() + 300}), ErrInvalidToken},
			"other audience":         {issuer.CreateToken(oidctest.Claims{"aud": "other"}), ErrInvalidToken},
			"no audience":            {issuer.CreateToken(oidctest.Claims{"aud": nil}), ErrInvalidToken},
			"other issuer":           {other.CreateToken(), ErrInvalidToken},
			"other issuer, same key": {issuer.CreateToken(oidctest.Claims{"iss": other.URL}), ErrInvalidToken},
			"other key":              {other.CreateToken(oidctest.Claims{"iss": issuer.URL}), ErrInvalidToken},
			"other key, same ID":     {oidctest.SignPayload(t, jose.SigningKey{Algorithm: jose.RS256, Key: imitation}, payload), ErrInvalidToken},
			"other algorithm":        {oidctest.SignPayload(t, jose.SigningKey{Algorithm: jose.PS256, Key: issuer.GetKey()}, payload), ErrInvalidToken},
			"HMAC of the public key": {oidctest.SignPayload(t, jose.SigningKey{Algorithm: jose.HS256, Key: issuer.EncodeKeySet()}, payload), ErrInvalidToken},
			"unsigned":               {encode([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".", ErrInvalidToken},
			"changed payload":        {parts[0] + "." + encode(issuer.EncodeClaims(oidctest.Claims{"sub": "root"})) + "." + parts[2], ErrInvalidToken},
			"not a token":            {"text", ErrInvalidToken},
		} {
			_, err := verifier.Verify(test.token, role, now)
			require.ErrorIs(t, err, test.expected, name)
		}
	}
	require.Zero(t, other.RequestCount.Load(), "a token does not select whom a gateway contacts")
}

func TestEllipticKeysVerify(t *testing.T) {
	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	payload := fmt.Appendf(nil, `{"iss":"name","aud":"tenure","exp":%d}`, time.Now().Unix()+600)
	for algorithm, private := range map[jose.SignatureAlgorithm]any{jose.ES256: ecdsaKey, jose.EdDSA: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))} {
		role := newRole(t, "name", encodeKeySet(t, (&jose.JSONWebKey{Key: private}).Public()))
		claims, err := NewVerifier(discardLogger).Verify(oidctest.SignPayload(t, jose.SigningKey{Algorithm: algorithm, Key: private}, payload), role, time.Now())
		require.NoError(t, err)
		require.Contains(t, claims, clustermap.Claim{Name: clustermap.ThumbprintClaim, Value: role.IssuerKeys[0].Thumbprint})
	}
}

func TestKeySetNeedsAStrongPublicKey(t *testing.T) {
	issuer := oidctest.Start(t)
	weak, err := rsa.GenerateKey(rand.Reader, 1024)
	require.NoError(t, err)
	for text, cause := range map[string]string{
		string(encodeKeySet(t, issuer.GetKey())): "not a valid public key", string(encodeKeySet(t, jose.JSONWebKey{Key: make([]byte, 32)})): "not a valid public key",
		string(encodeKeySet(t, jose.JSONWebKey{Key: weak.Public()})): "1024 bits", "{}": "no key", "": "not a JSON Web Key Set",
	} {
		_, err := ParseIssuerKeys([]byte(text))
		require.ErrorContains(t, err, cause)
	}
	saved := "\ufeff" + strings.Replace(string(issuer.EncodeKeySet()), "[", "[\r\n{\"kty\":\"unknown\"},\r\n", 1) + "\r\n"
	require.Equal(t, newRole(t, "", issuer.EncodeKeySet()), newRole(t, "", []byte(saved)))
}

func TestClaimsAreFlattenedWithoutAmbiguity(t *testing.T) {
	claims, err := flattenClaims([]byte(`{"id": 12345678901234567891, "on": true, "none": null, "groups": ["a", 1, {}], "k.io": {"pod": {"uid": "u"}},
		"a.b": "chosen", "a": {"b": "issued"}, "#key": "forged", "groups[]": "forged"}`))
	require.NoError(t, err)
	require.Equal(t, "[{groups[] a} {groups[] 1} {id 12345678901234567891} {k.io.pod.uid u} {on true}]", fmt.Sprint(claims))
	_, err = flattenClaims([]byte(`{"sub": "a", "sub": "b"}`))
	require.Error(t, err)
}

func TestDiscoveryAcceptsOnlyAuthenticKeys(t *testing.T) {
	for _, address := range []string{"http://issuer.invalid", "http://127.0.0.1.invalid", "issuer.invalid", "ftp://127.0.0.1", "https://user@issuer.invalid"} {
		require.Error(t, ValidateURL(address), address)
	}
	issuer := oidctest.Start(t)
	_, err := discoverKeys(t.Context(), issuer.URL+"/")
	require.ErrorContains(t, err, "describes the issuer")
	redirector := httptest.NewServer(http.RedirectHandler(issuer.URL+"/.well-known/openid-configuration", http.StatusFound))
	defer redirector.Close()
	_, err = discoverKeys(t.Context(), redirector.URL)
	require.ErrorContains(t, err, "status 302")
}

func FuzzVerify(f *testing.F) {
	issuer := oidctest.Start(f)
	role, verifier := newRole(f, issuer.URL, issuer.EncodeKeySet()), NewVerifier(discardLogger)
	valid := issuer.CreateToken(oidctest.NewKubernetesClaims("ci", "uid"))
	expected, err := verifier.Verify(valid, role, time.Now())
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, token string) {
		if claims, err := verifier.Verify(token, role, time.Now()); err == nil {
			require.Equal(t, expected, claims)
		}
	})
}

func FuzzFlattenClaims(f *testing.F) {
	f.Add([]byte(`{"a.b": 1, "a": {"b": [true, "x"], "c": {"d": 1e9}}}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		claims, _ := flattenClaims(payload)
		isSeen := map[string]bool{}
		for _, claim := range claims {
			name, isElement := strings.CutSuffix(claim.Name, clustermap.ElementSuffix)
			require.NoError(t, clustermap.ValidateClaimName(name))
			require.True(t, isElement || !isSeen[name], name)
			isSeen[name] = true
		}
	})
}

func FuzzParseIssuerKeys(f *testing.F) {
	f.Add(oidctest.Start(f).EncodeKeySet())
	f.Add([]byte(`{"keys":[{"kty":"OKP","crv":"Ed25519","x":"O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik"}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		stored, _ := ParseIssuerKeys(text)
		for _, key := range stored {
			parsed, err := parseKey(key.JWK)
			require.NoError(t, err)
			require.Equal(t, key.Thumbprint, parsed.thumbprint)
		}
	})
}
