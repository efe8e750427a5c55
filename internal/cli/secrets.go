package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tenure/internal/node/config"
)

func newSecretsCommand() *cobra.Command {
	generate := &cobra.Command{Use: "generate DIRECTORY", Short: "Write new secrets and certificates, for a new cluster or a rotation"}
	bindSecretsAction(generate, func() (*config.Config, error) {
		settings := config.Generate()
		return settings, settings.EnableTLS()
	})
	export := &cobra.Command{Use: "export DIRECTORY", Short: "Write the secrets of a configuration, which can then omit them"}
	bindSecretsAction(export, addConfigFlag(export))
	return newCommandGroup("secrets", "Write a directory with one file for each of the cluster's secrets", generate, export)
}

func bindSecretsAction(command *cobra.Command, getConfig func() (*config.Config, error)) {
	command.Args = requireArguments(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := getConfig()
		if err != nil {
			return err
		}
		names, err := settings.WriteSecrets(arguments[0])
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s to %s.\n", strings.Join(names, ", "), arguments[0])
		}
		return err
	}
}
