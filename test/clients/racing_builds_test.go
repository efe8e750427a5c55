package clients_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/tools/s3client"
)

const racerCount = 2

// buildFixture has the settings that the manual recommends. Its tools connect through a proxy that can make their uploads race.
type buildFixture struct {
	*fixture
	directoryCount atomic.Int32

	mutex sync.Mutex
	// barriers is nil unless builds race. It holds each upload until every racer has sent one for that path.
	barriers map[string]*uploadBarrier
	// refusals lists the responses with an error other than a miss or a challenge.
	refusals []string
}

type uploadBarrier struct {
	arrivalCount int
	isComplete   chan struct{}
}

func startBuildFixture(t *testing.T) *buildFixture {
	f := &buildFixture{fixture: startFixture(t)}
	f.runScript(f.readSnippet("Settings for build tools"))
	target, err := url.Parse(f.endpoint)
	require.NoError(t, err)
	server := httptest.NewServer(&httputil.ReverseProxy{
		Transport: &http.Transport{DisableCompression: true}, ModifyResponse: f.recordRefusal,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
			f.waitForRacers(request.In)
		},
	})
	t.Cleanup(server.Close)
	f.environment = append(f.environment, "AWS_ENDPOINT_URL="+server.URL, "NPM_ENDPOINT_URL="+server.URL)
	return f
}

func (f *buildFixture) waitForRacers(request *http.Request) {
	f.mutex.Lock()
	if f.barriers == nil || request.Method != http.MethodPut {
		f.mutex.Unlock()
		return
	}
	barrier := f.barriers[request.URL.Path]
	if barrier == nil {
		barrier = &uploadBarrier{isComplete: make(chan struct{})}
		f.barriers[request.URL.Path] = barrier
	}
	if barrier.arrivalCount++; barrier.arrivalCount == racerCount {
		close(barrier.isComplete)
	}
	f.mutex.Unlock()
	select {
	case <-barrier.isComplete:
	case <-time.After(clustertest.ReadyTimeout):
		f.t.Errorf("only one build uploaded %s", request.URL.Path)
	}
}

func (f *buildFixture) recordRefusal(response *http.Response) error {
	if status := response.StatusCode; status >= 400 && status != http.StatusNotFound && status != http.StatusUnauthorized {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.refusals = append(f.refusals, fmt.Sprint(status, " ", response.Request.Method, " ", response.Request.URL.Path))
	}
	return nil
}

func (f *buildFixture) takeRefusals() (refusals []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	refusals, f.refusals = f.refusals, nil
	return refusals
}

// tryBuild runs script in a new copy of the directory "project".
func (f *buildFixture) tryBuild(script string) (string, error) {
	directory := fmt.Sprint("build-", f.directoryCount.Add(1))
	output, err := f.buildCommand(fmt.Sprintf("cp -r project %[1]s; cd %[1]s\n%s", directory, script)).CombinedOutput()
	return string(output), err
}

func (f *buildFixture) runBuild(script string) string {
	output, err := f.tryBuild(script)
	assert.NoError(f.t, err, "%s\n%s", script, output)
	return output
}

// raceBuilds returns the outputs of builds that all miss, and then all upload the same keys.
func (f *buildFixture) raceBuilds(script string) []string {
	setBarriers := func(barriers map[string]*uploadBarrier) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.barriers = barriers
	}
	barriers, outputs := map[string]*uploadBarrier{}, make([]string, racerCount)
	setBarriers(barriers)
	var group sync.WaitGroup
	for index := range outputs {
		group.Go(func() { outputs[index] = f.runBuild(script) })
	}
	group.Wait()
	setBarriers(nil)
	require.NotEmpty(f.t, barriers, "the builds uploaded nothing: %s", outputs)
	return outputs
}

func (f *fixture) listKeys(bucket, prefix string) (keys []string) {
	require.NoError(f.t, f.NewClient(bucket).ListObjects(f.t.Context(), s3client.ListInput{Prefix: prefix}, func(entry s3client.ListEntry) { keys = append(keys, entry.Key) }))
	return keys
}

// removeAll gives bucket the limits until it is empty, and then applies restoredLimits.
func (f *buildFixture) removeAll(bucket, limits, restoredLimits string) {
	require.NotEmpty(f.t, f.listKeys(bucket, ""))
	f.runScript("tenure bucket set --yes " + bucket + " " + limits)
	require.Eventually(f.t, func() bool { return len(f.listKeys(bucket, "")) == 0 }, clustertest.ReadyTimeout, 200*time.Millisecond)
	f.runScript("tenure bucket set " + bucket + " " + restoredLimits)
}

// evictAll shrinks the cache until it is empty, and then restores its size.
func (f *buildFixture) evictAll() {
	f.runScript(`curl --fail --silent --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -X PUT --data newest "$AWS_ENDPOINT_URL/cache/newest"`)
	f.removeAll("cache", "--cache-size 1B --cache-min-age 1s", "--cache-size 1GiB")
}

// checkCache requires that racing builds are not refused, and that eviction costs one miss. A build prints hitText if it was served from the cache.
func (f *buildFixture) checkCache(script, hitText string) {
	for _, output := range f.raceBuilds(script) {
		require.NotContains(f.t, output, hitText)
	}
	require.Contains(f.t, f.runBuild(script), hitText)
	f.evictAll()
	require.NotContains(f.t, f.runBuild(script), hitText)
	require.Contains(f.t, f.runBuild(script), hitText)
	require.Empty(f.t, f.takeRefusals())
}

func TestCcacheWithRacesAndEviction(t *testing.T) {
	f := startBuildFixture(t)
	f.writeFile("project/main.c", []byte("#include \"value.h\"\nint main(void) { return VALUE; }\n"))
	f.writeFile("project/value.h", []byte("#define VALUE 0\n"))
	const directHit = "\ndirect_cache_hit\t1\n"
	build := "export CCACHE_DIR=$PWD/local-cache CCACHE_SLOPPINESS=include_file_mtime,include_file_ctime\n" + f.readSnippet("ccache") + "test -s main.o; ccache --print-stats"
	f.checkCache(build, directHit)
	// Another header extends the manifest of the same source.
	f.writeFile("project/value.h", []byte("#define VALUE 1\n"))
	require.NotContains(t, f.runBuild(build), directHit)
	require.Contains(t, f.runBuild(build), directHit)
}

func TestSccacheWithRacesAndEviction(t *testing.T) {
	f := startBuildFixture(t)
	f.writeFile("project/main.c", []byte("int main(void) { return 0; }\n"))
	// The server writes to the cache after the compiler has returned.
	f.checkCache("export SCCACHE_SERVER_UDS=$PWD/socket; trap 'sccache --stop-server' EXIT\n{\n"+f.readSnippet("sccache")+`} >server.log 2>&1
		sccache cc -c main.c; test -s main.o
		timeout 60 sh -c 'until sccache --show-stats --stats-format json | grep -E "\"(cache_writes|cache_write_errors)\":1|cache_hits\":.\"counts\":.\"C"; do sleep 0.05; done'`,
		`"cache_hits":{"counts":{"C/C++":1}`)
}

func TestGradleWithRacesAndEviction(t *testing.T) {
	f := startBuildFixture(t)
	f.copyTestData("build.gradle")
	f.writeFile("project/settings.gradle", []byte(f.readSnippet("Gradle")+"buildCache.local.enabled = false\nrootProject.name = 'project'\n"))
	f.runScript("mv build.gradle project")
	const gradle = `gradle --gradle-user-home "$HOME/gradle-home" `
	t.Cleanup(func() { f.runScript(gradle + "--stop") })
	f.checkCache(gradle+"--build-cache --console plain generate; grep -q generated build/output.txt", ":generate FROM-CACHE")
}

func TestBazelWithRacesAndEviction(t *testing.T) {
	f := startBuildFixture(t)
	f.runScript("mkdir project")
	for _, name := range []string{"BUILD", "WORKSPACE", "rules.bzl", ".bazelrc"} {
		f.copyTestData("bazel/" + name)
	}
	f.runScript("cp -r bazel/. project")
	build := `bazel() { command bazel --batch --output_base="$PWD.output" "$@"; }; trap 'chmod -R u+w "$PWD.output"' EXIT` + "\n" + f.readSnippet("Bazel") + "grep -q first bazel-bin/second.txt"
	const hitText = "2 remote cache hit"
	f.checkCache(build, hitText)

	evictBlobs := func() {
		for _, key := range f.listKeys("cache", "bazel/cas/") {
			f.runScript(`curl --fail --silent --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -X DELETE "$AWS_ENDPOINT_URL/cache/` + key + `"`)
		}
	}
	evictBlobs()
	require.NotEmpty(t, f.listKeys("cache", "bazel/ac/"))
	require.NotContains(t, f.runBuild(build), "remote cache hit")
	require.Contains(t, f.runBuild(build), hitText)
	require.Empty(t, f.takeRefusals())
}

// Bazel and ccache send the credentials of the URL with their first request, so "http" would expose them before a TLS port can refuse it.
func TestCacheSnippetsKeepTheSchemeOfTheEndpoint(t *testing.T) {
	f := startBuildFixture(t)
	for _, scheme := range []string{"http", "https"} {
		setup := "bazel() { cat .bazelrc; }; rm -f .bazelrc; AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY=secret AWS_ENDPOINT_URL=" + scheme + "://localhost:9000\n"
		require.Contains(t, f.runScript(setup+f.readSnippet("Bazel")), "--remote_cache="+scheme+"://id:secret@localhost:9000/cache/bazel")
		setup += "ccache() { printenv CCACHE_REMOTE_STORAGE; }\n"
		require.Contains(t, f.runScript(setup+f.readSnippet("ccache")), scheme+"://id:secret@localhost:9000/cache/ccache")
	}
}

func TestNixWithRacesAndEviction(t *testing.T) {
	f := startBuildFixture(t)
	f.writeFile("project/content", []byte("content\n"))
	upload, download := useOwnNixStore+f.readSnippet("Nix"), useOwnNixStore+f.buildNixDownload()
	f.raceBuilds(upload)
	f.evictAll()
	f.runBuild(download)

	f.runScript(f.readSnippet("Freeing the space of Nix"))
	require.Empty(t, f.listKeys("registry", ""))
	output, err := f.tryBuild(download)
	require.Error(t, err, output)
	f.raceBuilds(selectNextNixCache(upload))
	f.runBuild(selectNextNixCache(download))
	require.Empty(t, f.takeRefusals())
}

func TestNpmWithRacesAndEviction(t *testing.T) {
	const publisherCount, versionCount = 6, 3
	f := startBuildFixture(t)
	f.runScript("mkdir project")
	writePackage := func(version int, content string) string {
		return fmt.Sprintf(`echo '{"name": "demo", "version": "1.%d.0"}' >package.json; echo %s >index.js`+"\n", version, content)
	}
	// Two publishers with different contents race for each version.
	outputs, failures := make([]string, publisherCount), make([]error, publisherCount)
	var group sync.WaitGroup
	for index := range publisherCount {
		group.Go(func() {
			outputs[index], failures[index] = f.tryBuild(writePackage(index%versionCount, fmt.Sprint("publisher-", index)) + f.readSnippet("Publishing for npm"))
		})
	}
	group.Wait()
	refusals := f.takeRefusals()
	require.Empty(t, slices.DeleteFunc(refusals, func(refusal string) bool { return refusal == "412 PUT /registry/npm/demo" }))
	require.Equal(t, "1.2.0", f.readNpmIndex("demo").Tags["latest"])

	configure := "export npm_config_cache=$PWD/npm-cache\n" + f.readSetup("npm", "npm install")
	// Unlike an installation, npm publish takes only a token for the exact URL of the registry.
	output, err := f.tryBuild(writePackage(9, "blind") + configure + `sed -n "s,/registry/:,/registry/npm/:,p" .npmrc >token; cat token >>.npmrc; npm publish`)
	require.Error(t, err, output)
	require.Equal(t, []string{"403 PUT /registry/npm/demo"}, f.takeRefusals(), output)

	f.evictAll()
	f.runBuild("echo {} >package.json; export npm_config_cache=$PWD/npm-cache\n" + f.readSnippet("npm") + "test -s node_modules/demo/index.js")
	for index, failure := range failures {
		require.NotEqual(t, failure == nil, failures[(index+versionCount)%publisherCount] == nil, "each version has one publisher")
		if failure == nil {
			f.runBuild(fmt.Sprintf("echo {} >package.json\n%snpm install demo@1.%d.0; grep -x publisher-%d node_modules/demo/index.js", configure, index%versionCount, index))
		} else {
			require.Contains(t, outputs[index], "is already published")
		}
	}
	output, err = f.tryBuild("echo {} >package.json; AWS_SECRET_ACCESS_KEY=wrong\n" + configure + "npm install demo")
	require.Error(t, err)
	require.Contains(t, output, "E401")
	require.Empty(t, f.takeRefusals())
}
