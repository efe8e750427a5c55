package restore

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openTerminal returns both ends of a new pseudoterminal.
func (s *site) openTerminal() (master, terminal *os.File) {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(s.t, err)
	require.NoError(s.t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN)
	require.NoError(s.t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(s.t, err)
	return master, terminal
}

// runOnTerminal calls getAnswer once the command has asked its question, and returns the output from before and after that.
func (s *site) runOnTerminal(getAnswer func() string, arguments ...string) (question, result string, err error) {
	master, terminal := s.openTerminal()
	defer master.Close()
	defer terminal.Close()
	command := s.buildCommand(arguments...)
	pipe, err := command.StdoutPipe()
	require.NoError(s.t, err)
	command.Stdin, command.Stderr = terminal, command.Stdout
	require.NoError(s.t, command.Start())
	output := bufio.NewReader(pipe)
	for !strings.HasSuffix(question, "[y/N]") {
		part, err := output.ReadString(']')
		question += part
		require.NoError(s.t, err, question)
	}
	_, err = fmt.Fprintln(master, getAnswer())
	require.NoError(s.t, err)
	remaining, err := io.ReadAll(output)
	require.NoError(s.t, err)
	return question, string(remaining), command.Wait()
}

// checkConfirmation checks that an answer approves only the versions that were listed before it (R52).
func (s *archivedSite) checkConfirmation() {
	const bucket, listedKey, rewrittenKey, unlistedKey = "confirmed", "tree/small/20", "tree/small/21", "tree/small/22"
	arguments := s.buildArguments("registry/tree/small/2", "--to-bucket", bucket, "--overwrite")
	s.runCommand(arguments...) // No key differs, so it asks nothing.
	s.putObject(bucket, listedKey, []byte("before the question"))
	s.putObject(bucket, rewrittenKey, []byte("before the question"))
	expected := s.readContents(bucket, "")

	question, result, err := s.runOnTerminal(func() string { return "" }, arguments...)
	require.Error(s.t, err, result)
	require.Contains(s.t, question, fmt.Sprintf("differs    %q\n", listedKey))
	require.Contains(s.t, question, "listed keys (2)")
	require.Equal(s.t, expected, s.readContents(bucket, ""))

	_, result, err = s.runOnTerminal(func() string {
		s.putObject(bucket, rewrittenKey, []byte("after the question"))
		s.putObject(bucket, unlistedKey, []byte("after the question"))
		expected = s.readContents(bucket, "")
		return "y"
	}, arguments...)
	require.NoError(s.t, err, result)
	require.Contains(s.t, result, "Created 0, overwrote 1 ")
	require.Contains(s.t, result, "different 2,")
	actual, archived := s.readContents(bucket, ""), s.expected[listedKey]
	archived.ETag = actual[listedKey].ETag // A replace that repeats an ETag gets an opaque one (R28).
	expected[listedKey] = archived
	require.Equal(s.t, expected, actual)
}
