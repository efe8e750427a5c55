package certificate

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 1417.
func TestReloadKeepsTheCertificateUnlessClientsCanUseTheNewOne(t *testing.T) {
	key, now := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), time.Now().Truncate(time.Second)
	encodeCertificate := func(notBefore, notAfter time.Duration) []byte {
		template := &x509.Certificate{NotBefore: now.Add(notBefore), NotAfter: now.Add(notAfter)}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		require.NoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	certificatePath, keyPath := filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyPath, keyPEM, 0o600))
	current, renewed, expired := encodeCertificate(-time.Hour, time.Hour), encodeCertificate(-time.Hour, 2*time.Hour), encodeCertificate(-2*time.Hour, -time.Hour)
	for name, test := range map[string]struct {
		current, next []byte
		cause         string
	}{
		"renewed":                {current, slices.Concat([]byte("Bag Attributes\r\n"), renewed, current, keyPEM, []byte("# end\n")), ""},
		"both invalid":           {expired, encodeCertificate(time.Hour, 2*time.Hour), ""},
		"expired":                {current, expired, "is valid only from"},
		"not yet valid":          {current, encodeCertificate(time.Hour, 2*time.Hour), "is valid only from"},
		"truncated intermediate": {current, slices.Concat(renewed, current[:len(current)/2]), "incomplete"},
		"truncated header":       {current, slices.Concat(renewed, current[:8]), "incomplete"},
		"corrupt intermediate":   {current, slices.Concat(renewed, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte("x")})), "certificate 2"},
	} {
		require.NoError(t, os.WriteFile(certificatePath, test.current, 0o600))
		pair, err := LoadKeyPair(certificatePath, keyPath)
		require.NoError(t, err, name)
		require.NoError(t, os.WriteFile(certificatePath, test.next, 0o600))
		if err := pair.Reload(); test.cause == "" {
			require.NoError(t, err, name)
			require.WithinDuration(t, now.Add(2*time.Hour), pair.GetExpiry(), 0, name)
		} else {
			require.ErrorContains(t, err, test.cause, name)
			require.WithinDuration(t, now.Add(time.Hour), pair.GetExpiry(), 0, name)
		}
	}
}
