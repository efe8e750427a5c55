package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

var errNotConfirmed = errors.New("nothing was changed; pass --yes to confirm")

// addConfirmationFlag adds --yes. Its result prints removal, which says how many existing objects
// the command removes, and returns nil only if the flag or an answer on the terminal confirms that.
func addConfirmationFlag(command *cobra.Command) func(c adminContext, removal string) error {
	isConfirmed := command.Flags().Bool("yes", false, "remove existing objects without asking")
	return func(c adminContext, removal string) error {
		if fmt.Fprintln(c.progress, removal); *isConfirmed {
			return nil
		}
		// A pipe or a file is a script's input, which must not be consumed or awaited.
		if info, err := os.Stdin.Stat(); err != nil || info.Mode()&os.ModeCharDevice == 0 {
			return errNotConfirmed
		}
		fmt.Fprint(c.progress, "This cannot be undone. Continue? [y/N] ")
		answer, err := bufio.NewReader(os.Stdin).ReadString('\n')
		if err != nil {
			fmt.Fprintln(c.progress)
		}
		if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
			return errNotConfirmed
		}
		return nil
	}
}
