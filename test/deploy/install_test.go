package deploy

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/certificate"
	"tenure/internal/tools/s3client"
)

// buildImageBinary runs the Dockerfile's `go build` on only the files that its first stage copies, with this machine's toolchain and modules.
func buildImageBinary(t *testing.T) string {
	dockerfile, err := os.ReadFile(repositoryRoot + "/deploy/Dockerfile")
	require.NoError(t, err)
	directory := t.TempDir()
	for line := range strings.Lines(string(dockerfile)) {
		var command *exec.Cmd
		switch fields := strings.Fields(line); {
		case strings.HasPrefix(line, "COPY ") && !strings.Contains(line, "--from"):
			fields[len(fields)-1] = filepath.Join(directory, fields[len(fields)-1])
			command = exec.CommandContext(t.Context(), "cp", append([]string{"-r"}, fields[1:]...)...)
			command.Dir = repositoryRoot
		case strings.HasPrefix(line, "RUN ") && strings.Contains(line, "go build"):
			command = exec.CommandContext(t.Context(), "sh", "-c", strings.TrimPrefix(line, "RUN "))
			command.Dir, command.Env = directory, append(os.Environ(), "VERSION=image", "TARGETARCH="+runtime.GOARCH)
		default:
			continue
		}
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	return filepath.Join(directory, "image/usr/local/bin/tenure")
}

// runCommand runs tenure with the variables of p, as `kubectl exec` does. p may be nil.
func (s *scheduler) runCommand(p *pod, arguments ...string) string {
	s.t.Helper()
	words := append([]string{s.executable}, arguments...)
	if p != nil {
		words = slices.Concat(p.environment, words)
	}
	command, errorOutput := exec.CommandContext(s.t.Context(), words[0], words[1:]...), new(strings.Builder)
	command.Stderr = errorOutput
	output, err := command.Output()
	require.NoError(s.t, err, "%s%s", output, errorOutput)
	return string(output)
}

func (s *scheduler) waitForProbe(getProbe func(*container) probe) {
	for _, p := range s.pods {
		clustertest.WaitUntil(s.t, p.Name+" passes its probe", func() bool { return p.passesProbe(getProbe(p.getContainer())) })
	}
}

// TestRenderedPodsFormACluster follows docs/kubernetes.md.
func TestRenderedPodsFormACluster(t *testing.T) {
	const values = "config.cluster.shard_count=16,gateway.replicas=2,metadata.replicas=2,gateway.grpc=true,gateway.certificateSecretName=https"
	s := &scheduler{t: t, release: renderChart(t, values), ips: map[string]string{}}
	s.executable, s.subnet, s.secrets = buildImageBinary(t), clustertest.ReserveSubnet(t), map[string]string{"tenure-secrets": t.TempDir(), "https": t.TempDir()}
	s.runCommand(nil, "secrets", "generate", s.secrets["tenure-secrets"])
	bundle, err := certificate.Generate()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(s.secrets["https"], "tls.crt"), bundle.Certificate, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(s.secrets["https"], "tls.key"), bundle.Key, 0o600))
	for _, role := range []string{"gateway", "metadata", "storage", "backend"} {
		for index := range *s.release.findWorkload(t, role).Spec.Replicas {
			s.startPod(role, index)
		}
	}
	s.waitForProbe(func(c *container) probe { return c.StartupProbe })
	s.waitForProbe(func(c *container) probe { return c.LivenessProbe })
	for _, p := range s.pods {
		require.False(t, p.passesProbe(p.getContainer().ReadinessProbe), p.Name)
	}
	gateway, server, backend := s.pods[0], s.pods[2], s.pods[len(s.pods)-1]
	s.runCommand(backend, "create")
	s.waitForProbe(func(c *container) probe { return c.ReadinessProbe })
	s.requireSharedObject(s.runCommand(gateway, "key", "create", "--admin"), bundle.Authority)

	// An upgrade adds a storage server, and replaces a pod of each Deployment.
	s.release = renderChart(t, values+",storage.replicas=4")
	for _, p := range s.pods {
		s.mountVolumes(p)
	}
	s.startPod("storage", 3)
	s.startPod("gateway", 2)
	s.startPod("metadata", 2)
	s.waitForProbe(func(c *container) probe { return c.ReadinessProbe })
	require.NoError(t, gateway.Terminate(clustertest.ReadyTimeout))
	require.NoError(t, server.Terminate(clustertest.ReadyTimeout))
	var status admin.Status
	output := s.runCommand(nil, "status", "--json", "--wait", "1m", "--url", s.listEndpoints("store-status", "monitoring")[0],
		"--password-file", filepath.Join(s.secrets["tenure-secrets"], "monitoring.password"))
	require.NoError(t, json.Unmarshal([]byte(output), &status))
	require.Empty(t, status.Problems)
	require.Len(t, status.Shards, 16)
	require.Len(t, status.Nodes, 2+2+4+3)
	require.Equal(t, "image", status.FindNode("storage-3").Version)
	require.Len(t, status.FindHost("machine-2").Nodes, 2)
	s.runCommand(backend, "fsck")
}

// requireSharedObject creates one key through each endpoint of the gateways' Service, of which only the first must succeed.
func (s *scheduler) requireSharedObject(keyOutput string, authority []byte) {
	credentials, options := regexp.MustCompile(`=(.*)\n.*=(.*)`).FindStringSubmatch(keyOutput), s3client.GetDefaultOptions()
	options.Bucket, options.AccessKey, options.SecretKey = "bucket", credentials[1], credentials[2]
	options.TLS = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: certificate.NodeName}
	options.TLS.RootCAs.AppendCertsFromPEM(authority)
	var statusCodes []int
	for _, address := range s.listEndpoints("store-gateway", "s3") {
		options.Endpoints = []string{"https://" + address}
		client, err := s3client.New(options)
		require.NoError(s.t, err)
		s.t.Cleanup(client.Close)
		require.NoError(s.t, client.EnsureBucket(s.t.Context()))
		var response s3client.Response
		require.NoError(s.t, client.Do(s.t.Context(), &s3client.Request{Method: http.MethodPut, Key: "key", IfAbsent: true, Body: []byte(address)}, &response))
		statusCodes = append(statusCodes, response.Status)
	}
	require.Equal(s.t, []int{http.StatusOK, http.StatusPreconditionFailed}, statusCodes)
}
