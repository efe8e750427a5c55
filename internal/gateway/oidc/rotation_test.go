package oidc

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/oidc/oidctest"
)

// Bug 1353. The token with the unknown key ID stands for the refresh after five minutes.
func TestKeySetWithoutAUsableKeyWithdrawsAll(t *testing.T) {
	t.Parallel()
	for keySet, expected := range map[string]error{
		`{"keys":[]}`: ErrInvalidToken, `{"keys":null}`: ErrInvalidToken, `{"keys":[{"kty":"unknown"}]}`: ErrInvalidToken, `{"error":"busy"}`: nil, `<html>`: nil,
	} {
		t.Run(keySet, func(t *testing.T) {
			t.Parallel()
			issuer, verifier := oidctest.Start(t), NewVerifier(discardLogger)
			role, token := newRole(t, issuer.URL, nil), issuer.CreateToken()
			_, err := verifier.Verify(token, role, time.Now())
			require.NoError(t, err)
			issuer.RotateKey()
			issuer.KeySet.Store(&keySet)
			_, err = verifier.Verify(issuer.CreateToken(), role, time.Now())
			require.Error(t, err)
			_, err = verifier.Verify(token, role, time.Now())
			require.ErrorIs(t, err, expected)
		})
	}
}

// Bug 1353.
func TestEarlierFailureDoesNotKeepAWithdrawnKey(t *testing.T) {
	runCacheFixture(t, func(f *cacheFixture) {
		f.publishKey("")
		f.requireLookup("unknown", 0, ErrIssuerUnavailable, 2*fetchTimeout)
		f.publishKey("second")
		time.Sleep(keyRefreshAge)
		f.requireLookup("first", 0, nil, time.Millisecond)
	})
}

// Bug 1368.
func TestRotationNeedsNoNewKeyID(t *testing.T) {
	t.Parallel()
	for _, keyIDs := range [][2]string{{"a", "a"}, {"", ""}, {"", "b"}} {
		t.Run(strings.Join(keyIDs[:], " to "), func(t *testing.T) {
			t.Parallel()
			issuer, verifier := oidctest.Start(t), NewVerifier(discardLogger)
			for _, keyID := range keyIDs {
				issuer.RotateKey()
				key := issuer.GetKey()
				key.KeyID = keyID
				issuer.KeySet.Store(new(string(encodeKeySet(t, key.Public()))))
				token := oidctest.SignPayload(t, jose.SigningKey{Algorithm: jose.RS256, Key: key}, issuer.EncodeClaims())
				_, err := verifier.Verify(token, newRole(t, issuer.URL, nil), time.Now())
				require.NoError(t, err)
			}
		})
	}
}

// Bug 1368.
func TestMembersThatNoVerificationReadsAreIgnored(t *testing.T) {
	keySet := oidctest.Start(t).EncodeKeySet()
	expected, err := ParseIssuerKeys(keySet)
	require.NoError(t, err)
	for name, value := range map[string]any{"x5t": "padded+/==", "x5t#S256": "00:11", "x5c": []string{"-----BEGIN CERTIFICATE-----"}, "x5u": 1} {
		var set struct {
			Keys []map[string]any `json:"keys"`
		}
		require.NoError(t, json.Unmarshal(keySet, &set))
		set.Keys[0][name] = value
		text, err := json.Marshal(set)
		require.NoError(t, err)
		actual, err := ParseIssuerKeys(text)
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}
