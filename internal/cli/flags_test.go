package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func listCommands(parent *cobra.Command) []*cobra.Command {
	commands := []*cobra.Command{parent}
	for _, child := range parent.Commands() {
		commands = append(commands, listCommands(child)...)
	}
	return commands
}

func TestNoCommandDropsARepeatedFlag(t *testing.T) {
	refusedCount := 0
	for _, command := range listCommands(newRootCommand("test")) {
		path := strings.Fields(command.CommandPath())[1:]
		collectFlags(command).VisitAll(func(flag *pflag.Flag) {
			arguments := slices.Concat(path, []string{"--" + flag.Name + "=1", "--" + flag.Name + "=0"})
			root, notices := newRootCommand("test"), &strings.Builder{}
			root.SetErr(notices)
			err := checkRepeatedFlags(root, arguments)
			if list, isList := flag.Value.(pflag.SliceValue); isList {
				require.NoError(t, err)
				require.NoError(t, command.ParseFlags(arguments[len(path):]))
				require.Len(t, list.GetSlice(), 2, "%v", arguments)
			} else if command.CommandPath() == "tenure bench" {
				require.NoError(t, err)
				require.Contains(t, notices.String(), "--"+flag.Name+` "0" overrides "1"`)
			} else {
				require.ErrorContains(t, err, "--"+flag.Name+` takes one value, and received "1" and "0"`, "%v", arguments)
				refusedCount++
			}
		})
	}
	require.Greater(t, refusedCount, 100)
}

func TestRepeatedFlagFailsBeforeTheCommandRuns(t *testing.T) {
	t.Chdir(t.TempDir())
	var output strings.Builder
	require.Equal(t, 1, Run("test", []string{"init", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "-c", "first.toml", "--config=second.toml"}, &output, &output))
	require.Contains(t, output.String(), `--config takes one value, and received "first.toml" and "second.toml"; see 'tenure init --help'`)
	require.NoFileExists(t, "second.toml")

	require.Zero(t, Run("test", []string{"init", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "-c", "first.toml", "--config=first.toml"}, &output, &output))
	require.FileExists(t, "first.toml")
}
