package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Empty a metadata, storage or backend server",
		Long: `Move all shards, volumes or slots off a metadata, storage or backend server, and show progress.

The drain continues if this command is interrupted. The server stays empty, even
after a restart, until --cancel.`,
		Args: requireArguments(1),
	}
	flags := command.Flags()
	cancel := flags.Bool("cancel", false, "return the server to service")
	lost := flags.Bool("lost", false, "declare an unreachable storage server's disk permanently lost: records that only it held are given up")
	timeout := flags.Duration("wait", 24*time.Hour, "how long to wait for the end; 0 returns at once")
	command.MarkFlagsMutuallyExclusive("cancel", "lost")
	return bindAdminAction(command, func(c adminContext) error {
		name := c.arguments[0]
		if *cancel {
			if err := cancelDrain(c, name); err != nil {
				return fmt.Errorf("cancel the drain of %q: %w", name, err)
			}
			c.printf("%s is back in service.\n", name)
			return nil
		}
		if err := startDrain(c, name, *lost); err != nil {
			return err
		} else if *timeout == 0 {
			c.printf("%s is draining. Run this command without --wait 0 to follow it.\n", name)
			return nil
		}
		if _, err := pollStatus(c, *timeout, func(status *admin.Status) (string, error) { return describeDrain(status, name) }); err != nil {
			return err
		}
		c.printf("%s is drained, and can be stopped and removed from the configuration.\n", name)
		return nil
	})
}

func startDrain(c adminContext, name string, lost bool) error {
	status := c.ReadStatus()
	node := status.FindNode(name)
	switch {
	case node == nil:
		return fmt.Errorf("the cluster has no node named %q; see 'tenure status'", name)
	case node.Role == config.RoleGateway:
		return fmt.Errorf("%s is a gateway and holds nothing; stop it with SIGTERM", name)
	case lost && (node.Role != config.RoleStorage || node.IsRunning()):
		return fmt.Errorf("--lost applies only to a storage server that does not answer; drain %s without it", name)
	case lost:
		return c.ControllerClient.DeclareServerLost(name)
	}
	if node.Role == config.RoleBackend {
		return c.SetBackendDrain(status, name, true)
	}
	if err := status.CheckDrainTargets(node); err != nil {
		return err
	}
	return c.ControllerClient.DrainServer(name)
}

func cancelDrain(c adminContext, name string) error {
	status := c.ReadStatus()
	if node := status.FindNode(name); node != nil && node.Role == config.RoleBackend {
		return c.SetBackendDrain(status, name, false)
	}
	return c.ControllerClient.CancelDrain(name)
}

func describeDrain(status *admin.Status, name string) (string, error) {
	node := status.FindNode(name)
	switch {
	case status.Controller == "":
		return status.FormatProblems(), nil
	case node == nil || node.State == admin.StateDrained:
		return "", nil
	case node.State != admin.StateDraining:
		return "", fmt.Errorf("the drain of %s was canceled", name)
	}
	remaining := name + ": " + node.Detail
	for _, progress := range status.Copies {
		if progress.Previous == name {
			return remaining + "; copying " + progress.FormatProgress(), nil
		}
	}
	if count := max(status.Volumes.UnavailableCount, status.Volumes.UnmergedCount); node.Role == config.RoleStorage && !node.IsRunning() && count > 0 {
		remaining += fmt.Sprintf("; %d volumes have no complete, reachable copy: start the missing servers, or pass --lost if the disk of %s is permanently lost",
			count, name)
	}
	return remaining, nil
}
