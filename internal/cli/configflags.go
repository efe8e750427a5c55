package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tenure/internal/node/config"
	"tenure/internal/node/join"
)

// This file has the flags that select a command's configuration.

// addEnvironmentFlag adds a flag for which the variable TENURE_NAME stands in, and returns a function that gets its value.
func addEnvironmentFlag(flags *pflag.FlagSet, name, usage string) (getValue func() string) {
	variable := getVariableName(name)
	value := flags.String(name, "", usage+" [$"+variable+"]")
	return func() string { return cmp.Or(*value, strings.TrimSpace(os.Getenv(variable))) }
}

func getVariableName(flagName string) string {
	return "TENURE_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

func addOptionalConfigFlag(command *cobra.Command) (getPath func() string) {
	path := command.PersistentFlags().StringP("config", "c", "", "configuration file, or its directory (default $TENURE_CONFIG, or else "+defaultDirectory+")")
	return func() string { return cmp.Or(*path, os.Getenv("TENURE_CONFIG")) }
}

// configFlags selects a configuration file, or the nodes that supply one.
type configFlags struct {
	getPath, getSecretsDirectory, getClusterID func() string
	// joinAddresses is nil for a command that always reads a file.
	joinAddresses *[]string
}

func newConfigFlags(command *cobra.Command, mayJoin bool) *configFlags {
	flags := command.PersistentFlags()
	source := &configFlags{getPath: addOptionalConfigFlag(command), getClusterID: func() string { return "" }}
	source.getSecretsDirectory = addEnvironmentFlag(flags, "secrets-directory", "`directory` with a file for each secret, in place of cluster.secrets_directory")
	if mayJoin {
		source.joinAddresses = flags.StringSlice("join", nil, "get the configuration from a running node at one of these `addresses` [$TENURE_JOIN]")
		source.getClusterID = addEnvironmentFlag(flags, "cluster-id", "`ID` of the cluster to join, unless --config has it")
	}
	return source
}

func (f *configFlags) listJoinAddresses() []string {
	if f.joinAddresses == nil {
		return nil
	} else if len(*f.joinAddresses) > 0 {
		return *f.joinAddresses
	}
	return strings.Fields(strings.ReplaceAll(os.Getenv("TENURE_JOIN"), ",", " "))
}

func (f *configFlags) getSource() config.Source {
	source := config.Source{Path: f.getPath(), SecretsDirectory: f.getSecretsDirectory(), ClusterID: f.getClusterID()}
	if len(f.listJoinAddresses()) == 0 {
		source.Path = cmp.Or(source.Path, defaultDirectory)
	}
	return source
}

// addConfigFlag adds the configFlags to command and its subcommands, and returns a function that loads the selected configuration.
func addConfigFlag(command *cobra.Command) func() (*config.Config, error) {
	flags := newConfigFlags(command, true)
	return func() (settings *config.Config, err error) {
		if addresses := flags.listJoinAddresses(); len(addresses) > 0 {
			settings, err = join.LoadConfig(command.Context(), flags.getSource(), addresses)
		} else {
			settings, err = flags.getSource().Load()
		}
		return settings, explainConfigError(err)
	}
}

func explainConfigError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; pass --config with the file that 'tenure init' or 'tenure up' wrote", err)
	}
	return err
}
