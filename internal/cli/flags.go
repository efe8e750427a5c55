package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// overridesAnnotation marks a command whose callers put their defaults before the user's flags, as the benchmark scripts do.
// It uses the last value of a repeated flag, and reports that on standard error.
const overridesAnnotation = "overrides"

// checkRepeatedFlags returns an error if arguments give different values to a flag that is not a list, since pflag would keep only the last.
// It sets no flag, and leaves unknown commands and flags to root.Execute, which reports them.
func checkRepeatedFlags(root *cobra.Command, arguments []string) (err error) {
	command, commandArguments, _ := root.Find(arguments)
	values := map[string]string{}
	_ = collectFlags(command).ParseAll(commandArguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		switch previous, isRepeated := values[flag.Name]; {
		case !isRepeated || isList || previous == value:
		case command.Annotations[overridesAnnotation] != "":
			command.PrintErrf("tenure: --%s %q overrides %q\n", flag.Name, value, previous)
		default:
			err = command.FlagErrorFunc()(command, fmt.Errorf("--%s takes one value, and received %q and %q", flag.Name, previous, value))
		}
		values[flag.Name] = value
		return err
	})
	return err
}

// collectFlags returns a new set of the flags that command declares or inherits.
func collectFlags(command *cobra.Command) *pflag.FlagSet {
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(command.LocalFlags())
	flags.AddFlagSet(command.InheritedFlags())
	return flags
}
