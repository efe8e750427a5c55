package certificate

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReloadRefusesAChainWithAnExpiredIssuer(t *testing.T) {
	key, path, now := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), filepath.Join(t.TempDir(), "chain.pem"), time.Now()
	writeChain := func(issuerExpiry time.Time) {
		issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "issuer"}, IsCA: true, BasicConstraintsValid: true, NotAfter: issuerExpiry}
		encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
		require.NoError(t, err)
		text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
		for _, template := range []*x509.Certificate{{NotAfter: now.Add(time.Hour)}, issuer} {
			encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), key)
			require.NoError(t, err)
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
		}
		require.NoError(t, os.WriteFile(path, text, 0o600))
	}
	writeChain(now.Add(time.Hour))
	pair, err := LoadKeyPair(path, path)
	require.NoError(t, err)
	require.NoError(t, pair.Reload())

	writeChain(now.Add(-time.Hour))
	require.ErrorContains(t, pair.Reload(), "certificate 2 of the chain is valid only from")
}
