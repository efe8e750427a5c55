package operations

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The snippets run without `sh -e`, as in an operator's shell. Shell functions replace both commands.
func TestManualStopsOnlyADrainedServer(t *testing.T) {
	for _, page := range []string{"docs/operations.md", "docs/backend.md"} {
		snippet := regexp.MustCompile("```sh\n(tenure drain [^`]*systemctl disable[^`]*)```").FindStringSubmatch(readRepositoryFile(t, page))
		require.NotNil(t, snippet, page)
		for _, drainCommand := range []string{"true", "false"} {
			script := "tenure() { " + drainCommand + "; }; systemctl() { echo stopped; }\n" + snippet[1]
			output, err := exec.CommandContext(t.Context(), "bash", "-c", script).CombinedOutput()
			require.Equal(t, drainCommand == "true", strings.Contains(string(output), "stopped"), "%s:\n%s", page, script)
			require.Equal(t, drainCommand == "true", err == nil, "%s:\n%s", page, script)
		}
	}
}
