// Package cli implements the commands of the tenure binary.
package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tenure/internal/node"
	"tenure/internal/node/config"
)

// defaultDirectory is where `tenure up` keeps its cluster, and where other commands look for a configuration.
const defaultDirectory = "tenure-data"

// exitError is an error that selects the exit status.
type exitError struct {
	error
	status int
}

// Run executes the command that arguments select, and returns the exit status.
func Run(version string, arguments []string, stdout, stderr io.Writer) int {
	root, output := newRootCommand(version), &checkedWriter{output: stdout}
	root.SetArgs(arguments)
	root.SetOut(output)
	root.SetErr(stderr)
	err := checkRepeatedFlags(root, arguments)
	if err == nil {
		err = root.Execute()
	}
	if err = errors.Join(err, output.err); err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "tenure:", err)
	if exit, selectsStatus := errors.AsType[exitError](err); selectsStatus {
		return exit.status
	}
	return node.GetExitStatus(err)
}

func newRootCommand(version string) *cobra.Command {
	root := &cobra.Command{
		Use:           "tenure",
		Short:         "An S3-compatible object store with atomic conditional writes",
		Version:       cmp.Or(version, getModuleVersion()),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(
		newUpCommand(),
		newInitCommand(),
		newSecretsCommand(),
		newCreateCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newRecoverCommand(),
		newBenchCommand(),
		newVerifyCommand(),
		newRoleCommand(config.RoleGateway, "Run a gateway, which serves S3"),
		newRoleCommand(config.RoleMetadata, "Run a metadata server, which owns shards of keys"),
		newRoleCommand(config.RoleStorage, "Run a storage server, which holds object bodies"),
		newRoleCommand(config.RoleBackend, "Run a backend server, which holds logs, indexes and maps"),
		newStatusCommand(),
		newUpgradeCommand(),
		newLocateCommand(),
		newDrainCommand(),
		newExcludeCommand(),
		newWitnessCommand(),
		newMergeDisksCommand(),
		newFsckCommand(),
		newKeyCommand(),
		newJobRoleCommand(),
		newCredentialsCommand(),
		newRuleCommand(),
		newBucketCommand(),
		newPublicCommand(),
	)
	return root
}

func getModuleVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
