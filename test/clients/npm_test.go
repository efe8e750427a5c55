package clients_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/tools/s3client"
)

type npmIndex struct {
	Tags     map[string]string          `json:"dist-tags"`
	Versions map[string]json.RawMessage `json:"versions"`
}

func (f *fixture) readNpmIndex(name string) (index npmIndex) {
	response := sendRequest(f.t, f.NewClient("registry"), &s3client.Request{Method: http.MethodGet, Key: "npm/" + name})
	require.NoError(f.t, json.Unmarshal(response.Body, &index))
	return index
}

// buildNpmPublish returns a script that publishes a package with the given members of package.json, from a new directory.
func (f *fixture) buildNpmPublish(members string) string {
	return `cd "$(mktemp -d "$PWD/package.XXXXXX")"; echo '{` + members + "}' >package.json\n" + f.readSnippet("Publishing for npm")
}

// installNpmPackage installs a package in a new project, and returns its version. All calls share one npm cache.
func (f *fixture) installNpmPackage(name string) string {
	return f.runScript(`cd "$(mktemp -d "$PWD/project.XXXXXX")"; echo {} >package.json; export npm_config_cache=$HOME/installer-cache` + "\n" +
		f.readSetup("npm", "npm install") + fmt.Sprintf(`npm install --silent %[1]s; node -e 'process.stdout.write(require("%[1]s/package.json").version)'`, name))
}

func startNpmFixture(t *testing.T) *fixture {
	f := startFixture(t)
	f.runScript(f.readSnippet("Settings for build tools"))
	return f
}

func TestNpmLatestIsTheHighestRelease(t *testing.T) {
	f := startNpmFixture(t)
	for _, members := range []string{
		`"version": "2.9.0"`,
		`"version": "2.10.0", "scripts": {"prepack": "echo compiled", "prepublishOnly": "touch built.js", "postpack": "test -e built.js"}`,
		`"version": "3.0.0-beta.1", "publishConfig": {"tag": "next"}`,
		`"version": "3.0.0-beta.2"`,
		`"version": "2.9.1+build.5"`,
	} {
		f.runScript(f.buildNpmPublish(`"name": "@scope/demo", ` + members))
	}
	index := f.readNpmIndex("@scope/demo")
	require.Equal(t, map[string]string{"latest": "2.10.0", "next": "3.0.0-beta.1"}, index.Tags)
	require.ElementsMatch(t, []string{"2.9.0", "2.9.1", "2.10.0", "3.0.0-beta.1", "3.0.0-beta.2"}, slices.Collect(maps.Keys(index.Versions)))
	require.Equal(t, "2.10.0", f.installNpmPackage("@scope/demo"))
}

func TestNpmLatestNeverMovesBelowAPrerelease(t *testing.T) {
	f := startNpmFixture(t)
	f.runScript(f.buildNpmPublish(`"name": "demo", "version": "3.0.0-rc.1", "publishConfig": {"tag": "latest"}`))
	for _, step := range [][2]string{{"1.9.1", "3.0.0-rc.1"}, {"3.1.0-rc.1", "3.0.0-rc.1"}, {"3.0.0", "3.0.0"}} {
		f.runScript(f.buildNpmPublish(`"name": "demo", "version": "` + step[0] + `"`))
		require.Equal(t, step[1], f.readNpmIndex("demo").Tags["latest"], "after %s", step[0])
	}
}

func TestFailedNpmPublishChangesNothing(t *testing.T) {
	f := startNpmFixture(t)
	for cause, script := range map[string]string{
		"AccessDenied":     f.createKey("--write", "registry/npm/") + f.buildNpmPublish(`"name": "demo", "version": "1.0.0"`),
		"private":          f.buildNpmPublish(`"name": "demo", "version": "1.0.0", "private": true`),
		"prepublishOnly":   f.buildNpmPublish(`"name": "demo", "version": "1.0.0", "scripts": {"prepublishOnly": "false"}`),
		"'pack'":           f.buildNpmPublish(`"name": "demo", "version": "1.0.0", "scripts": {"prepack": "false"}`),
		"semantic version": f.buildNpmPublish(`"name": "demo", "version": "1.0"`),
		"'1.0.00'":         f.buildNpmPublish(`"name": "demo", "version": "1.0.00"`),
		"'1.0.0-rc.01'":    f.buildNpmPublish(`"name": "demo", "version": "1.0.0-rc.01"`),
		"NPM_ENDPOINT_URL": "unset NPM_ENDPOINT_URL\n" + f.buildNpmPublish(`"name": "demo", "version": "1.0.0"`),
	} {
		output, err := f.buildCommand(script).CombinedOutput()
		require.Error(t, err, "%s: %s", cause, output)
		require.Contains(t, string(output), cause)
		require.Empty(t, f.listKeys("registry", ""), cause)
	}
}

// The publisher uses another address than the installer, and loses the first reply to each write.
func TestNpmPublishThroughAnotherAddress(t *testing.T) {
	f := startNpmFixture(t)
	var paths sync.Map
	endpoint, dropCount := f.startLossyProxy(func(response *http.Response) bool {
		_, isRetry := paths.LoadOrStore(response.Request.URL.Path, true)
		return !isRetry
	})
	f.runScript("export AWS_ENDPOINT_URL=" + endpoint + "\n" + f.buildNpmPublish(`"name": "demo", "version": "1.0.0"`))
	require.EqualValues(t, 2, dropCount.Load(), "the tarball and the index")
	require.Equal(t, "1.0.0", f.installNpmPackage("demo"))
}

func TestNpmInstallsANewVersionAtOnce(t *testing.T) {
	f := startNpmFixture(t)
	// This index has no Cache-Control.
	sendRequest(t, f.NewClient("registry"), &s3client.Request{
		Method: http.MethodPut, Key: "npm/demo", IfAbsent: true, Body: []byte(`{"name": "demo", "versions": {}, "dist-tags": {}}`),
	})
	// npm derives a heuristic lifetime from the age of the index.
	endpoint := f.startProxy(func(response *http.Response) error {
		if strings.HasPrefix(response.Request.URL.Path, "/registry/npm/") {
			response.Header.Set("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
		}
		return nil
	})
	f.environment = append(f.environment, "NPM_ENDPOINT_URL="+endpoint)
	for _, version := range []string{"1.0.0", "1.1.0"} {
		f.runScript(f.buildNpmPublish(`"name": "demo", "version": "` + version + `"`))
		require.Equal(t, version, f.installNpmPackage("demo"))
	}
}

// A registry derives these members of an index entry from the tarball, and npm relies on them.
func TestNpmInstallsShrinkwrappedVersionsAndCommands(t *testing.T) {
	f := startNpmFixture(t)
	f.runScript(f.buildNpmPublish(`"name": "library", "version": "1.0.0"`))
	f.runScript(`cd "$(mktemp -d "$PWD/package.XXXXXX")"; mkdir bin; echo '#!/bin/sh' >bin/run
echo '{"name": "tool", "version": "1.0.0", "dependencies": {"library": "^1.0.0"}, "directories": {"bin": "./bin"}}' >package.json
` + f.readSetup("npm", "npm install") + "npm install --silent; npm shrinkwrap --silent\n" + f.readSnippet("Publishing for npm"))
	f.runScript(f.buildNpmPublish(`"name": "library", "version": "1.1.0"`))
	output := f.runScript(`cd "$(mktemp -d "$PWD/project.XXXXXX")"; echo {} >package.json` + "\n" +
		f.readSetup("npm", "npm install") + "npm install --silent --prefer-online tool; npm ls --all; test -e node_modules/.bin/run")
	require.Contains(t, output, "library@1.0.0")
}

// npm would resolve such a tag as a range, and so install another version.
func TestNpmPublishRefusesATagThatIsAVersionRange(t *testing.T) {
	f := startNpmFixture(t)
	for _, tag := range []string{"1.x", "v2", "^1"} {
		output, err := f.buildCommand(f.buildNpmPublish(`"name": "demo", "version": "1.0.0", "publishConfig": {"tag": "` + tag + `"}`)).CombinedOutput()
		require.Error(t, err, tag)
		require.Contains(t, string(output), "version range")
	}
	f.runScript(f.buildNpmPublish(`"name": "demo", "version": "1.0.0", "publishConfig": {"tag": "v1-lts"}`))
}

func TestNpmInstallsNothingThatWasPublishedAfterItsCutoff(t *testing.T) {
	f := startNpmFixture(t)
	f.runScript(f.buildNpmPublish(`"name": "demo", "version": "1.0.0"`))
	f.runScript("echo {} >package.json\n" + f.readSetup("npm", "npm install") + `true
		if npm install --before 2020-01-01 demo; then exit 1; fi
		npm install --before 2200-01-01 demo`)
}
