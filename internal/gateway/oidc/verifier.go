// Package oidc verifies OpenID Connect identity tokens, with the keys of a role or those that its issuer publishes.
// It blocks on channels and on the network, so a task of an event loop must call it through a goroutine.
package oidc

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"

	"tenure/internal/cluster/clustermap"
)

// The errors that Verify wraps.
var (
	ErrInvalidToken      = errors.New("the identity token is invalid")
	ErrExpiredToken      = errors.New("the identity token has expired")
	ErrIssuerUnavailable = errors.New("the keys of the issuer cannot be read")
)

var errUnknownSigner = fmt.Errorf("%w: no key of the issuer has made its signature", ErrInvalidToken)

const (
	// maxClockSkew is how far the clock of an issuer may be ahead.
	maxClockSkew = time.Minute
	// maxVerificationCount bounds the cores that senders without credentials can take from the event loops.
	maxVerificationCount = 1
)

// signatureAlgorithms has no HMAC, whose key would be the public one, and not "none".
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// Verifier is safe for concurrent use.
type Verifier struct {
	logger *slog.Logger
	// caches maps the issuers of roles to their *keyCache.
	caches            sync.Map
	verificationSlots chan struct{}
}

// NewVerifier returns a Verifier that contacts an issuer only when it is given a role with that issuer.
func NewVerifier(logger *slog.Logger) *Verifier {
	return &Verifier{logger: logger, verificationSlots: make(chan struct{}, maxVerificationCount)}
}

// Verify returns the claims of token if the issuer of role has signed it for the audience of role, and it is valid at now.
func (v *Verifier) Verify(token string, role *clustermap.Role, now time.Time) (claims clustermap.Claims, err error) {
	var signed *jose.JSONWebSignature
	if v.runInSlot(func() { signed, err = parseToken(token, role, now) }); err != nil {
		return nil, err
	}
	keyID := signed.Signatures[0].Protected.KeyID
	keys, err := v.findKeys(role, keyID)
	if err != nil {
		return nil, err
	}
	v.runInSlot(func() { claims, err = verifySignature(signed, keys) })
	// An issuer may replace a key without a new key ID. If it does not answer, the token stays invalid.
	if errors.Is(err, errUnknownSigner) && len(keys) > 0 && len(role.IssuerKeys) == 0 {
		if newKeys, _ := v.getCache(role.Issuer).findKeys(keyID, keys...); len(newKeys) > 0 {
			v.runInSlot(func() { claims, err = verifySignature(signed, newKeys) })
		}
	}
	return claims, err
}

func (v *Verifier) getCache(issuer string) *keyCache {
	cache, _ := v.caches.LoadOrStore(issuer, &keyCache{issuer: issuer, discover: discoverKeys, logger: v.logger})
	return cache.(*keyCache)
}

func (v *Verifier) runInSlot(compute func()) {
	v.verificationSlots <- struct{}{}
	defer func() { <-v.verificationSlots }()
	compute()
}

// parseToken checks everything but the signature, so that a token which would be refused anyway causes no call to the issuer.
func parseToken(token string, role *clustermap.Role, now time.Time) (*jose.JSONWebSignature, error) {
	signed, err := jose.ParseSignedCompact(strings.TrimSpace(strings.TrimPrefix(token, "\ufeff")), signatureAlgorithms)
	if err != nil {
		return nil, fmt.Errorf("%w: it is not a JWT with a public-key signature: %.200s", ErrInvalidToken, err.Error())
	}
	var claims jwt.Claims
	switch err := json.Unmarshal(signed.UnsafePayloadWithoutVerification(), &claims); {
	case err != nil:
		return nil, fmt.Errorf("%w: its claims cannot be decoded: %.200s", ErrInvalidToken, err.Error())
	case claims.Issuer != role.Issuer:
		return nil, fmt.Errorf("%w: its issuer %.200q is not that of the role", ErrInvalidToken, claims.Issuer)
	case !claims.Audience.Contains(role.Audience):
		return nil, fmt.Errorf("%w: its audience %.200q is not that of the role", ErrInvalidToken, strings.Join(claims.Audience, ", "))
	case claims.Expiry == nil:
		return nil, fmt.Errorf("%w: it has no claim \"exp\"", ErrInvalidToken)
	case !now.Before(claims.Expiry.Time()):
		return nil, fmt.Errorf("%w: it was valid until %s, and the server time is %s", ErrExpiredToken, formatTime(claims.Expiry.Time()), formatTime(now))
	case claims.NotBefore.Time().After(now.Add(maxClockSkew)):
		return nil, fmt.Errorf("%w: it is valid from %s, and the server time is %s", ErrInvalidToken, formatTime(claims.NotBefore.Time()), formatTime(now))
	}
	return signed, nil
}

func formatTime(moment time.Time) string { return moment.UTC().Format(time.RFC3339) }

func (v *Verifier) findKeys(role *clustermap.Role, keyID string) (keys []publicKey, err error) {
	if len(role.IssuerKeys) == 0 {
		return v.getCache(role.Issuer).findKeys(keyID)
	}
	v.runInSlot(func() {
		for _, stored := range role.IssuerKeys {
			if key, err := parseKey(stored.JWK); err == nil {
				keys = append(keys, key)
			}
		}
	})
	return selectKeys(keys, keyID), nil
}

func verifySignature(signed *jose.JSONWebSignature, keys []publicKey) (clustermap.Claims, error) {
	header := signed.Signatures[0].Protected
	for _, key := range keys {
		if key.Algorithm != "" && key.Algorithm != header.Algorithm {
			continue
		}
		payload, err := signed.Verify(key.Key)
		if err != nil {
			continue
		}
		claims, err := flattenClaims(payload)
		if err != nil {
			return nil, fmt.Errorf("%w: %.200s", ErrInvalidToken, err.Error())
		}
		return append(claims, clustermap.Claim{Name: clustermap.ThumbprintClaim, Value: key.thumbprint}), nil
	}
	return nil, fmt.Errorf("%w, whose key ID is %.100q", errUnknownSigner, header.KeyID)
}
