package clients_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"tenure/internal/gateway/oidc/oidctest"
)

// jobFixture has the roles of docs/jobs.md, for an issuer on the loopback interface. Its scripts have no access key.
type jobFixture struct {
	*fixture
	issuer *oidctest.Issuer
}

func startJobFixture(t *testing.T) *jobFixture {
	f := &jobFixture{fixture: startFixture(t), issuer: oidctest.Start(t)}
	// A client that ignores AWS_ENDPOINT_URL reaches this proxy, and not AWS.
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		t.Errorf("a client has tried to reach %s", request.Host)
		response.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(proxy.Close)
	f.environment = append(slices.DeleteFunc(f.environment, func(variable string) bool { return strings.Contains(variable, "ACCESS_KEY") }),
		"HTTPS_PROXY="+proxy.URL)
	issuerReplacer := strings.NewReplacer("https://token.actions.githubusercontent.com", f.issuer.URL, "https://gitlab.example.com", f.issuer.URL)
	roles := issuerReplacer.Replace(readPageSnippet(t, "jobs.md", "Roles"))
	require.NotContains(t, roles, "https://")
	f.runScript(roles)
	f.writeFile("artifact.tar", []byte("artifact"))
	return f
}

func (f *jobFixture) requireWriter(key, expected string) {
	f.t.Helper()
	require.Regexp(f.t, `Writer +`+expected+"\n", f.runScript("tenure locate cache '"+key+"'"))
}

func TestGitHubActionsRecipe(t *testing.T) {
	f := startJobFixture(t)
	var workflow struct {
		Jobs map[string]struct{ Steps []struct{ Run string } }
	}
	require.NoError(t, yaml.Unmarshal([]byte(readPageSnippet(t, "jobs.md", "GitHub Actions")), &workflow))
	tokenService := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		token := f.issuer.CreateToken(oidctest.NewGitHubClaims("12", "8812"), oidctest.Claims{"aud": request.URL.Query().Get("audience")})
		_ = json.NewEncoder(response).Encode(map[string]string{"value": token})
	}))
	defer tokenService.Close()
	f.environment = append(f.environment, "ACTIONS_ID_TOKEN_REQUEST_URL="+tokenService.URL+"/?api-version=2.0", "ACTIONS_ID_TOKEN_REQUEST_TOKEN=token",
		"GITHUB_REF=refs/pull/12/merge")
	const url = `"$AWS_ENDPOINT_URL/cache/pr/refs~pull~12~merge/artifact.tar"`
	f.runScript(workflow.Jobs["build"].Steps[0].Run + `curl --fail --silent --user "$AWS_ACCESS_KEY_ID:$TENURE_PASSWORD" ` + url + ` | cmp - artifact.tar
		curl --fail --silent --oauth2-bearer "$TENURE_TOKEN" ` + url + ` | cmp - artifact.tar
		aws s3 cp artifact.tar s3://cache/main/ 2>&1 | grep -q AccessDenied`)
	f.requireWriter("pr/refs~pull~12~merge/artifact.tar", "role/pull-requests repo:example/app:pull_request 881201") // A run has many jobs (bug 1360).
}

func TestGitLabRecipe(t *testing.T) {
	f := startJobFixture(t)
	var pipeline map[string]struct {
		Variables map[string]string
		Script    []string
	}
	require.NoError(t, yaml.Unmarshal([]byte(readPageSnippet(t, "jobs.md", "GitLab")), &pipeline))
	f.environment = append(f.environment, "AWS_ROLE_ARN="+pipeline["build"].Variables["AWS_ROLE_ARN"], "TMPDIR="+f.directory)
	buildScript := func(branch string) string {
		return "ID_TOKEN=" + f.issuer.CreateToken(oidctest.NewGitLabClaims(branch, "302")) + "\n" + strings.Join(pipeline["build"].Script, "\n")
	}
	require.Contains(t, f.runScript(buildScript("main")+"\naws sts get-caller-identity"), "arn:aws:sts::000000000000:assumed-role/protected/")
	f.requireWriter("main/artifact.tar", "role/protected project_path:example/app:ref_type:branch:ref:main 302")
	// The next job has the same home directory (bug 1415).
	output, err := f.buildCommand(buildScript("feature")).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), `does not trust the value "false" of the claim "ref_protected"`)
}

func TestKubernetesTokenWithBoto3AndACredentialProcess(t *testing.T) {
	f := startJobFixture(t)
	f.writeFile("jwks.json", f.issuer.EncodeKeySet())
	f.writeFile("token", []byte(f.issuer.CreateToken(oidctest.NewKubernetesClaims("ci", "778a530c"))))
	f.copyTestData("boto3_web_identity.py")
	f.runScript("tenure role create pods --issuer " + f.issuer.URL + ` --jwks-file jwks.json --audience tenure --subject 'system:serviceaccount:*:runner' \
		--job-claim kubernetes.io.pod.uid --write 'cache/pods/${kubernetes.io.namespace}/' --max-session-duration 5m`)
	output := f.runScript("AWS_ROLE_ARN=arn:aws:iam::000000000000:role/pods AWS_WEB_IDENTITY_TOKEN_FILE=token python boto3_web_identity.py pods/ci/")
	require.Contains(t, output, ":assumed-role/pods/")
	f.writeFile(".aws/config", []byte("[default]\ncredential_process = tenure credentials --format process --role pods --token-file token\n"))
	f.runScript("aws s3 cp artifact.tar s3://cache/pods/ci/")
	f.requireWriter("pods/ci/artifact.tar", "role/pods system:serviceaccount:ci:runner 778a530c")
}

func TestBazelWithACredentialHelperAndVerifiedContent(t *testing.T) {
	f := startJobFixture(t)
	for _, name := range []string{"BUILD", "WORKSPACE", "rules.bzl", ".bazelrc"} {
		f.copyTestData("bazel/" + name)
	}
	f.writeFile("token", []byte(f.issuer.CreateToken(oidctest.NewGitHubClaims("", "8812"))))
	f.runScript("mv bazel first; cp -r first second")
	build := `token_file=$HOME/token; bazel() { command bazel --output_base="$PWD.output" "$@"; }; trap 'chmod -R u+w "$PWD.output"' EXIT` + "\n" +
		readPageSnippet(t, "jobs.md", "Bazel")
	// A server would keep the job's credentials for the next job (bug 1416).
	require.Contains(t, build, "bazel --batch build")
	require.NotContains(t, f.runScript("cd first; "+build), "remote cache hit")
	require.Contains(t, f.runScript("cd second; BAZEL_CACHE_URL=$AWS_ENDPOINT_URL/cache/main/bazel\n"+build), "2 remote cache hit")
	require.Regexp(t, `[1-9]\d* objects.* read the 0 `, f.runScript("tenure rule check cache/main/bazel/cas/"))
}
