package oidc

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"tenure/internal/cluster/clustermap"
)

const (
	minRSABits = 2048
	// thumbprintBytes is the part of a key's RFC 7638 thumbprint that each request of a job carries.
	thumbprintBytes = 12
)

// publicKey is a key that may sign identity tokens.
type publicKey struct {
	jose.JSONWebKey
	thumbprint string
}

// errNoUsableKey is the error for a set that is well-formed, and so withdraws every earlier key.
var errNoUsableKey = errors.New("it has no usable key")

// parseKey refuses a key that is private, symmetric, weak, or not for signatures.
func parseKey(text []byte) (key publicKey, err error) {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(text, &members); err != nil {
		return key, err
	}
	// No verification reads the members about certificates, which some issuers encode wrongly.
	maps.DeleteFunc(members, func(name string, _ json.RawMessage) bool { return strings.HasPrefix(name, "x5") })
	text, _ = json.Marshal(members) // Decoded JSON always encodes.
	if err := key.UnmarshalJSON(text); err != nil {
		return key, err
	}
	rsaKey, isRSA := key.Key.(*rsa.PublicKey)
	switch {
	case !key.IsPublic() || !key.Valid():
		return key, errors.New("it is not a valid public key")
	case key.Use != "" && key.Use != "sig":
		return key, fmt.Errorf("its use is %.20q, not \"sig\"", key.Use)
	case isRSA && rsaKey.N.BitLen() < minRSABits:
		return key, fmt.Errorf("it has %d bits, and the minimum is %d", rsaKey.N.BitLen(), minRSABits)
	}
	digest, err := key.Thumbprint(crypto.SHA256)
	if err == nil {
		key.thumbprint = base64.RawURLEncoding.EncodeToString(digest[:thumbprintBytes])
	}
	return key, err
}

// parseKeySet returns the usable keys of a JSON Web Key Set, or an error if it has none. RFC 7517 asks a reader to ignore the others.
func parseKeySet(text []byte) (keys []publicKey, err error) {
	var set struct {
		Keys json.RawMessage `json:"keys"`
	}
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &set); err != nil {
		return nil, fmt.Errorf("it is not a JSON Web Key Set in UTF-8: %w", err)
	}
	var elements []json.RawMessage
	if json.Unmarshal(set.Keys, &elements) != nil {
		return nil, errors.New(`it has no key, since it lacks an array "keys"`)
	}
	cause := fmt.Errorf(`%w: its array "keys" has no key`, errNoUsableKey)
	for index, encoded := range elements {
		if key, err := parseKey(encoded); err == nil {
			keys = append(keys, key)
		} else {
			cause = fmt.Errorf("%w; key %d: %w", errNoUsableKey, index+1, err)
		}
	}
	if len(keys) == 0 {
		return nil, cause
	}
	return keys, nil
}

// ParseIssuerKeys returns the public keys of a JSON Web Key Set, for clustermap.Role.IssuerKeys.
func ParseIssuerKeys(text []byte) (stored []clustermap.IssuerKey, err error) {
	keys, err := parseKeySet(text)
	for _, key := range keys {
		// A certificate chain is large, and no verification reads it.
		encoded, err := jose.JSONWebKey{Key: key.Key, KeyID: key.KeyID, Algorithm: key.Algorithm}.MarshalJSON()
		if err != nil {
			return nil, err
		}
		stored = append(stored, clustermap.IssuerKey{Thumbprint: key.thumbprint, JWK: encoded})
	}
	return stored, err
}
