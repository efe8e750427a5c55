package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/node/admin"
)

func newMergeDisksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge-disks",
		Short: "Let waiting backend servers catch up from disks that are empty or look old",
		Long: `Let waiting backend servers catch up from disks that are empty or look old.

Three backend servers that share keys wait if two of their disks are empty, or
have missed a start. By running this command you state that no newer disk of
those servers exists. It applies once, to the processes that wait now.

It gives up nothing: every node still compares the merged disks with the writes
that it and the witnesses have recorded, and refuses them if one is missing.
'tenure status' then reports a rollback.`,
		Args: cobra.NoArgs,
	}
	confirm := addConfirmationFlag(command)
	command.Flags().Lookup("yes").Usage = "state without asking that no newer backend disk exists"
	timeout := command.Flags().Duration("wait", time.Hour, "how long to wait for the backend servers to catch up")
	return bindAdminAction(command, func(c adminContext) error {
		names := c.ReadProgress().ListWaitingBackendServers()
		if len(names) == 0 {
			return errors.New("no running backend server waits to catch up; see 'tenure status'")
		}
		if err := confirm(c, fmt.Sprintf("%s will catch up from the disks that are mounted now. This assumes that no newer backend disk exists, "+
			"and that the storage disks were not rolled back too.", strings.Join(names, ", "))); err != nil {
			return err
		}
		status, err := pollStatus(c, *timeout, func(status *admin.Status) (string, error) { return approveMerges(c, status, names) })
		if err != nil {
			return err
		}
		if awaited := findOtherAwaitedServer(status, names, ""); awaited != "" {
			c.printf("The backend still waits for %s. Start it, or if it stays down, run 'tenure exclude %[1]s'.\n", awaited)
		} else {
			c.printf("The backend servers have caught up. 'tenure status' shows whether the other nodes accept their disks.\n")
		}
		return nil
	})
}

// approveMerges returns why one of the servers with names is still expected to proceed, or "".
func approveMerges(c adminContext, status *admin.Status, names []string) (remaining string, err error) {
	for _, name := range status.ListWaitingBackendServers() {
		if !slices.Contains(names, name) {
			continue
		}
		node := status.FindNode(name)
		if err := c.ApproveBackendMerge(node); err != nil {
			return "", err
		}
		if findOtherAwaitedServer(status, []string{name}, "") == "" {
			remaining = cmp.Or(remaining, name+": "+node.Detail)
		}
	}
	return remaining, nil
}
