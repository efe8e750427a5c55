package restore

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 1330. Missing bodies interrupt the restore, and a client then writes one of the keys that remain.
func TestOverwriteKeepsVersionsThatFollowItsStart(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, "registry"), t.TempDir()
	for _, key := range []string{"earlier", "later"} {
		s.putObject("registry", key, buildBody(key, 100))
	}
	s.runCommand("backup", "start", "--to", directory)
	arguments := []string{"backup", "restore", "--at", s.createPoint().Time, "registry", "--in-place", "--overwrite", "--yes"}
	for _, key := range []string{"earlier", "later"} {
		s.putObject("registry", key, []byte("wrong"))
	}
	undo := editFiles(s.t, directory, "packs", func([]byte) []byte { return nil })
	advice := regexp.MustCompile(`repeat the command with --at \S+ (--written-before) (\d+)`).FindStringSubmatch(s.requireFailure("failed 2", arguments...))
	require.NotNil(t, advice)
	undo()

	s.putObject("registry", "later", []byte("written after the start"))
	expected := s.readObjects("registry", "later")
	output := s.runCommand(append(arguments, advice[1:]...)...)
	require.Contains(t, output, `overwrite  "earlier"`)
	require.Contains(t, output, `differs    "later"`)
	require.Equal(t, expected, s.readObjects("registry", "later"))
	s.requireFailure("is in the future", append(arguments, advice[1], advice[2]+"0000")...)
	require.Contains(t, s.runCommand(arguments...), `overwrite  "later"`)
}
