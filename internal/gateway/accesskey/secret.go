// Package accesskey creates and resolves the secrets of access keys. The map holds only
// a clustermap.Secret for each, which is useless without the cluster secret.
package accesskey

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"regexp"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/sigv4"
)

const encryptionKeyBytes = 32

var (
	// An ID must not hold the separators of a SigV4 credential (slash, comma, space) or of Basic authentication (colon).
	idPattern     = regexp.MustCompile(`^[A-Za-z0-9._@+=-]{1,128}$`)
	secretPattern = regexp.MustCompile(`^[!-~]{8,128}$`)
)

// ValidateID returns an error if clients could not send id.
func ValidateID(id string) error {
	if !idPattern.MatchString(id) {
		return fmt.Errorf("access key ID %q is invalid; use 1 to 128 ASCII letters, digits or characters of ._@+=-", id)
	}
	return nil
}

// GenerateSecret returns a new random secret.
func GenerateSecret() clustermap.Secret { return clustermap.Secret{Salt: []byte(rand.Text())} }

// ImportSecret returns the stored form of plaintext, as the secret of the access key id.
func ImportSecret(clusterSecret []byte, id, plaintext string) (clustermap.Secret, error) {
	if !secretPattern.MatchString(plaintext) {
		return clustermap.Secret{}, fmt.Errorf("the secret of %d bytes is invalid; use 8 to 128 printable ASCII characters without spaces", len(plaintext))
	}
	secret := GenerateSecret()
	aead, err := newCipher(clusterSecret, secret.Salt)
	if err != nil {
		return clustermap.Secret{}, err
	}
	secret.Ciphertext = aead.Seal(nil, nil, []byte(plaintext), []byte(id))
	return secret, nil
}

// ResolveSecret returns the text with which clients of the access key id sign.
func ResolveSecret(clusterSecret []byte, id string, secret clustermap.Secret) (string, error) {
	if len(secret.Ciphertext) == 0 {
		return sigv4.DeriveSecret(clusterSecret, id, secret.Salt), nil
	}
	aead, err := newCipher(clusterSecret, secret.Salt)
	if err != nil {
		return "", err
	}
	plaintext, err := aead.Open(nil, nil, secret.Ciphertext, []byte(id))
	if err != nil {
		return "", fmt.Errorf("decrypt the secret of access key %q, which may have been imported under another cluster.secret: %w", id, err)
	}
	return string(plaintext), nil
}

func newCipher(clusterSecret, salt []byte) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, clusterSecret, salt, "tenure imported secret v1", encryptionKeyBytes)
	if err != nil {
		return nil, fmt.Errorf("derive the encryption key: %w", err)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, fmt.Errorf("create the cipher: %w", err)
	}
	return cipher.NewGCMWithRandomNonce(block)
}
