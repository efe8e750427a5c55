package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tenure/internal/node"
	"tenure/internal/node/admin"
)

// adminContext is what an administration command runs with.
type adminContext struct {
	*admin.Client
	arguments []string
	// output aligns tab-separated columns.
	output io.Writer
	// progress is standard error.
	progress io.Writer
}

// bindAdminAction makes command connect to the configured cluster and call action.
func bindAdminAction(command *cobra.Command, action func(adminContext) error) *cobra.Command {
	loadConfig := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := loadConfig()
		if err != nil {
			return err
		}
		client, closeClient, err := node.ConnectAdmin(command.Context(), settings)
		if err != nil {
			return err
		}
		defer closeClient()
		err = runAdminAction(command, client, arguments, action)
		if refusal := client.Endpoint.GetClusterVersion().GetRefusal(); err != nil && refusal != nil {
			return refusal // It is the cause of every failed call.
		}
		return err
	}
	return command
}

func runAdminAction(command *cobra.Command, client *admin.Client, arguments []string, action func(adminContext) error) error {
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	defer table.Flush()
	return action(adminContext{Client: client, arguments: arguments, output: table, progress: command.ErrOrStderr()})
}

// requireArguments is like cobra.ExactArgs, and its error shows the usage.
func requireArguments(count int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != count {
			return fmt.Errorf("received %d arguments, expected %d; usage: %s", len(arguments), count, command.UseLine())
		}
		return nil
	}
}

// newCommandGroup returns a command that only holds subcommands, and fails on an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	group.AddCommand(subcommands...)
	return group
}

func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON")
}

func (c adminContext) printf(format string, arguments ...any) {
	fmt.Fprintf(c.output, format, arguments...)
}

func (c adminContext) printJSON(value any) error {
	encoder := json.NewEncoder(c.output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
