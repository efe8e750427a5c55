package clients_test

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

// writeLoopbackCertificate writes a self-signed certificate for 127.0.0.1 to authority.pem, and with its key to s3.pem.
func (f *fixture) writeLoopbackCertificate() {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(f.t, err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	f.writeFile("authority.pem", certificate)
	f.writeFile("s3.pem", append(certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...))
}

// startHAProxy runs the documented configuration with the cluster's addresses, and returns its endpoint.
func (f *fixture) startHAProxy() string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(f.t, err)
	defer listener.Close()
	socket, err := listener.File()
	require.NoError(f.t, err)
	defer socket.Close()
	formatServer := func(index int) string {
		gateway := f.GetProcesses(config.RoleGateway)[index]
		_, port, _ := net.SplitHostPort(gateway.MonitoringAddress)
		return gateway.S3Address + " check port " + port
	}
	configuration := f.readSnippet("HAProxy")
	for documented, actual := range map[string]string{
		"bind :443": "bind fd@3", "/etc/haproxy/s3.pem": "s3.pem", "10.0.0.1:9000 check port 7050": formatServer(0), "10.0.0.2:9000 check port 7050": formatServer(1),
	} {
		require.Contains(f.t, configuration, documented)
		configuration = strings.Replace(configuration, documented, actual, 1)
	}
	require.NotContains(f.t, configuration, "10.0.0.")
	f.writeLoopbackCertificate()
	f.writeFile("haproxy.cfg", []byte("global\n    nbthread 2\n    maxconn 200\n"+configuration))
	var output bytes.Buffer
	command := exec.CommandContext(f.t.Context(), "haproxy", "-db", "-f", "haproxy.cfg")
	command.Dir, command.ExtraFiles, command.Stderr = f.directory, []*os.File{socket}, &output
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { f.t.Logf("haproxy ended with %v:\n%s", command.Wait(), &output) })
	return "https://" + listener.Addr().String()
}

func TestClientsBehindHAProxy(t *testing.T) {
	f := startFixture(t, func(settings *config.Config) { settings.S3.ProxyTerminatesTLS = true })
	f.environment = append(f.environment, "AWS_ENDPOINT_URL="+f.startHAProxy(), "AWS_CA_BUNDLE="+filepath.Join(f.directory, "authority.pem"))
	f.writeTree()
	f.copyTestData("boto3_proxy.py")
	f.runScript(`python boto3_proxy.py
		curl --fail-with-body --silent --cacert authority.pem --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --upload-file tree/large "$AWS_ENDPOINT_URL/data/tree/large"`)
	f.GetProcesses(config.RoleGateway)[0].Kill()
	f.runScript(`aws s3 cp --recursive --exclude large tree s3://data/tree
		aws s3 sync s3://data/tree restored
		diff -r tree restored`)
}

func TestHAProxyPassesAsManyHeadersAsAGateway(t *testing.T) {
	f := startFixture(t, func(settings *config.Config) { settings.S3.ProxyTerminatesTLS = true })
	f.NewClient("data")
	require.Equal(t, "240\n", f.runScript(`set -- --fail --silent --show-error --cacert authority.pem --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" `+f.startHAProxy()+`/data/key
		seq --format 'x-amz-meta-%g: v' 240 >headers
		curl "$@" --header @headers --upload-file headers
		curl "$@" --head | grep --count --ignore-case x-amz-meta-`))
}

// HAProxy cannot parse the reply to the first write of each key. A silent gateway would need its timeout of 60 s.
func TestRcloneRetriesAWriteWhoseReplyHAProxyLost(t *testing.T) {
	f := startFixture(t)
	f.NewClient("data")
	f.writeFile("tree/file", []byte("content"))
	var writtenPaths sync.Map
	proxy := newProxy(f.GetEndpoints()[0], nil)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			if _, isRetry := writtenPaths.Swap(request.URL.Path, true); !isRetry {
				proxy.ServeHTTP(httptest.NewRecorder(), request)
				if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
					_, _ = connection.Write([]byte("invalid\r\n\r\n"))
					connection.Close()
				}
				return
			}
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	for _, gateway := range f.GetProcesses(config.RoleGateway) {
		gateway.S3Address = server.Listener.Addr().String()
	}
	f.environment = append(f.environment, "AWS_ENDPOINT_URL="+f.startHAProxy(), "RCLONE_CA_CERT=authority.pem")
	f.runScript(f.readSnippet("rclone"))
	_, isWritten := writtenPaths.Load("/data/tree/file")
	require.True(t, isWritten)
}
