// Package bazel_test tests Bazel's cache protocol on real clusters. test/clients runs Bazel itself.
package bazel_test

import (
	"bytes"
	"flag"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

var bazelRemotePath = flag.String("bazel-remote", "", "the executable of bazel-remote, for the tests that compare with it")

const (
	bucketName   = "cache"
	instanceName = bucketName + "/team/bazel"
)

// fixture is a cluster whose bucket is one bazel-cache rule.
type fixture struct {
	*clustertest.Cluster
	t  testing.TB
	s3 *s3client.Client
	// authorization has the administrator's credentials.
	authorization string
}

func startFixture(t testing.TB, options localcluster.Options) *fixture {
	options.HasGRPC = true
	f := &fixture{Cluster: clustertest.Start(t, options), t: t}
	f.authorization = "Bearer " + f.Config.S3.AccessKey + ":" + f.Config.S3.SecretKey
	f.s3 = f.NewClient(bucketName)
	f.runCommand("rule set cache bazel-cache")
	return f
}

func (f *fixture) runCommand(arguments string) string {
	f.t.Helper()
	return mustSucceed(f.RunCommand(strings.Fields(arguments)...))(f.t)
}

// dialGateway returns a client with the administrator's credentials.
func (f *fixture) dialGateway(index int) *reapitest.Client {
	return reapitest.Dial(f.t, f.GetGRPCEndpoints()[index], instanceName, f.authorization)
}

// sendHTTP sends a request for path within the instance to the first gateway, as Bazel does.
func (f *fixture) sendHTTP(method, path string, body []byte) (statusCode int, content []byte) {
	f.t.Helper()
	url := "http://" + f.GetEndpoints()[0] + "/" + instanceName + "/" + path
	request := mustSucceed(http.NewRequestWithContext(f.t.Context(), method, url, bytes.NewReader(body)))(f.t)
	request.Header.Set("Authorization", f.authorization)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return response.StatusCode, mustSucceed(io.ReadAll(response.Body))(f.t)
}

// sumMetric adds the samples that start with prefix, in all running processes of role.
func (f *fixture) sumMetric(role config.Role, prefix string) (sum float64) {
	for _, process := range f.GetProcesses(role) {
		if !process.IsRunning() {
			continue
		}
		response, err := http.Get("http://" + process.MonitoringAddress + "/metrics")
		require.NoError(f.t, err)
		text := mustSucceed(io.ReadAll(response.Body))(f.t)
		require.NoError(f.t, response.Body.Close())
		for line := range strings.Lines(string(text)) {
			if strings.HasPrefix(line, "tenure_"+prefix) {
				sum += mustSucceed(strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64))(f.t)
			}
		}
	}
	return sum
}

// startBazelRemote returns the gRPC address and the process ID of a new server. wrapper precedes its command.
func startBazelRemote(t testing.TB, wrapper []string, flags ...string) (address string, pid int) {
	if *bazelRemotePath == "" {
		t.Skip("pass -bazel-remote")
	}
	host := clustertest.ReserveSubnet(t) + ".1"
	address = host + ":26092"
	arguments := append(append(wrapper, *bazelRemotePath, "--dir", t.TempDir(), "--max_size", "100", "--access_log_level", "none",
		"--grpc_address", address, "--http_address", host+":26080"), flags...)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	clustertest.WaitUntil(t, "bazel-remote listens", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return address, command.Process.Pid
}

func mustSucceed[Value any](value Value, err error) func(testing.TB) Value {
	return func(t testing.TB) Value {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}

func getError[Value any](_ Value, err error) error { return err }

// requireCode requires that err has code, and text in its message.
func requireCode(t testing.TB, code codes.Code, text string, err error) {
	t.Helper()
	require.Equal(t, code, status.Code(err), "%v", err)
	require.Contains(t, status.Convert(err).Message(), text)
}
