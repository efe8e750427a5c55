package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tenure/internal/node/config"
	"tenure/internal/node/restore"
)

func newBackupCommand() *cobra.Command {
	return newCommandGroup("backup", "Back up the cluster", newBackupStartCommand(), newBackupStopCommand(), newBackupCreateCommand(),
		newBackupListCommand(), newBackupVerifyCommand(), newBackupRestoreCommand(), newMarkCommand())
}

func newMarkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mark ID",
		Short: "Mark this machine's stopped data directories as parts of one backup",
		Long: `Mark this machine's stopped data directories as parts of one backup.

Stop every node, run this command with the same new ID on every host, and then
copy the directories. 'tenure restore' checks that all of them have that ID.
A node removes the mark from its own directory when it starts.`,
		Example: `  tenure backup mark 2030-01-31T02:00`,
		Args:    requireArguments(1),
	}
	getSource := newConfigFlags(command, false).getSource
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runOnHost(getSource(), func(host *restore.Host) error {
			marked, err := host.MarkBackup(arguments[0])
			for _, directory := range marked {
				fmt.Fprintf(command.OutOrStdout(), "Marked %s (%s)\n", directory.Node.Name, directory.Path)
			}
			if err == nil && len(marked) == 0 {
				fmt.Fprintln(command.OutOrStdout(), noDirectoryMessage)
			}
			return err
		})
	}
	return command
}

const noDirectoryMessage = "This machine has no data directory of a storage or backend server."

// runOnHost calls action while it holds the locks of this machine's data directories.
func runOnHost(source config.Source, action func(*restore.Host) error) error {
	host, err := restore.OpenHost(source)
	if err != nil {
		return explainConfigError(err)
	}
	return errors.Join(action(host), host.Close())
}
