// Package certificate generates and loads the certificates for mutual TLS between nodes.
package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"time"
)

// NodeName is the DNS name in every node certificate. A certificate proves
// membership of the cluster, and is independent of the node's address.
const NodeName = "tenure-node"

// Bundle holds PEM-encoded credentials.
type Bundle struct {
	Authority   []byte
	Certificate []byte
	Key         []byte
}

// Generate returns a new authority and a node certificate signed by it. The
// authority's key is discarded. The validity period is unbounded, so that a
// wrong clock cannot disconnect a node.
func Generate() (Bundle, error) {
	authorityKey, authorityErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	nodeKey, nodeErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(authorityErr, nodeErr); err != nil {
		return Bundle{}, fmt.Errorf("generate keys: %w", err)
	}
	notBefore, notAfter := time.Unix(0, 0), time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Tenure cluster authority"}, NotBefore: notBefore, NotAfter: notAfter,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	node := &x509.Certificate{
		Subject: pkix.Name{CommonName: NodeName}, DNSNames: []string{NodeName}, NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	authorityDER, authorityErr := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	nodeDER, nodeErr := x509.CreateCertificate(rand.Reader, node, authority, nodeKey.Public(), authorityKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(nodeKey)
	if err := errors.Join(authorityErr, nodeErr, keyErr); err != nil {
		return Bundle{}, fmt.Errorf("create certificates: %w", err)
	}
	return Bundle{
		Authority:   pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authorityDER}),
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: nodeDER}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}

// NewMutualConfig returns a configuration for both ends of a connection, in
// which each end requires a certificate for NodeName from an authority in authorityPEM.
func NewMutualConfig(authorityPEM, certificatePEM, keyPEM []byte) (*tls.Config, error) {
	keyPair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("load the node certificate and key: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, errors.New("the authority file holds no PEM certificate")
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{keyPair}, ServerName: NodeName,
		RootCAs: authorities, ClientCAs: authorities, ClientAuth: tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, nil
}
