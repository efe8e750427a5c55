package bazel_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/gateway/oidc/oidctest"
	"tenure/internal/gateway/reapi/reapitest"
	"tenure/internal/node/certificate"
	"tenure/internal/node/config"
)

// createKey returns "ID:SECRET".
func (f *fixture) createKey(flags string) string {
	var created struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	require.NoError(f.t, json.Unmarshal([]byte(f.runCommand("key create --json "+flags)), &created))
	return created.AccessKey + ":" + created.SecretKey
}

func (f *fixture) dialWith(authorization string) *reapitest.Client {
	return reapitest.Dial(f.t, f.GetGRPCEndpoints()[0], instanceName, authorization)
}

// checkAccess calls every method in the instance of owner, and requires these codes of the reads and of the writes.
func checkAccess(t *testing.T, owner, client *reapitest.Client, readCode, writeCode codes.Code) {
	t.Helper()
	client = client.SelectInstance(owner.Instance)
	directory := &remote.Directory{Files: []*remote.FileNode{{Name: "file", Digest: generateDigest()}}}
	stored, action := storeBlob(owner, reapitest.EncodeMessage(directory)), generateDigest()
	require.NoError(t, owner.WriteResult(action, &remote.ActionResult{StdoutDigest: stored}))
	capabilities, err := client.ReadCapabilities()
	require.Equal(t, writeCode == codes.OK, capabilities.GetCacheCapabilities().GetActionCacheUpdateCapabilities().GetUpdateEnabled())
	for _, err := range []error{
		err, getError(client.FindMissing(stored)), getError(client.ReadBlob(stored)), getError(client.ReadBatch([]*remote.Digest{stored})),
		getError(client.ReadResult(action)),
		getError(client.QueryWriteStatus(client.Context, &bytestream.QueryWriteStatusRequest{ResourceName: client.FormatWriteName(plainKind, stored)})),
	} {
		requireCode(t, readCode, "", err)
	}
	require.True(t, strings.HasSuffix(describeTree(client, &remote.GetTreeRequest{RootDigest: stored}), readCode.String()))
	for _, err := range []error{
		client.WriteBatch(reapitest.GenerateBlob(smallBytes)), client.WriteResult(action, &remote.ActionResult{ExitCode: 1}),
		getError(client.WriteBlob(reapitest.GenerateBlob(smallBytes))), getError(client.WriteBlob(reapitest.GenerateBlob(300_000))),
	} {
		requireCode(t, writeCode, "", err)
	}
	require.Equal(t, writeCode == codes.OK, mustSucceed(owner.ReadResult(action))(t).GetExitCode() == 1)
}

func TestAccess(t *testing.T) {
	t.Parallel()
	logDirectory := t.TempDir()
	f := startFixture(t, localcluster.Options{Gateways: 1, Configure: func(settings *config.Config) { settings.S3.AccessLogDirectory = logDirectory }})
	owner, writer := f.dialGateway(0), f.createKey("--write cache/team/")
	checkAccess(t, owner, f.dialWith("Bearer "+writer), codes.OK, codes.OK)
	checkAccess(t, owner, f.dialWith("Basic "+base64.StdEncoding.EncodeToString([]byte(f.createKey("--read cache/team/")))), codes.OK, codes.PermissionDenied)
	checkAccess(t, owner, f.dialWith("Bearer "+f.createKey("--write cache/other/")), codes.PermissionDenied, codes.PermissionDenied)
	for _, authorization := range []string{"", "Bearer " + writer + "x", "Bearer absent:secret", "Bearer token", "Negotiate " + writer} {
		checkAccess(t, owner, f.dialWith(authorization), codes.Unauthenticated, codes.Unauthenticated)
	}
	requireCode(t, codes.PermissionDenied, "grant", getError(f.dialWith("Bearer "+writer).SelectInstance("absent").ReadCapabilities()))
	f.runCommand("public set cache/public/")
	checkAccess(t, owner.SelectInstance("cache/public"), f.dialWith(""), codes.OK, codes.Unauthenticated)
	require.Positive(t, f.sumMetric(config.RoleGateway, `s3_requests_total{operation="BatchUpdateBlobs",status="403"}`))
	require.Positive(t, f.sumMetric(config.RoleGateway, `s3_refusals_total{reason="access_denied"}`))
	require.Zero(t, f.sumMetric(config.RoleGateway, "s3_server_errors_total"))

	job, ownInstance := f.dialWith(f.startPullRequestJob()), "cache/pr/refs~pull~12~merge"
	checkAccess(t, owner, job, codes.OK, codes.PermissionDenied)
	checkAccess(t, owner.SelectInstance(ownInstance), job, codes.OK, codes.OK)
	checkAccess(t, owner.SelectInstance("cache/pr/refs~pull~13~merge"), job, codes.PermissionDenied, codes.PermissionDenied)
	job = job.SelectInstance(ownInstance)
	data := reapitest.GenerateBlob(smallBytes)
	require.NoError(t, job.WriteBatch(data))
	key := "pr/refs~pull~12~merge/cas/" + reapitest.ComputeDigest(data).GetHash()
	require.Contains(t, f.runCommand("locate cache "+key), "role/jobs repo:example/app:pull_request 8812")
	f.WaitUntil("the access log has the blob", func() bool {
		log, _ := os.ReadFile(filepath.Join(logDirectory, "gateway-1.jsonl"))
		return strings.Contains(string(log), `"operation":"BatchUpdateBlobs","bucket":"cache","key":"`+key+`","status":200,"etag":"`)
	})
	log := string(mustSucceed(os.ReadFile(filepath.Join(logDirectory, "gateway-1.jsonl")))(t))
	require.Contains(t, log, `"key_id":"role/jobs","job":"repo:example/app:pull_request 8812","authentication":"bearer"`)
	require.Contains(t, log, `"status":403,"error":"PermissionDenied"`)
	require.NotContains(t, log, strings.Split(writer, ":")[1])

	// A revocation also ends an upload that has begun (R30).
	data = reapitest.GenerateBlob(largeBytes)
	stream := mustSucceed(job.Write(job.Context))(t)
	require.NoError(t, stream.Send(&bytestream.WriteRequest{ResourceName: job.FormatWriteName(plainKind, reapitest.ComputeDigest(data))}))
	require.NoError(t, stream.Send(&bytestream.WriteRequest{Data: data[:largeBytes/2]}))
	require.NoError(t, stream.Send(&bytestream.WriteRequest{WriteOffset: largeBytes / 2, Data: data[largeBytes/2 : largeBytes-1]}))
	f.runCommand("role delete jobs")
	_ = stream.Send(&bytestream.WriteRequest{WriteOffset: largeBytes - 1, Data: data[largeBytes-1:], FinishWrite: true})
	requireCode(t, codes.PermissionDenied, "", getError(stream.CloseAndRecv()))
	require.Equal(t, "missing", describePresence(owner.SelectInstance(ownInstance), reapitest.ComputeDigest(data)))
	requireCode(t, codes.PermissionDenied, "", getError(job.FindMissing(generateDigest())))
}

// startPullRequestJob returns the header that the credential helper gives to Bazel.
func (f *fixture) startPullRequestJob() (authorization string) {
	issuer, tokenPath := oidctest.Start(f.t), filepath.Join(f.t.TempDir(), "token")
	f.runCommand("role create jobs --audience tenure --subject repo:example/app:pull_request --job-claim run_id --issuer " + issuer.URL +
		" --read cache/team/ --write cache/pr/${ref}/")
	require.NoError(f.t, os.WriteFile(tokenPath, []byte(issuer.CreateToken(oidctest.NewGitHubClaims("12", "8812"))), 0o600))
	var answer struct{ Headers map[string][]string }
	output := f.runCommand("credentials get --format bazel --role jobs --endpoint http://" + f.GetEndpoints()[0] + " --token-file " + tokenPath)
	require.NoError(f.t, json.Unmarshal([]byte(output), &answer))
	return answer.Headers["Authorization"][0]
}

func TestTLSAndGracefulStop(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Gateways: 1})
	bundle, authorities, gateway := mustSucceed(certificate.Generate())(t), x509.NewCertPool(), f.FindProcess("gateway-1")
	settings := &f.Config.S3
	settings.CertificateFile, settings.KeyFile = filepath.Join(f.Directory, "certificate.pem"), filepath.Join(f.Directory, "key.pem")
	require.NoError(t, os.WriteFile(settings.CertificateFile, bundle.Certificate, 0o600))
	require.NoError(t, os.WriteFile(settings.KeyFile, bundle.Key, 0o600))
	require.True(t, authorities.AppendCertsFromPEM(bundle.Authority))
	require.NoError(t, f.Config.Save(f.ConfigPath))
	f.Restart(gateway)
	requireCode(t, codes.Unavailable, "", getError(f.dialGateway(0).ReadCapabilities()))
	client := reapitest.Dial(t, gateway.GRPCAddress, instanceName, f.authorization,
		grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{RootCAs: authorities, ServerName: certificate.NodeName})))

	data := reapitest.GenerateBlob(largeBytes)
	digest, stream := reapitest.ComputeDigest(data), mustSucceed(client.Write(client.Context))(t)
	require.NoError(t, stream.Send(&bytestream.WriteRequest{ResourceName: client.FormatWriteName(plainKind, digest), Data: data[:5]}))
	f.WaitUntil("the upload has begun", func() bool { return f.sumMetric(config.RoleGateway, "s3_requests_in_flight") == 1 })
	stopped := make(chan error)
	go func() { stopped <- gateway.Terminate(clustertest.ReadyTimeout) }()
	f.WaitUntil("the gateway refuses new calls", func() bool { return getError(client.ReadCapabilities()) != nil })
	require.NoError(t, stream.Send(&bytestream.WriteRequest{WriteOffset: 5, Data: data[5:], FinishWrite: true}))
	require.NoError(t, getError(stream.CloseAndRecv()))
	require.NoError(t, <-stopped)
	f.Restart(gateway)
	f.WaitUntil("the blob is stored", func() bool { return describePresence(client, digest) == "present" })
}
