package clients_test

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 1425. The first job ends without stopping its server, which has that job's credentials.
func TestSccacheRecipeLeavesNoServerForTheNextJob(t *testing.T) {
	f := startFixture(t)
	f.writeFile("main.c", []byte("int main(void) { return 0; }\n"))
	// Both jobs inherit an abstract socket in place of the default port, which parallel tests would share. Unlike a file, a second server cannot replace it.
	f.environment = append(f.environment, `SCCACHE_SERVER_UDS=\x00`+rand.Text())
	t.Cleanup(func() {
		f.runScript(`while read -r path; do SCCACHE_SERVER_UDS=$path sccache --stop-server; done <sockets`)
	})
	recipe := strings.Split(f.readSnippet("sccache"), "snippet_status=")[0]
	startJob := "{\n" + recipe + `} >>server.log 2>&1; printf '%s\n' "$SCCACHE_SERVER_UDS" >>sockets; `
	f.runScript(startJob + "sccache cc -c main.c")
	require.Contains(t, f.runScript(startJob+"sccache --show-stats --stats-format json"), `"compile_requests":0`)
}
