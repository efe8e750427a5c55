package certificate

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// KeyPair is a server certificate that can be read again from its files. It is safe for concurrent use.
type KeyPair struct {
	certificateFile, keyFile string
	current                  atomic.Pointer[tls.Certificate]
}

// LoadKeyPair reads a PEM certificate chain and its key.
func LoadKeyPair(certificateFile, keyFile string) (*KeyPair, error) {
	pair := &KeyPair{certificateFile: certificateFile, keyFile: keyFile}
	if err := pair.Reload(); err != nil {
		return nil, err
	}
	return pair, nil
}

// Reload reads the files again. After an error the previous certificate stays in use.
func (p *KeyPair) Reload() error {
	chainPEM, chainErr := os.ReadFile(p.certificateFile)
	keyPEM, keyErr := os.ReadFile(p.keyFile)
	if err := cmp.Or(chainErr, keyErr); err != nil {
		return err
	}
	loaded, err := tls.X509KeyPair(chainPEM, keyPEM)
	if previous := p.current.Load(); err == nil && previous != nil {
		err = checkReplacement(chainPEM, &loaded, previous, time.Now())
	}
	if err == nil {
		p.current.Store(&loaded)
	}
	return err
}

// checkReplacement finds the defects that package tls ignores, and clients do not. A start has no better certificate, so it omits this check.
func checkReplacement(chainPEM []byte, next, previous *tls.Certificate, now time.Time) error {
	block, rest := pem.Decode(chainPEM)
	for block != nil {
		block, rest = pem.Decode(rest)
	}
	if bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-")) || len(next.Certificate) < bytes.Count(chainPEM, []byte("-----BEGIN CERTIFICATE-----")) {
		return errors.New("the chain has an incomplete PEM block")
	}
	if checkChain(previous, now) != nil {
		return nil
	}
	return checkChain(next, now)
}

// checkChain checks the dates of only the leaf and its issuer, since clients ignore an expired cross-signature after those.
func checkChain(chain *tls.Certificate, now time.Time) error {
	for index, encoded := range chain.Certificate {
		parsed, err := x509.ParseCertificate(encoded)
		if err != nil {
			return fmt.Errorf("certificate %d of the chain: %w", index+1, err)
		}
		if (index == 0 || index == 1 && bytes.Equal(parsed.RawSubject, chain.Leaf.RawIssuer)) && (now.Before(parsed.NotBefore) || now.After(parsed.NotAfter)) {
			return fmt.Errorf("certificate %d of the chain is valid only from %s to %s",
				index+1, parsed.NotBefore.Format(time.RFC3339), parsed.NotAfter.Format(time.RFC3339))
		}
	}
	return nil
}

// GetCertificate implements tls.Config.GetCertificate.
func (p *KeyPair) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return p.current.Load(), nil
}

// GetExpiry returns the end of the leaf certificate's validity period.
func (p *KeyPair) GetExpiry() time.Time { return p.current.Load().Leaf.NotAfter }
