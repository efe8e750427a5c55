package s3_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/certificate"
	"tenure/internal/node/config"
)

func TestHangupReloadsTheCertificate(t *testing.T) {
	t.Parallel()
	certificateFile, keyFile := filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	renewCertificate := func() *tls.Config {
		bundle, authorities := mustSucceed(certificate.Generate())(t), x509.NewCertPool()
		require.NoError(t, os.WriteFile(certificateFile, bundle.Certificate, 0o600))
		require.NoError(t, os.WriteFile(keyFile, bundle.Key, 0o600))
		require.True(t, authorities.AppendCertsFromPEM(bundle.Authority))
		return &tls.Config{RootCAs: authorities, ServerName: certificate.NodeName}
	}
	renewCertificate()
	cluster := startCluster(t, func(settings *config.Config) {
		settings.S3.CertificateFile, settings.S3.KeyFile = certificateFile, keyFile
	})
	gateway := cluster.GetProcesses(config.RoleGateway)[0]
	sendHangups := func(expectedLog string) {
		for _, process := range cluster.Processes {
			require.NoError(t, syscall.Kill(process.GetPID(), syscall.SIGHUP))
		}
		require.Eventually(t, func() bool { return strings.Contains(gateway.ReadLogTail(20), expectedLog) }, time.Minute, 10*time.Millisecond)
	}
	trust := renewCertificate()
	sendHangups("reloaded the certificate")
	require.NoError(t, mustSucceed(tls.Dial("tcp", gateway.S3Address, trust))(t).Close())

	require.NoError(t, os.WriteFile(keyFile, []byte("truncated"), 0o600))
	sendHangups("the previous certificate stays in use")
	connection := mustSucceed(tls.Dial("tcp", gateway.S3Address, trust))(t)
	defer connection.Close()
	expiry := connection.ConnectionState().PeerCertificates[0].NotAfter
	_, _, metrics := sendHTTP(t, "GET", "http://"+gateway.MonitoringAddress+"/metrics", "")
	require.Contains(t, metrics, fmt.Sprintf("tenure_s3_certificate_expiry_timestamp_seconds %g\n", float64(expiry.Unix())))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
}
