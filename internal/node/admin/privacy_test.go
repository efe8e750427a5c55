package admin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
	"tenure/internal/node/telemetry"
)

// readWithPassword returns what the holder of monitoring.password gets: the JSON and the page.
func (f *fixture) readWithPassword(t *testing.T) (content string) {
	page := NewStatusPage(f.buildStatus)
	for _, path := range []string{telemetry.StatusPath, "/"} {
		response := httptest.NewRecorder()
		page.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		require.Equal(t, http.StatusOK, response.Code)
		content += response.Body.String()
	}
	return content
}

func TestStatusHasNoKeyOfAFailure(t *testing.T) {
	setBackup := func(f *fixture, progress clustermap.BackupProgress) {
		f.current.Backup = &clustermap.Backup{IsRunning: true, Settings: clustermap.BackupSettings{ClusterID: f.settings.Cluster.ID}, Progress: progress}
	}
	for name, inject := range map[string]func(*fixture, string){
		"backup":  func(f *fixture, failure string) { setBackup(f, clustermap.BackupProgress{Failure: failure}) },
		"pruning": func(f *fixture, failure string) { setBackup(f, clustermap.BackupProgress{PruneFailure: failure}) },
		"owner":   func(f *fixture, failure string) { f.getNode("metadata-1").owner.RecentFailure = failure },
	} {
		failure := fmt.Sprintf("read the body of index key %q in bucket ID=2: timeout", "o\x00\x00\x00\x02private/\"private\\\"\nprivate")
		for length := len("read the body"); length <= len(failure); length++ { // The map holds only the start of a long failure.
			f := newFixture(t, getThreeHostShape())
			inject(f, failure[:length])
			content := f.readWithPassword(t)
			require.Contains(t, content, "read the body", name)
			require.NotContains(t, content, "priv", name)
			if length == len(failure) {
				require.Contains(t, content, "in bucket ID=2: timeout", name)
			}
		}
	}
}

// A digest would let the reader test guesses of the secret without a request.
func TestStatusHasNoDigestOfASecret(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	gateway := f.getNode("gateway-1")
	f.settings.S3.SecretKey = "previous secret"
	gateway.report.Settings = f.settings.ListSettings(gateway.Node)
	f.settings.S3.SecretKey = "current secret"
	content := f.readWithPassword(t)
	require.Contains(t, content, "gateway-1 runs with another version of the configuration: s3.secret_key")
	require.NotContains(t, content, gateway.report.Settings["s3.secret_key"])
	require.NotContains(t, content, f.settings.ListSettings(gateway.Node)["s3.secret_key"])
}

func TestStatusReportsAMissedRotationWithoutADigest(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.settings.TLS = config.TLS{Enabled: true, Authority: "authority\n", Certificate: "certificate\n"}
	server := f.getNode("storage-1")
	for key, value := range map[string]*string{
		"monitoring.password": &f.settings.Monitoring.Password, "tls.authority": &f.settings.TLS.Authority, "tls.certificate": &f.settings.TLS.Certificate,
	} {
		server.report.Settings = f.settings.ListSettings(server.Node)
		*value += "replaced"
		require.Contains(t, f.buildStatus().FormatProblems(), "storage-1 runs with another version of the configuration: "+key+" differs from that of this file;")
		delete(server.report.Settings, key)
		require.True(t, f.buildStatus().Healthy, "a node of the previous release does not report %s", key)
	}
	server.report.Settings = f.settings.ListSettings(server.Node)
	f.settings.TLS.Authority += "\r\n"
	require.True(t, f.buildStatus().Healthy, "a secret's file ignores white space")
}
