package s3_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/node/certificate"
	"tenure/internal/node/config"
)

func TestAccessControl(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"access keys": testAccessKeys, "create-only rule": testCreateOnlyRule, "identical puts": testIdenticalPuts, "conditional-only rule": testConditionalOnlyRule,
		"identical uploads": testIdenticalUploads,
	})
}

// createAccessKey returns a fixture for the same bucket that signs with a new key, whose ID is the bucket's name.
func (f *fixture) createAccessKey(flags ...string) (restricted *fixture, secret string) {
	var created map[string]string
	output := mustSucceed(f.RunCommand(append([]string{"key", "create", "--json", "--id", *f.bucket}, flags...)...))(f.t)
	require.NoError(f.t, json.Unmarshal([]byte(output), &created))
	setCredentials := func(options *s3.Options) {
		options.Credentials = sdktest.ProvideCredentials(created["access_key"], created["secret_key"])
	}
	restricted = new(*f)
	restricted.writer, restricted.reader = sdktest.NewClient(f.Cluster, 0, setCredentials), sdktest.NewClient(f.Cluster, 1, setCredentials)
	return restricted, created["secret_key"]
}

func (f *fixture) waitForCode(expected string, call func() string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return call() == expected }, clustertest.ReadyTimeout, 20*time.Millisecond)
}

func testAccessKeys(t *testing.T, f *fixture) {
	content := []byte("content")
	f.requirePut("main/a", content)
	f.requirePut("private", content)
	runner, secret := f.createAccessKey("--read", *f.bucket+"/main/", "--write", *f.bucket+"/branch/")
	runner.requireContent("main/a", content)
	runner.requirePut("branch/a", content)
	require.Equal(t, []string{"main/a"}, runner.listKeys(s3.ListObjectsV2Input{Prefix: new("main/")}))
	require.Equal(t, "AccessDenied", getCode(runner.putObject("main/a", nil)))
	require.Equal(t, "AccessDenied", getCode(runner.readObject("private")))
	require.Equal(t, "AccessDenied", getCode(runner.copyObject("private", "branch/b", nil)))

	mustSucceed(f.RunCommand("key", "update", *f.bucket, "--read", *f.bucket))(t)
	f.waitForCode("AccessDenied", func() string { return getCode(runner.putObject("branch/a", content)) })
	f.waitForCode("OK", func() string { return getCode(runner.readObject("private")) })
	mustSucceed(f.RunCommand("key", "delete", *f.bucket))(t)
	f.waitForCode("InvalidAccessKeyId", func() string { return getCode(runner.readObject("private")) })

	for _, process := range f.Processes {
		for _, value := range []string{secret, f.Config.S3.SecretKey, f.Config.Cluster.Secret} {
			require.NotContains(t, process.ReadLogTail(10000), value)
		}
	}
}

func testCreateOnlyRule(t *testing.T, f *fixture) {
	runner, _ := f.createAccessKey("--write", *f.bucket)
	mustSucceed(f.RunCommand("rule", "set", *f.bucket+"/cas/", "create-only"))(t)
	original, other := []byte("original"), []byte("other")
	tag := runner.requirePut("cas/a", original)
	runner.requirePut("scratch", original)
	runner.requirePut("scratch", other)
	require.Equal(t, "PreconditionFailed", getCode(runner.putObject("cas/a", other, setIfAbsent)))
	batch := mustSucceed(runner.writer.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
		Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("cas/a")}}},
	}))(t)
	for index, code := range []string{
		getCode(runner.putObject("cas/a", other)),
		getCode(runner.putObject("cas/a", other, setIfMatch(tag))),
		getCode(runner.copyObject("scratch", "cas/a", nil)),
		getCode(runner.completeUpload(runner.uploadParts(s3.CreateMultipartUploadInput{Key: new("cas/a")}, other))),
		getCode(runner.deleteObject("cas/a", "")),
		*batch.Errors[0].Code,
	} {
		require.Equal(t, "AccessDenied", code, "write %d", index)
	}
	f.requireContent("cas/a", original)
	mustSucceed(f.deleteObject("cas/a", ""))(t)
}

// Bug 1321. The object keeps its ETag, whose suffix is not the second upload's number of parts.
func testIdenticalUploads(t *testing.T, f *fixture) {
	mustSucceed(f.RunCommand("rule", "set", *f.bucket, "create-only"))(t)
	content := generateContent(1, 6<<20)
	uploadChecksum := func(key string, parts ...[]byte) string {
		start := s3.CreateMultipartUploadInput{Key: &key, ContentType: new("application/octet-stream"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32}
		return *mustSucceed(f.completeUpload(f.uploadParts(start, parts...)))(t).ChecksumCRC32
	}
	expected := uploadChecksum("new", content[:5<<20], content[5<<20:])
	uploadChecksum("one part", content)
	f.requirePut("put", content)
	for _, key := range []string{"one part", "put"} {
		require.Equal(t, expected, uploadChecksum(key, content[:5<<20], content[5<<20:]), key)
	}
}

func testIdenticalPuts(t *testing.T, f *fixture) {
	mustSucceed(f.RunCommand("rule", "set", *f.bucket, "create-only"))(t)
	for _, suffixBytes := range []int{0, 3 << 20} {
		// Marc Stevens published these two texts with one MD5. MD5's padding of them and a common suffix keep the collision.
		key, suffix := fmt.Sprint(suffixBytes), append(binary.LittleEndian.AppendUint64(append([]byte{0x80}, make([]byte, 47)...), 72*8), generateContent(1, suffixBytes)...)
		content := append([]byte("TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"), suffix...)
		colliding := append([]byte("TEXTCOLLBYfGiJUETHQ4hEcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"), suffix...)
		require.Equal(t, formatETag(content), formatETag(colliding))
		require.Equal(t, map[string]int{formatETag(content): 16}, runConcurrently(16, func(index int) string {
			output, err := f.putThrough(f.selectClient(index), key, content)
			if err != nil {
				return err.Error()
			}
			return *output.ETag
		}))
		require.Equal(t, "AccessDenied", getCode(f.putObject(key, colliding)))
		require.Equal(t, "AccessDenied", getCode(f.putObject(key, content, func(input *s3.PutObjectInput) { input.Metadata = map[string]string{"a": "b"} })))
		require.Equal(t, "PreconditionFailed", getCode(f.putObject(key, content, setIfAbsent)))
		f.requireContent(key, content)
	}
}

func testConditionalOnlyRule(t *testing.T, f *fixture) {
	runner, _ := f.createAccessKey("--write", *f.bucket)
	mustSucceed(f.RunCommand("rule", "set", *f.bucket, "conditional-only"))(t)
	require.Equal(t, "AccessDenied", getCode(runner.putObject("manifest", nil)))
	tag := runner.requirePut("manifest", nil, setIfMatch(runner.requirePut("manifest", nil, setIfAbsent)))
	require.Equal(t, "AccessDenied", getCode(runner.deleteObject("manifest", "")))
	completion := runner.uploadParts(s3.CreateMultipartUploadInput{Key: new("manifest")}, []byte("part"))
	require.Equal(t, "AccessDenied", getCode(runner.completeUpload(completion)))
	completion.IfMatch = &tag
	mustSucceed(runner.completeUpload(completion))(t)
	mustSucceed(f.RunCommand("rule", "delete", *f.bucket))(t)
	runner.requirePut("manifest", nil)
}

// Over TLS the SDK switches to an unsigned trailer.
func TestVirtualHostStyleOverTLS(t *testing.T) {
	t.Parallel()
	const domain = "s3.test"
	bundle, directory := mustSucceed(certificate.Generate())(t), t.TempDir()
	cluster := startCluster(t, func(settings *config.Config) {
		settings.S3.Domain, settings.S3.CertificateFile, settings.S3.KeyFile = domain, filepath.Join(directory, "certificate"), filepath.Join(directory, "key")
		require.NoError(t, os.WriteFile(settings.S3.CertificateFile, bundle.Certificate, 0o600))
		require.NoError(t, os.WriteFile(settings.S3.KeyFile, bundle.Key, 0o600))
	})
	authorities := x509.NewCertPool()
	require.True(t, authorities.AppendCertsFromPEM(bundle.Authority))
	f := newFixture(t, cluster, func(options *s3.Options) {
		options.BaseEndpoint, options.UsePathStyle = new("https://"+domain), false
		options.HTTPClient = &http.Client{Transport: &http.Transport{
			TLSClientConfig:       &tls.Config{RootCAs: authorities, ServerName: certificate.NodeName},
			ExpectContinueTimeout: time.Minute,
			DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, network, cluster.GetEndpoints()[0])
			},
		}}
	})
	for _, size := range []int{0, 8 << 10, 3 << 20} {
		content := generateContent(1, size)
		require.Equal(t, formatETag(content), f.requirePut("a/b", content))
		f.requireContent("a/b", content)
		require.Nil(t, f.headObject("a/b").ContentEncoding)
	}
	require.Equal(t, []string{"a/b"}, f.listKeys(s3.ListObjectsV2Input{}))
}
