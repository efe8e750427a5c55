package s3_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awscredentials "github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/sdktest"
	"tenure/internal/gateway/oidc/oidctest"
	"tenure/internal/node/config"
)

// jobFixture is a bucket, an issuer, and a role with the bucket's name.
type jobFixture struct {
	*fixture
	issuer  *oidctest.Issuer
	roleARN string
}

// identityToken implements stscreds.IdentityTokenRetriever.
type identityToken string

func (t identityToken) GetIdentityToken() ([]byte, error) { return []byte(t), nil }

func newJobFixture(f *fixture) *jobFixture {
	return &jobFixture{fixture: f, issuer: oidctest.Start(f.t)}
}

// createRole replaces the word BUCKET in flags.
func (f *jobFixture) createRole(flags string) {
	arguments := strings.Fields("role create BUCKET --audience tenure --issuer " + f.issuer.URL + " " + flags)
	for index := range arguments {
		arguments[index] = strings.ReplaceAll(arguments[index], "BUCKET", *f.bucket)
	}
	f.roleARN = strings.TrimSpace(mustSucceed(f.RunCommand(arguments...))(f.t))
}

const pullRequestFlags = "--subject repo:example/app:pull_request --claim repository_id=74 --job-claim run_id --read BUCKET/main/ --write BUCKET/pr/${ref}/"

func (f *jobFixture) newSTSClient(provider aws.CredentialsProvider) *sts.Client {
	options := f.writer.Options()
	return sts.New(sts.Options{
		Region: options.Region, BaseEndpoint: options.BaseEndpoint, HTTPClient: options.HTTPClient, Credentials: provider, RetryMaxAttempts: 1,
	})
}

func (f *jobFixture) exchangeToken(token string) (aws.Credentials, error) {
	return stscreds.NewWebIdentityRoleProvider(f.newSTSClient(nil), f.roleARN, identityToken(token)).Retrieve(f.t.Context())
}

// job is a fixture whose clients have the credentials of one exchange.
type job struct {
	*fixture
	credentials aws.Credentials
}

func (f *jobFixture) startJob(claims oidctest.Claims) *job {
	f.t.Helper()
	started := &job{fixture: new(*f.fixture), credentials: mustSucceed(f.exchangeToken(f.issuer.CreateToken(claims)))(f.t)}
	useCredentials := func(options *s3.Options) {
		options.Credentials = awscredentials.StaticCredentialsProvider{Value: started.credentials}
	}
	started.writer, started.reader = sdktest.NewClient(f.Cluster, 0, useCredentials), sdktest.NewClient(f.Cluster, 1, useCredentials)
	return started
}

// getBasicCredentials returns the parameter of sendPlain.
func (j *job) getBasicCredentials() string {
	return j.credentials.AccessKeyID + ":" + j.credentials.SecretAccessKey + "." + j.credentials.SessionToken
}

func TestJobCredentials(t *testing.T) {
	scenarios := map[string]func(*testing.T, *fixture){}
	for name, scenario := range map[string]func(*testing.T, *jobFixture){
		"GitHub": testGitHubJob, "GitLab": testGitLabJob, "Kubernetes": testKubernetesJob, "authentication methods": testJobAuthentication,
		"refusals": testExchangeRefusals,
		"refresh":  testRetryAfterRefresh, "revocation": testJobRevocation, "stalled issuer": testStalledIssuer, "commands": testRoleCommands,
	} {
		scenarios[name] = func(t *testing.T, f *fixture) { scenario(t, newJobFixture(f)) }
	}
	runScenarios(t, scenarios)
}

func testGitHubJob(t *testing.T, f *jobFixture) {
	f.createRole(pullRequestFlags)
	f.requirePut("main/a", []byte("trusted"))
	runner := f.startJob(oidctest.NewGitHubClaims("1", "900"))
	runner.requireContent("main/a", []byte("trusted"))
	mustSucceed(runner.copyObject("main/a", "pr/refs~pull~1~merge/a", nil))(t)
	mustSucceed(runner.completeUpload(runner.uploadParts(s3.CreateMultipartUploadInput{Key: new("pr/refs~pull~1~merge/b")}, []byte("part"))))(t)
	runner.requirePut("pr/refs~pull~1~merge/c", []byte("{}"))
	status, _, _ := f.sendPlain(runner.getBasicCredentials(), "PATCH", "/pr/refs~pull~1~merge/c", "[]", "Content-Type: application/json-patch+json",
		"Idempotency-Key: patch")
	require.Less(t, status, http.StatusMultipleChoices)
	for _, key := range []string{"a", "b", "c"} {
		_, header, _ := f.sendPlain(runner.getBasicCredentials(), "HEAD", "/pr/refs~pull~1~merge/"+key, "")
		require.Equal(t, "role/"+*f.bucket+" repo:example/app:pull_request 900", header.Get("x-tenure-writer"), key)
	}
	for _, key := range []string{"main/a", "pr/refs~pull~12~merge/a", "pr/refs/pull/1/merge/a", "pr/${ref}/a"} {
		require.Equal(t, "AccessDenied", getCode(runner.putObject(key, nil)), key)
	}
	require.Equal(t, "AccessDenied", getCode(runner.reader.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: new("pr/")})))
	require.Equal(t, "AccessDenied", getCode(runner.writer.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: f.bucket})))
	identity := mustSucceed(f.newSTSClient(runner.writer.Options().Credentials).GetCallerIdentity(t.Context(), nil))(t)
	require.Regexp(t, "^arn:aws:sts::000000000000:assumed-role/"+*f.bucket+`/\d+$`, *identity.Arn)
	identity = mustSucceed(f.newSTSClient(f.writer.Options().Credentials).GetCallerIdentity(t.Context(), nil))(t)
	require.Equal(t, "arn:aws:iam::000000000000:user/"+f.Config.S3.AccessKey, *identity.Arn)
	require.Equal(t, "InvalidClientTokenId", getCode(f.newSTSClient(sdktest.ProvideCredentials("absent", "secret")).GetCallerIdentity(t.Context(), nil)))
	require.Equal(t, "SignatureDoesNotMatch", getCode(f.newSTSClient(sdktest.ProvideCredentials(f.Config.S3.AccessKey,
		"wrong")).GetCallerIdentity(t.Context(), nil)))
}

func testGitLabJob(t *testing.T, f *jobFixture) {
	f.createRole("--subject project_path:example/app:* --claim ref_protected=true --claim runner_id=1 --job-claim job_id --write BUCKET/${project_path}/")
	require.Equal(t, "AccessDenied", getCode(f.exchangeToken(f.issuer.CreateToken(oidctest.NewGitLabClaims("feature", "301")))))
	provider := mustSucceed(credentials.NewSTSWebIdentity("http://"+f.GetEndpoints()[0], func() (*credentials.WebIdentityToken, error) {
		return &credentials.WebIdentityToken{Token: f.issuer.CreateToken(oidctest.NewGitLabClaims("main", "302"))}, nil
	}, func(identity *credentials.STSWebIdentity) { identity.RoleARN = f.roleARN }))(t)
	client := mustSucceed(minio.New(f.GetEndpoints()[1], &minio.Options{Creds: provider, Transport: &http.Transport{}}))(t)
	mustSucceed(client.PutObject(t.Context(), *f.bucket, "example~app/a", strings.NewReader("signed chunks"), 13, minio.PutObjectOptions{}))(t)
	f.requireContent("example~app/a", []byte("signed chunks"))
}

func testKubernetesJob(t *testing.T, f *jobFixture) {
	keyPath := filepath.Join(t.TempDir(), "jwks.json")
	require.NoError(t, os.WriteFile(keyPath, f.issuer.EncodeKeySet(), 0o600))
	f.createRole("--jwks-file " + keyPath + " --subject system:serviceaccount:ci-*:runner " +
		"--job-claim kubernetes.io.pod.uid --write BUCKET/${kubernetes.io.namespace}/")
	claims := oidctest.NewKubernetesClaims("ci-a", "778a530c")
	runner := f.startJob(claims)
	runner.requirePut("ci-a/key", nil)
	require.Equal(t, "AccessDenied", getCode(runner.putObject("ci-ab/key", nil)))

	f.issuer.RotateKey()
	require.Equal(t, "InvalidIdentityToken", getCode(f.exchangeToken(f.issuer.CreateToken(claims))))
	require.NoError(t, os.WriteFile(keyPath, f.issuer.EncodeKeySet(), 0o600))
	mustSucceed(f.RunCommand("role", "update", *f.bucket, "--jwks-file", keyPath))(t)
	require.Equal(t, "AccessDenied", getCode(runner.putObject("ci-a/key", nil)), "the key that signed the job's token is removed")
	f.startJob(claims).requirePut("ci-a/key", nil)
	require.Zero(t, f.issuer.RequestCount.Load())
}

func testJobAuthentication(t *testing.T, f *jobFixture) {
	f.createRole("--subject repo:example/* --write BUCKET")
	runner := f.startJob(oidctest.NewGitHubClaims("", "1"))
	status, _, _ := sendHTTP(t, "PUT", runner.presignPut("key").String(), "content")
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, http.StatusOK, f.getPlainStatus(runner.getBasicCredentials(), "GET", "/key"))
	require.Equal(t, http.StatusOK, f.getPlainStatus("", "GET", "/key", "Authorization: Bearer "+runner.getBasicCredentials()))
	id, secret, token := runner.credentials.AccessKeyID, runner.credentials.SecretAccessKey, runner.credentials.SessionToken
	for _, password := range []string{secret, token, "." + token} { // A presigned URL reveals the ID and the token.
		require.Equal(t, http.StatusUnauthorized, f.getPlainStatus(id+":"+password, "GET", "/key"))
	}
	otherToken := f.startJob(oidctest.NewGitHubClaims("1", "2")).credentials.SessionToken
	for expected, provider := range map[string]aws.CredentialsProvider{
		"InvalidAccessKeyId":    awscredentials.NewStaticCredentialsProvider(id, secret, ""),
		"InvalidToken":          awscredentials.NewStaticCredentialsProvider(id, secret, otherToken),
		"SignatureDoesNotMatch": awscredentials.NewStaticCredentialsProvider(id, "wrong", token),
		"OK":                    awscredentials.NewStaticCredentialsProvider(f.Config.S3.AccessKey, f.Config.S3.SecretKey, token),
	} {
		require.Equal(t, expected, getCode(f.putThrough(sdktest.NewClient(f.Cluster, 1, func(options *s3.Options) { options.Credentials = provider }), "key", nil)))
	}
	mustSucceed(f.RunCommand("role", "update", *f.bucket, "--max-session-duration", "1s"))(t)
	f.waitForCode("ExpiredToken", func() string { return getCode(runner.putObject("key", nil)) })
}

func testExchangeRefusals(t *testing.T, f *jobFixture) {
	f.createRole(pullRequestFlags)
	valid := oidctest.NewGitHubClaims("1", "1")
	for token, expected := range map[string]string{
		f.issuer.CreateToken(valid, oidctest.Claims{"exp": 1}):              "ExpiredTokenException",
		f.issuer.CreateToken(valid, oidctest.Claims{"aud": "other"}):        "InvalidIdentityToken",
		oidctest.Start(t).CreateToken(valid):                                "InvalidIdentityToken",
		"eyJhbGciOiJub25lIn0.e30.":                                          "InvalidIdentityToken",
		f.issuer.CreateToken(valid, oidctest.Claims{"repository_id": "75"}): "AccessDenied",
		f.issuer.CreateToken(valid, oidctest.Claims{"ref": ""}):             "AccessDenied",
		strings.Repeat("a", 70_000):                                         "ValidationError",
	} {
		require.Equal(t, expected, getCode(f.exchangeToken(token)), "%.100s", token)
	}
}

func testRetryAfterRefresh(t *testing.T, f *jobFixture) {
	f.createRole("--subject repo:example/* --job-claim run_id --write BUCKET")
	createThrough := func(client *s3.Client) string {
		return getCode(client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("key"), Body: strings.NewReader("content"), IfNoneMatch: new("*")},
			s3.WithAPIOptions(smithyhttp.SetHeaderValue("Idempotency-Key", "request"))))
	}
	first, refreshed := f.startJob(oidctest.NewGitHubClaims("", "1")), f.startJob(oidctest.NewGitHubClaims("", "1"))
	require.NotEqual(t, first.credentials.AccessKeyID, refreshed.credentials.AccessKeyID)
	require.Equal(t, "OK", createThrough(first.writer))
	require.Equal(t, "OK", createThrough(refreshed.reader))
	require.Equal(t, "PreconditionFailed", createThrough(f.startJob(oidctest.NewGitHubClaims("", "2")).writer))
	require.Equal(t, "PreconditionFailed", createThrough(f.startJob(oidctest.NewGitHubClaims("7", "1")).writer))
}

func testJobRevocation(t *testing.T, f *jobFixture) {
	const flags = "--subject repo:example/* --write BUCKET"
	runRoleCommand := func(command string, arguments ...string) {
		mustSucceed(f.RunCommand(append([]string{"role", command, *f.bucket}, arguments...)...))(t)
	}
	for name, revoke := range map[string]func(){
		"narrower scope":   func() { runRoleCommand("update", "--read", *f.bucket) },
		"narrower subject": func() { runRoleCommand("update", "--subject", "repo:example/app:ref:*") },
		"created again":    func() { runRoleCommand("delete"); f.createRole(flags) },
	} {
		f.createRole(flags)
		runner := f.startJob(oidctest.NewGitHubClaims("1", "1"))
		connection := f.sendHeaders(runner.getBasicCredentials(), "PUT", "/key", "Content-Length: 4\r\nExpect: 100-continue\r\n")
		require.Equal(t, http.StatusContinue, readRawStatus(t, connection), name)
		revoke()
		mustSucceed(io.WriteString(connection, "late"))(t)
		require.Equal(t, http.StatusForbidden, readRawStatus(t, connection), name)
		require.Equal(t, "AccessDenied", getCode(runner.putThrough(runner.reader, "key", nil)), name)
		f.requireAbsent("key")
		runRoleCommand("delete")
	}
}

func testStalledIssuer(t *testing.T, f *jobFixture) {
	f.createRole("--subject repo:example/* --write BUCKET")
	claims := oidctest.NewGitHubClaims("", "1")
	runner, knownToken, earlierCount := f.startJob(claims), f.issuer.CreateToken(claims), f.issuer.RequestCount.Load()
	f.issuer.IsStalled.Store(true)
	f.issuer.RotateKey()
	codes := make(chan map[string]int, 1)
	go func() {
		codes <- runConcurrently(16, func(int) string { return getCode(f.exchangeToken(f.issuer.CreateToken(claims))) })
	}()
	f.WaitUntil("the gateway calls the issuer", func() bool { return f.issuer.RequestCount.Load() > earlierCount })
	runner.requirePut("key", nil)
	mustSucceed(f.exchangeToken(knownToken))(t)
	require.Equal(t, map[string]int{"IDPCommunicationError": 16}, <-codes)
	runner.requireContent("key", nil)
	f.issuer.IsStalled.Store(false)
	f.waitForCode("OK", func() string { return getCode(f.exchangeToken(f.issuer.CreateToken(claims))) })
}

func testRoleCommands(t *testing.T, f *jobFixture) {
	f.createRole(pullRequestFlags)
	require.Regexp(t, *f.bucket+` +`+f.issuer.URL+` +"tenure" +sub="repo:example/app:pull_request", repository_id="74" +run_id +read .*/pr/\$\{ref\}/" +1h0m0s`,
		mustSucceed(f.RunCommand("role", "list"))(t))
	create := "create other --audience a --issuer " + f.issuer.URL
	for arguments, cause := range map[string]string{
		create + " --subject * --read b": "trust every user", create + " --subject s": "read write", create + " --subject s --write b/${ref}-x/": "without the slash",
		create + " --subject s --write ${ref}": "only in the prefix", create + " --subject s --read b --claim ref": "NAME=PATTERN",
		create + " --subject s --read b --max-session-duration 13h": "12h", "create a/b --audience a --subject s --read b --issuer " + f.issuer.URL: "name",
		"create " + *f.bucket + " --audience a --subject s --read b --issuer " + f.issuer.URL: "exists", "update absent --audience a": "does not exist",
		"delete absent": "does not exist",
		"update " + *f.bucket + " --issuer http://issuer.invalid": "HTTPS", "update " + *f.bucket + " --subject * --claim=": "trust every user",
		"update " + *f.bucket: "at least one",
	} {
		output, err := f.RunCommand(strings.Fields("role " + arguments)...)
		require.Contains(t, fmt.Sprint(output, err), cause, arguments)
		require.Error(t, err, arguments)
	}

	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(f.issuer.CreateToken(oidctest.NewGitHubClaims("1", "1"))+"\r\n"), 0o600))
	exchange := []string{"credentials", "--endpoint", "http://" + f.GetEndpoints()[0], "--token-file", tokenPath, "--role"}
	var helper struct{ Headers http.Header }
	require.NoError(t, json.Unmarshal([]byte(mustSucceed(f.RunCommand(append(exchange, *f.bucket, "--format", "bazel", "get")...))(t)), &helper))
	require.Equal(t, http.StatusNotFound, f.getPlainStatus("", "GET", "/main/absent", "Authorization: "+helper.Headers.Get("Authorization")))
	output, err := f.RunCommand(append(exchange, "absent")...)
	require.Contains(t, fmt.Sprint(output, err), `AccessDenied: The role "absent" does not exist.`)
}

func TestJobsAreLoggedAndLeaveTheMapUnchanged(t *testing.T) {
	t.Parallel()
	const jobCount = 200
	directory := t.TempDir()
	f := newJobFixture(newFixture(t, startCluster(t, func(settings *config.Config) { settings.S3.AccessLogDirectory = directory })))
	f.createRole(pullRequestFlags)
	before := mustSucceed(f.GetAdminClient().ReadConfirmedMap())(t)
	var runner *job
	for number := range jobCount {
		runner = f.startJob(oidctest.NewGitHubClaims(fmt.Sprint(number), fmt.Sprint(number)))
		require.Equal(t, http.StatusOK, f.getPlainStatus(runner.getBasicCredentials(), "PUT", fmt.Sprintf("/pr/refs~pull~%d~merge/key", number)))
	}
	after := mustSucceed(f.GetAdminClient().ReadConfirmedMap())(t)
	require.Equal(t, []any{before.Roles, before.AccessKeys, before.RevokedAt}, []any{after.Roles, after.AccessKeys, after.RevokedAt})
	require.LessOrEqual(t, len(after.Outcomes), len(before.Outcomes))
	require.Less(t, f.issuer.RequestCount.Load(), int64(10))

	var text string
	f.WaitUntil("the access log has every request", func() bool {
		text = string(mustSucceed(os.ReadFile(filepath.Join(directory, "gateway-1.jsonl")))(t))
		return strings.Count(text, `"operation":"PutObject"`) == jobCount
	})
	sender := `"key_id":"role/` + *f.bucket + `","job":"repo:example/app:pull_request 7",`
	require.Regexp(t, sender+`[^\n]*"operation":"SecurityTokenService","status":200`, text)
	require.Regexp(t, sender+`[^\n]*"operation":"PutObject"`, text)
	require.NotContains(t, text, runner.credentials.SecretAccessKey)
	require.NotContains(t, text, "eyJ", "the start of every identity token")
}
