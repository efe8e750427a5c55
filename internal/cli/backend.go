package cli

import (
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/node/admin"
)

func newExcludeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "exclude NODE",
		Short: "Let the backend start without a backend server that does not return",
		Long: `Let the backend start without a backend server that does not return.

A starting backend server waits for both of its peers, because it cannot tell
whether its own disk is old. Running servers exclude a dead peer by themselves.
This command is for when they could not, as after a power loss of all machines.

By running it you state that the disks of the other backend servers are the ones
that they last ran with, and not restored from a backup or a snapshot.
NODE catches up and counts again whenever it starts, with an empty disk or one
of this cluster, unless another process has replaced it.`,
		Args: requireArguments(1),
	}
	timeout := command.Flags().Duration("wait", time.Hour, "how long to wait for the other backend servers to catch up; 0 returns at once")
	return bindAdminAction(command, func(c adminContext) error {
		name := c.arguments[0]
		peers, err := c.ExcludeBackendServer(name)
		var awaited string
		if err == nil && *timeout > 0 {
			_, err = pollStatus(c, *timeout, func(status *admin.Status) (string, error) {
				if awaited = findOtherAwaitedServer(status, peers, name); awaited != "" {
					return "", nil
				}
				for _, peer := range peers {
					if node := status.FindNode(peer); node != nil && (node.Backend == nil || !node.Backend.IsCaughtUp()) {
						return peer + ": " + node.Detail, nil
					}
				}
				return "", nil
			})
		}
		if err == nil {
			c.printf("%s is excluded. Its keys have two copies until you start it, replace it or drain it.\n", name)
		}
		if awaited != "" {
			c.printf("The backend still waits for %s. Start it, or if it stays down, run 'tenure exclude %[1]s'.\n", awaited)
		}
		return err
	})
}

// findOtherAwaitedServer returns a server other than excluded that does not answer, and without which one of peers cannot catch up, or "".
func findOtherAwaitedServer(status *admin.Status, peers []string, excluded string) string {
	for _, peer := range peers {
		if node := status.FindNode(peer); node != nil && node.Backend != nil {
			for _, name := range node.Backend.AwaitedPeers {
				if other := status.FindNode(name); name != excluded && (other == nil || !other.IsRunning()) {
					return name
				}
			}
		}
	}
	return ""
}
