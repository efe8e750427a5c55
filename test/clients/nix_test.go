package clients_test

import (
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// useOwnNixStore sets store_path to the file "content", in a store under the current directory.
const useOwnNixStore = `export NIX_REMOTE="local?root=$PWD/root" XDG_CACHE_HOME=$PWD/nix-cache NIX_CONF_DIR=$PWD; trap 'chmod -R u+w .' EXIT
	echo 'substituters =' >nix.conf; store_path=$(nix-store --add content)` + "\n"

// buildNixDownload returns a script that downloads store_path from the snippet's cache, as a machine that has never used it.
func (f *fixture) buildNixDownload() string {
	cacheURL := regexp.MustCompile(`--to (\S+)`).FindStringSubmatch(f.readSnippet("Nix"))[1]
	return f.readSetup("Nix", "for attempt") + `other=$(mktemp -d "$PWD/other.XXXXXX"); export NIX_REMOTE="local?root=$other" XDG_CACHE_HOME=$other
		nix copy --option netrc-file "$PWD/netrc" --no-check-sigs --from ` + cacheURL + ` "$store_path"; cmp content "$other$store_path"`
}

func selectNextNixCache(script string) string {
	return strings.ReplaceAll(script, "/registry/nix/1", "/registry/nix/2")
}

// The uploader keeps its local record of the first cache, and the two store paths share one archive.
func TestNixCacheIsCompleteAfterFreeingSpace(t *testing.T) {
	f := startFixture(t)
	f.writeFile("content", []byte("content\n"))
	f.runScript(f.readSnippet("Settings for build tools"))
	selectSecondPath := "cp content second; store_path=$(nix-store --add second)\n"
	f.runScript(useOwnNixStore + f.readSnippet("Nix"))
	f.runScript(useOwnNixStore + selectSecondPath + selectNextNixCache(f.readSnippet("Nix")))
	f.runScript(f.readSnippet("Freeing the space of Nix"))
	require.Empty(t, f.listKeys("registry", "nix/1/"))

	download := f.createKey("--read", "registry/nix/") + selectNextNixCache(f.buildNixDownload())
	f.runScript(useOwnNixStore + selectSecondPath + download)
	f.runScript(useOwnNixStore + selectNextNixCache(f.readSnippet("Nix")) + download)
}

// This is the last check of TestNixCacheIsCompleteAfterFreeingSpace, with expiry in place of the manual's procedure.
func TestExpiryBreaksANixCache(t *testing.T) {
	f := startFixture(t)
	f.writeFile("content", []byte("content\n"))
	f.runScript(f.readSnippet("Settings for build tools"))
	download := f.createKey("--read", "registry/nix/") + f.buildNixDownload()
	upload := useOwnNixStore + "echo 'narinfo-cache-positive-ttl = 0' >>nix.conf\n" + f.readSnippet("Nix")
	f.runScript(upload + download)
	f.runScript("tenure bucket set registry --expire-after 1s --yes")
	require.Eventually(t, func() bool { return len(f.listKeys("registry", "nix/")) == 0 }, time.Minute, 100*time.Millisecond)
	f.runScript("tenure bucket set registry --expire-after 0\n" + upload)
	output, err := f.buildCommand(useOwnNixStore + download).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "does not appear to be a binary cache")
}

func TestNixUploadSurvivesLostReplies(t *testing.T) {
	f := startFixture(t)
	f.writeFile("content", []byte("content\n"))
	f.runScript(f.readSnippet("Settings for build tools"))
	var paths sync.Map
	endpoint, dropCount := f.startLossyProxy(func(response *http.Response) bool {
		_, isRetry := paths.LoadOrStore(response.Request.URL.Path, true)
		return !isRetry && strings.Contains(response.Request.URL.Path, ".nar")
	})
	f.runScript("AWS_ENDPOINT_URL=" + endpoint + "\n" + useOwnNixStore + f.readSnippet("Nix"))
	require.EqualValues(t, 2, dropCount.Load(), "the archive and its .narinfo")
	f.runScript(useOwnNixStore + f.buildNixDownload())
}
