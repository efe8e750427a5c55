package clients_test

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"

	"tenure/internal/platform/knownissue"
)

func TestSccacheRecipeLeavesNoServerForTheNextJob(t *testing.T) {
	f := startFixture(t)
	f.writeFile("main.c", []byte("int main(void) { return 0; }\n"))
	// Both jobs inherit an abstract socket in place of the default port, which parallel tests would share. Unlike a file, a second server cannot replace it.
	f.environment = append(f.environment, `SCCACHE_SERVER_UDS=\x00`+rand.Text())
	t.Cleanup(func() { _ = f.buildCommand("sccache --stop-server").Run() }) // It fails if no server remains.
	recipe := strings.Split(f.readSnippet("sccache"), "snippet_status=")[0]
	startJob := "{\n" + recipe + "} >>server.log 2>&1\n"
	f.runScript(startJob + "sccache cc -c main.c")

	var violation error
	if !strings.Contains(f.runScript(startJob+"sccache --show-stats --stats-format json"), `"compile_requests":0`) {
		violation = errors.New("the second job uses the first job's server, which has that job's credentials")
	}
	knownissue.Check(t, 1425, violation)
}
