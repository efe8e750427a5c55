package clients_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

var (
	bazel9Directory = flag.String("bazel9-directory", "", "the directory of Bazel 9's executable")
	bazelRoundCount = flag.Int("bazel-rounds", 0, "the number of builds in TestBazelDuringEvictionAndKills")
)

// bazelFixture builds testdata/bazel-cache as docs/bazel.md says, through a load balancer.
type bazelFixture struct {
	*fixture
	version    int
	buildCount int
	// forwardedBytes counts what Bazel has sent and received. The balancer calls injectFault once that exceeds faultBytes.
	forwardedBytes, faultBytes atomic.Int64
	injectFault                atomic.Pointer[func(gateway *localcluster.Process)]
}

func runWithEachBazel(t *testing.T, test func(*bazelFixture)) {
	t.Parallel()
	for _, version := range []int{7, 9} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			f := &bazelFixture{version: version, fixture: startFixture(t, func(settings *config.Config) { settings.Collection.Interval = "250ms" })}
			f.writeWorkspace()
			f.runScript(readPageSnippet(t, "bazel.md", "Setup"))
			f.environment = append(f.environment, "BAZEL_CACHE_URL=grpc://"+f.startBalancer())
			test(f)
		})
	}
}

// writeWorkspace gives Bazel 9 an empty module for each of its built-in dependencies, which it would download.
func (f *bazelFixture) writeWorkspace() {
	for _, name := range []string{"bazel-cache/BUILD", "bazel-cache/rules.bzl", "bazel/WORKSPACE", "bazel/.bazelrc"} {
		f.copyTestData(name)
	}
	if f.version == 7 {
		f.runScript("cp bazel/WORKSPACE bazel/.bazelrc bazel-cache")
		return
	}
	require.NotEmpty(f.t, *bazel9Directory, "pass -bazel9-directory")
	f.runScript(`cd bazel-cache; touch MODULE.bazel
		sed 's/--noenable_bzlmod/--lockfile_mode=off --registry=file:\/\/\/nonexistent/' ../bazel/.bazelrc >.bazelrc
		for module in apple_support buildozer platforms protobuf rules_cc rules_java rules_license rules_python rules_shell zlib; do
			mkdir ../$module; echo "module(name = '$module')" >../$module/MODULE.bazel; echo "common --override_module=$module=$HOME/$module" >>.bazelrc
		done`)
}

// startBalancer forwards each connection to the first gateway that accepts it.
func (f *bazelFixture) startBalancer() (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			for _, gateway := range f.GetProcesses(config.RoleGateway) {
				if server, err := net.Dial("tcp", gateway.GRPCAddress); err == nil {
					go f.forwardBytes(server, client, gateway)
					go f.forwardBytes(client, server, gateway)
					break
				}
			}
		}
	}()
	return listener.Addr().String()
}

func (f *bazelFixture) forwardBytes(destination io.WriteCloser, source io.Reader, gateway *localcluster.Process) {
	defer destination.Close()
	data := make([]byte, 32<<10)
	for count, err := source.Read(data); err == nil; count, err = source.Read(data) {
		if f.forwardedBytes.Add(int64(count)) > f.faultBytes.Load() {
			if inject := f.injectFault.Swap(nil); inject != nil {
				(*inject)(gateway)
			}
		}
		_, _ = destination.Write(data[:count])
	}
}

// tryBuild builds in a new directory with a new input, so the last action runs, and needs the outputs of all others.
func (f *bazelFixture) tryBuild() (string, error) {
	f.buildCount++
	executable := map[int]string{7: "bazel", 9: *bazel9Directory + "/bazel"}[f.version]
	output, err := f.buildCommand(fmt.Sprintf(`cp -r bazel-cache build-%[1]d; cd build-%[1]d; seq %[1]d >input.txt
		bazel() { command %[2]s --batch --output_base="$PWD.output" "$@"; }; trap 'chmod -R u+w "$PWD.output"; rm -r "$PWD.output"' EXIT
		%[3]s
		test "$(cat bazel-bin/total.txt)" = $((403640 + %[1]d))`, f.buildCount, executable, readPageSnippet(f.t, "bazel.md", "Building"))).CombinedOutput()
	return string(output), err
}

// tryBuildWithKills kills the build's gateway and an owner once byteCount have been transferred, and restarts them after the build.
func (f *bazelFixture) tryBuildWithKills(byteCount int64) (string, error) {
	owner, killed := f.FindOwner("cache", fmt.Sprint(f.buildCount)), make(chan *localcluster.Process, 1)
	f.faultBytes.Store(f.forwardedBytes.Load() + byteCount)
	f.injectFault.Store(new(func(gateway *localcluster.Process) {
		owner.Kill()
		gateway.Kill()
		killed <- gateway
	}))
	output, err := f.tryBuild()
	require.Nil(f.t, f.injectFault.Swap(nil), "the build has transferred too little:\n%s", output)
	f.Restart(owner)
	f.Restart(<-killed)
	return output, err
}

func (f *bazelFixture) requireBuild(output string, err error) string {
	f.t.Helper()
	require.NoError(f.t, err, output)
	require.NotContains(f.t, output, "WARNING: Remote Cache")
	return output
}

// writeFiller stores an object that nobody reads.
func writeFiller(t *testing.T, client *s3client.Client, size int) error {
	request := &s3client.Request{Method: http.MethodPut, Key: fmt.Sprint("filler/", rand.Uint64()), Body: make([]byte, size)}
	return client.Do(t.Context(), request, new(s3client.Response))
}

func TestBazelOverGRPC(t *testing.T) {
	runWithEachBazel(t, func(f *bazelFixture) {
		t := f.t
		require.NotContains(t, f.requireBuild(f.tryBuildWithKills(100_000)), "remote cache hit")
		require.Contains(t, f.requireBuild(f.tryBuildWithKills(100_000)), "40 remote cache hit")

		// The cache evicts the blobs, and the action results are stored again without them.
		client, entries := f.NewClient("cache"), map[string][]byte{}
		for _, key := range f.listKeys("cache", "bazel/ac/") {
			entries[key] = sendRequest(t, client, &s3client.Request{Method: http.MethodGet, Key: key}).Body
		}
		f.runScript("tenure bucket set --yes cache --cache-size 1B --cache-min-age 1s")
		f.WaitUntil("every blob is evicted", func() bool { return writeFiller(t, client, 1) == nil && len(f.listKeys("cache", "bazel/cas/")) == 0 })
		f.runScript("tenure bucket set cache --cache-size 1GiB")
		for key, entry := range entries {
			sendRequest(t, client, &s3client.Request{Method: http.MethodPut, Key: key, Body: entry})
		}
		require.NotContains(t, f.requireBuild(f.tryBuild()), "remote cache hit")
	})
}

// The cache turns over in about half a minute, and each build loses its gateway and an owner.
func TestBazelDuringEvictionAndKills(t *testing.T) {
	if *bazelRoundCount == 0 {
		t.Skip("pass -bazel-rounds")
	}
	runWithEachBazel(t, func(f *bazelFixture) {
		f.runScript("tenure bucket set --yes cache --cache-size 32MiB --cache-min-age 1s")
		client := f.NewClient("cache")
		var isDone atomic.Bool
		var filler sync.WaitGroup
		defer filler.Wait()
		defer isDone.Store(true)
		filler.Go(func() {
			for ; !isDone.Load(); time.Sleep(20 * time.Millisecond) {
				_ = writeFiller(f.t, client, 20<<10) // A kill may fail it.
			}
		})
		for round := range *bazelRoundCount {
			output := f.requireBuild(f.tryBuildWithKills(rand.Int64N(100_000)))
			_, summary, _ := strings.Cut(output, " processes: ")
			f.t.Logf("round %d: %s", round, strings.Split(summary, "\n")[0])
		}
		f.t.Log(f.runScript("tenure bucket list"))
	})
}
