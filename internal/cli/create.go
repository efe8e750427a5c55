package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/cluster/identity"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
)

func newCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Create a new cluster on nodes that run with empty disks, and wait until it is healthy",
		Long: `Create a new cluster on nodes that run with empty disks, and wait until it is healthy.

Nodes never do this by themselves, because disks that are not mounted look empty
too. So run this command once, and never from a script that starts the nodes.
It needs all backend servers and most storage servers, and fails if a node has data.`,
		Args: requireArguments(0),
	}
	timeout := command.Flags().Duration("wait", 2*time.Minute, "how long to wait for the nodes to start, and then for the cluster to be healthy")
	return bindAdminAction(command, func(c adminContext) error {
		if err := requestCreation(c, *timeout); err != nil {
			return err
		}
		status, err := waitUntilHealthy(c, *timeout)
		if err != nil {
			return fmt.Errorf("the cluster is created, but not yet healthy: %w; see 'tenure status --wait 10m'", err)
		}
		c.printf("The cluster is created and %s.\n", describeSettledHealth(status))
		return nil
	})
}

// describeSettledHealth names the problems that waitUntilHealthy does not wait for.
func describeSettledHealth(status *admin.Status) string {
	if status.Healthy {
		return "healthy"
	}
	return "serves requests, but " + status.FormatProblems()
}

func waitUntilHealthy(c adminContext, timeout time.Duration) (*admin.Status, error) {
	return pollStatus(c, timeout, func(status *admin.Status) (string, error) {
		if status.IsSettled() {
			return "", nil
		}
		return status.FormatProblems(), nil
	})
}

func requestCreation(c adminContext, timeout time.Duration) error {
	var backendServers []rpc.Peer
	for _, node := range c.Settings.GetNodes(config.RoleBackend) {
		backendServers = append(backendServers, node.GetPeer())
	}
	for start, printedAt := time.Now(), time.Now(); ; time.Sleep(statusPollInterval) {
		err := identity.RequestCreation(c.Endpoint, backendServers)
		if err == nil || errors.Is(err, identity.ErrExists) || time.Since(start) >= timeout {
			return err
		}
		if time.Since(printedAt) >= progressInterval {
			printedAt = time.Now()
			fmt.Fprintf(c.progress, "%5.0f s  %v\n", time.Since(start).Seconds(), err)
		}
	}
}
