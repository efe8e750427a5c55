package cli

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// confirmFunc states the effect of a command that removes data, and returns an error unless the operator confirms it.
type confirmFunc func(effect string) error

// addYesFlag adds --yes, without which the confirmation is read from standard input.
func addYesFlag(command *cobra.Command) confirmFunc {
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for a confirmation")
	return func(effect string) error {
		if *isConfirmed {
			fmt.Fprintln(command.ErrOrStderr(), effect)
			return nil
		}
		fmt.Fprintf(command.ErrOrStderr(), "%s\nType 'yes' to continue: ", effect)
		if answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n'); strings.TrimSpace(answer) != "yes" {
			return errors.New("not confirmed, so nothing was changed; pass --yes to confirm")
		}
		return nil
	}
}
