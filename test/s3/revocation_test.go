package s3_test

import (
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

// sendHeaders writes a request without its body to the first gateway. credentials is "ID:secret", or empty.
func (f *fixture) sendHeaders(credentials, method, path, headers string) net.Conn {
	connection := mustSucceed(net.Dial("tcp", f.GetEndpoints()[0]))(f.t)
	f.t.Cleanup(func() { _ = connection.Close() })
	if credentials != "" {
		headers += "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(credentials)) + "\r\n"
	}
	mustSucceed(fmt.Fprintf(connection, "%s /%s%s HTTP/1.1\r\nHost: gateway\r\n%s\r\n", method, *f.bucket, path, headers))(f.t)
	return connection
}

func TestBodyThatArrivesAfterARevocationChangesNothing(t *testing.T) {
	const lifecycle = `<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>`
	sendLateBody := func(path string) func(*testing.T, *fixture) {
		return func(t *testing.T, f *fixture) {
			_, secret := f.createAccessKey("--admin")
			connection := f.sendHeaders(*f.bucket+":"+secret, "PUT", path, fmt.Sprintf("Content-Length: %d\r\nExpect: 100-continue\r\n", len(lifecycle)))
			require.Equal(t, 100, readRawStatus(t, connection))
			mustSucceed(f.RunCommand("key", "delete", *f.bucket))(t)
			mustSucceed(io.WriteString(connection, lifecycle))(t)
			require.Equal(t, 403, readRawStatus(t, connection))
			f.requireAbsent("key")
			require.Equal(t, "NoSuchLifecycleConfiguration", getCode(f.reader.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket})))
		}
	}
	runScenarios(t, map[string]func(*testing.T, *fixture){"object": sendLateBody("/key"), "lifecycle": sendLateBody("?lifecycle")})
}

func TestPausedGatewayReturnsNothingThatWasWrittenAfterARevocation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, nil))
	mustSucceed(f.RunCommand("public", "set", *f.bucket+"/public/"))(t)
	_, secret := f.createAccessKey("--read", *f.bucket)
	credentials := *f.bucket + ":" + secret
	require.Equal(t, 404, f.getPlainStatus("", "GET", "/public/key"))
	require.Equal(t, 404, f.getPlainStatus(credentials, "GET", "/public/key"))

	gateway := f.GetProcesses(config.RoleGateway)[0]
	gateway.Pause()
	mustSucceed(f.RunCommand("public", "delete", *f.bucket+"/public/"))(t)
	mustSucceed(f.RunCommand("key", "delete", *f.bucket))(t)
	mustSucceed(f.putThrough(f.reader, "public/key", []byte("secret")))(t)
	connections := []net.Conn{f.sendHeaders("", "GET", "/public/key", "")}
	for _, path := range []string{"/public/key", "?list-type=2", "?location"} {
		connections = append(connections, f.sendHeaders(credentials, "GET", path, ""))
	}
	gateway.Resume()
	for index, connection := range connections {
		require.Contains(t, []int{401, 403}, readRawStatus(t, connection), "request %d", index)
	}
}
