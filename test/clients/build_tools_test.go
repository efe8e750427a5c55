package clients_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/tools/s3client"
)

// createKey returns a shell command that selects a new access key with the given grants.
func (f *fixture) createKey(flags ...string) (exportCommand string) {
	output, err := f.RunCommand(append([]string{"key", "create", "--json"}, flags...)...)
	require.NoError(f.t, err)
	var created struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	require.NoError(f.t, json.Unmarshal([]byte(output), &created))
	return "export AWS_ACCESS_KEY_ID=" + created.AccessKey + " AWS_SECRET_ACCESS_KEY=" + created.SecretKey + "\n"
}

func TestCcache(t *testing.T) {
	f := startFixture(t)
	f.writeFile("main.c", []byte("int main(void) { return 0; }\n"))
	compileWith := func(exportCommand string) (statistics string) {
		return f.runScript("rm -rf main.o local-cache; export CCACHE_DIR=$PWD/local-cache\n" + exportCommand + f.readSnippet("ccache") + "test -s main.o; ccache --print-stats")
	}
	writer, reader, outsider := f.createKey("--write", "cache/ccache/"), f.createKey("--read", "cache/ccache/"), f.createKey("--write", "cache/other/")
	require.Contains(t, compileWith(reader), "remote_storage_hit\t0\n")
	require.Contains(t, compileWith(writer), "remote_storage_hit\t0\n", "the reader must not have stored an entry")
	require.Contains(t, compileWith(reader), "remote_storage_hit\t1\n")
	require.Contains(t, compileWith(outsider), "remote_storage_hit\t0\n")
}

func TestGradle(t *testing.T) {
	f := startFixture(t)
	f.writeFile("settings.gradle", []byte(f.readSnippet("Gradle")+"buildCache.local.enabled = false\n"))
	f.copyTestData("build.gradle")
	writer := f.createKey("--write", "cache/gradle/")
	t.Cleanup(func() { f.runScript("gradle --gradle-user-home gradle-home --stop") })
	const build = "rm -rf build .gradle; gradle --gradle-user-home gradle-home --build-cache --console plain generate; grep -q generated build/output.txt"
	require.NotContains(t, f.runScript(writer+build), "FROM-CACHE")
	require.Contains(t, f.runScript(writer+build), ":generate FROM-CACHE")

	// The task "first" misses, and a refused upload of its output would turn the cache off.
	reader := f.createKey("--read", "cache/gradle/") + "export GRADLE_CACHE_READ_ONLY=1\n"
	require.Contains(t, f.runScript(reader+strings.Replace(build, "plain generate", "plain first generate", 1)), ":generate FROM-CACHE")
}

func buildWheel(t *testing.T) []byte { return buildWheelVersion(t, "1.0") }

func buildWheelVersion(t *testing.T, version string) []byte {
	var wheel bytes.Buffer
	archive := zip.NewWriter(&wheel)
	for name, content := range map[string]string{
		"demo.py":                     "VERSION: str = '1.0'\n",
		"demo-1.0.dist-info/METADATA": "Metadata-Version: 2.1\nName: demo\nVersion: 1.0\n",
		"demo-1.0.dist-info/WHEEL":    "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
		"demo-1.0.dist-info/RECORD":   "",
	} {
		member, err := archive.Create(strings.Replace(name, "demo-1.0", "demo-"+version, 1))
		require.NoError(t, err)
		_, err = member.Write([]byte(strings.Replace(content, "demo\nVersion: 1.0", "demo\nVersion: "+version, 1)))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return wheel.Bytes()
}

func TestPip(t *testing.T) {
	f := startFixture(t)
	f.writeFile("demo-1.0-py3-none-any.whl", buildWheel(t))
	f.environment = append(f.environment, "PIP_TARGET=installed", "PIP_NO_CACHE_DIR=1", "PIP_NO_INPUT=1", "PIP_CONFIG_FILE=/dev/null")
	f.runScript(f.readSnippet("pip") + `
		test -s installed/demo.py; rm -r installed
		tenure public delete registry/simple/
		timeout 60 sh -c 'while curl -sf "$AWS_ENDPOINT_URL/registry/simple/demo/"; do sleep 0.1; done'
		if pip install --index-url "$AWS_ENDPOINT_URL/registry/simple/" demo; then exit 1; fi
		` + f.createKey("--read", "registry/simple/") + `
		pip install --index-url "http://$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY@${AWS_ENDPOINT_URL#*://}/registry/simple/" demo
		test -s installed/demo.py`)
}

// pip takes all of these names for one wheel. The first is stored as the manual's earlier snippet stored it.
func TestPublishedWheelIsNotReplacedUnderAnotherSpelling(t *testing.T) {
	f := startFixture(t)
	client := f.NewClient("registry")
	sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: "simple/my-demo/My.Demo-1.0-py3-none-any.whl", Body: []byte("first")})
	f.runScript(`publish() { printf "$2" >"$1-py3-none-any.whl"; publish_wheel.py "$1-py3-none-any.whl"; }
		publish MY_demo-2.0 first
		for name in my_demo-1.0 My_Demo-1.0 my_demo-1.0.0 my_demo-2.0 my.Demo-2.0 my_demo-2 my_demo-02.0.0; do
			if publish $name second 2>log; then exit 1; fi; grep 'already published' log
			publish $name first
		done
		publish my_demo-20 second
		(publish my_demo-3 first || touch refused) & (publish my_demo-3.0 second || touch refused); wait; test -e refused`)
	page := sendRequest(t, client, &s3client.Request{Method: http.MethodGet, Key: "simple/my-demo/"}).Body
	require.Equal(t, 4, bytes.Count(page, []byte("<a ")), "%s", page)
}

// The wheel of version 3.0.rc1 is stored as the manual's earlier snippet stored it.
func TestWheelWithoutACanonicalNameReplacesNone(t *testing.T) {
	f := startFixture(t)
	client := f.NewClient("registry")
	sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: "simple/demo/demo-3.0.rc1-py3-none-any.whl", Body: []byte("first")})
	f.runScript(`publish_name() { printf "$2" >"demo-$1.whl"; publish_wheel.py "demo-$1.whl"; }
		require_refusal() { if publish_name "$1" second 2>log; then echo "accepted $1"; exit 1; fi; grep "$2" log; }
		for version in v1.0 '0!1.0' 1.0.rc1 1.0c1 1.0alpha1 1.0rc 1.0post1 1.0.rev1 1.0_1 1.0dev1 1.0.dev 1.0+a_b '1.0 ' 1.0-01; do
			require_refusal "$version-py3-none-any" 'not canonical'
		done
		publish_name 1.0-py2.py3-none-any first
		require_refusal 1.0-py3.py2-none-any 'already published'
		require_refusal 1.0-py2.py3.py3-none.none-any 'already published'
		publish_name 1.0-cp311-abi3-manylinux_2_17_x86_64.manylinux2014_x86_64 first
		require_refusal 1.0-cp311-abi3-manylinux2014_x86_64.manylinux_2_17_x86_64 'already published'
		require_refusal 3.0rc1-py3-none-any 'not canonical'
		publish_name 3.0.1-py3-none-any first
		publish_name '1!2.0rc1.post2.dev3+local.4-5a-py3-none-any' first`)
}

// PEP 440 ignores leading zeros only in those segments of a local version that are entirely numeric.
func TestWheelsWithDistinctLocalVersionsArePublished(t *testing.T) {
	startFixture(t).runScript(`publish_version() { printf "$1" >"demo-$1-py3-none-any.whl"; publish_wheel.py "demo-$1-py3-none-any.whl"; }
		for version in 1.0+g0a01 1.0+g0a1 1.0+01a 1.0+1a 1.0+a.1.0; do publish_version $version; done
		for version in 1.0+a.01.0 1.0+a.1.00 01.0+G0A01; do
			if publish_version $version 2>log; then echo "accepted $version"; exit 1; fi; grep 'already published' log
		done`)
}

func TestPipIndexKeepsEveryWheel(t *testing.T) {
	f := startFixture(t)
	f.environment = append(f.environment, "PIP_NO_CACHE_DIR=1", "PIP_NO_INPUT=1", "PIP_CONFIG_FILE=/dev/null")
	versions := []string{"1.0", "1.1", "1.2+local.1", "1.3", "1.4", "2.0"}
	var publications sync.WaitGroup
	for _, version := range versions {
		f.writeFile(version+"/demo-"+version+"-py3-none-any.whl", buildWheelVersion(t, version))
		script := "cd " + version + "; export PIP_TARGET=installed\n" + strings.ReplaceAll(f.readSnippet("pip"), "demo-1.0", "demo-"+version)
		publications.Go(func() {
			output, err := f.buildCommand(script).CombinedOutput()
			assert.NoError(t, err, "%s", output)
		})
	}
	publications.Wait()
	output := f.runScript(`pip index versions --index-url "$AWS_ENDPOINT_URL/registry/simple/" demo`)
	require.Contains(t, output, "2.0, 1.4, 1.3, 1.2+local.1, 1.1, 1.0")
	f.runScript(`pip install --target installed --index-url "$AWS_ENDPOINT_URL/registry/simple/" demo==1.2+local.1
		cd 1.0; publish_wheel.py *.whl; echo >>demo-1.0-py3-none-any.whl
		if publish_wheel.py *.whl 2>log; then exit 1; fi; grep 'already published' log`)
}
