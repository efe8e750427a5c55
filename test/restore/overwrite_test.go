package restore

import (
	"regexp"
	"strings"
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

// Bug 1770. The two bodies have one MD5, and so one ETag in buckets that share no ETag history.
func TestRestoreDistinguishesBodiesWithOneMD5(t *testing.T) {
	t.Parallel()
	const archivedBody = "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"
	s := startSite(t, "registry", "mirror")
	archived := s.putObject("registry", "key", []byte(archivedBody))
	colliding := s.putObject("mirror", "key", []byte(strings.Replace(archivedBody, "hAcK", "hEcK", 1)))
	require.Equal(t, *archived.ETag, *colliding.ETag)
	s.runCommand("backup", "start", "--to", t.TempDir())
	arguments := []string{"backup", "restore", "--at", s.createPoint().Time, "registry", "--to-bucket", "mirror"}

	require.Contains(t, s.runCommand(arguments...), `differs    "key"`)
	require.Contains(t, s.runCommand(append(arguments, "--overwrite", "--yes")...), `overwrite  "key"`)
	require.Contains(t, s.runCommand(arguments...), "identical 1")
	require.Equal(t, s.readObjects("registry", "key")["key"].BodyHash, s.readObjects("mirror", "key")["key"].BodyHash)
}
