package certificate

import (
	"crypto/tls"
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
	loaded, err := tls.LoadX509KeyPair(p.certificateFile, p.keyFile)
	if err == nil {
		p.current.Store(&loaded)
	}
	return err
}

// GetCertificate implements tls.Config.GetCertificate.
func (p *KeyPair) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return p.current.Load(), nil
}

// GetExpiry returns the end of the leaf certificate's validity period.
func (p *KeyPair) GetExpiry() time.Time { return p.current.Load().Leaf.NotAfter }
