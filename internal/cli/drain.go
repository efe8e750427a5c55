package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Empty a metadata, storage or backend server",
		Long: `Move all shards, volumes or slots off a metadata, storage or backend server, and show progress.

The drain continues if this command is interrupted. The server stays empty, even
after a restart, until --cancel.

--lost takes every storage server whose disk is permanently lost. One that already
runs on a new disk returns to service when this command ends.`,
	}
	flags := command.Flags()
	cancel := flags.Bool("cancel", false, "return the server to service")
	lost := flags.Bool("lost", false, "declare the disks of storage servers permanently lost: records that only they held are given up")
	timeout := flags.Duration("wait", 24*time.Hour, "how long to wait for the end; 0 returns at once")
	command.MarkFlagsMutuallyExclusive("cancel", "lost")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *lost && len(arguments) > 1 {
			return nil
		}
		return requireArguments(1)(command, arguments)
	}
	return bindAdminAction(command, func(c adminContext) error {
		name := c.arguments[0]
		if *cancel {
			return returnToService(c, name)
		}
		var role config.Role
		var err error
		if *lost {
			err = declareLost(c)
		} else {
			role, err = startDrain(c)
		}
		switch {
		case err != nil:
			return err
		case *timeout > 0 && *lost:
			return followLoss(c, *timeout)
		case *timeout > 0:
			return followDrain(c, role, *timeout)
		}
		for _, name := range c.arguments {
			c.printf("%s is draining. Run this command without --wait 0 to follow it.\n", name)
		}
		return nil
	})
}

func findDrainedNode(status *admin.Status, name string) (*admin.NodeStatus, error) {
	node := status.FindNode(name)
	switch {
	case node == nil:
		return nil, fmt.Errorf("the cluster has no node named %q; see 'tenure status'", name)
	case node.Role == config.RoleGateway:
		return nil, fmt.Errorf("%s is a gateway and holds nothing; stop it with SIGTERM", name)
	}
	return node, nil
}

// startDrain returns the role of the drained server. It repeats its checks for as long as other drains start between them and its own.
func startDrain(c adminContext) (config.Role, error) {
	for status := c.ReadStatus(); ; {
		node, err := findDrainedNode(status, c.arguments[0])
		if err != nil {
			return "", err
		}
		if err = startCheckedDrain(c, status, node); !errors.Is(err, controllerrpc.ErrDrainsChanged) {
			return node.Role, err
		}
		checkedNames := status.DrainedNames
		if status = c.ReadStatus(); slices.Equal(status.DrainedNames, checkedNames) {
			return "", err
		}
	}
}

func startCheckedDrain(c adminContext, status *admin.Status, node *admin.NodeStatus) error {
	if node.Role == config.RoleBackend {
		return c.SetBackendDrain(status, node.Name, true)
	}
	if err := status.CheckDrainTargets(node); err != nil {
		return err
	}
	if count := status.CountReducedVolumes(node); count > 0 {
		fmt.Fprintf(c.progress, "Warning: only two storage hosts remain, so %d volumes will have two copies in place of three until you add a host.\n", count)
	}
	return c.ControllerClient.DrainCheckedServer(node.Name, node.Role == config.RoleMetadata, status.DrainedNames)
}

const drainedFormat = "%s is drained, and can be stopped and removed from the configuration.\n"

func followDrain(c adminContext, role config.Role, timeout time.Duration) error {
	_, err := pollStatus(c, timeout, func(status *admin.Status) (string, error) { return describeDrain(status, c.arguments[0], role) })
	if err == nil {
		c.printf(drainedFormat, c.arguments[0])
	}
	return err
}

// declareLost changes nothing unless every named server may be declared lost.
func declareLost(c adminContext) error {
	status := c.ReadStatus()
	for _, name := range c.arguments {
		node, err := findDrainedNode(status, name)
		if err != nil {
			return err
		}
		if node.Role != config.RoleStorage || node.IsRunning() && (node.Storage == nil || node.Storage.UnreadVolumeCount == 0 && !node.Storage.Lost) {
			return fmt.Errorf("--lost applies only to a storage server that does not answer, or whose replaced disk may hold the only copy of a volume; drain %s without it", name)
		}
	}
	for _, name := range c.arguments {
		if err := c.ControllerClient.DeclareServerLost(name); err != nil {
			return fmt.Errorf("declare %q lost: %w", name, err)
		}
	}
	return nil
}

// followLoss waits until no volume depends on the lost disks. A server that runs on a new disk need not become empty.
func followLoss(c adminContext, timeout time.Duration) error {
	status, err := pollStatus(c, timeout, func(status *admin.Status) (string, error) {
		for _, name := range c.arguments {
			if node := status.FindNode(name); node != nil && node.IsRunning() && node.Storage != nil && node.Storage.UnreadVolumeCount == 0 {
				continue
			}
			if remaining, err := describeDrain(status, name, config.RoleStorage); remaining != "" || err != nil {
				return remaining, err
			}
		}
		return "", nil
	})
	if err != nil {
		return err
	}
	for _, name := range c.arguments {
		if node := status.FindNode(name); node == nil || !node.IsRunning() {
			c.printf(drainedFormat, name)
		} else if err := returnToService(c, name); err != nil {
			return err
		}
	}
	if problem := status.FindProblem(admin.KindVolumesLost); problem != nil {
		c.printf("Warning: %s.\n", problem.Message)
	}
	return nil
}

func returnToService(c adminContext, name string) error {
	if err := cancelDrain(c, name); err != nil {
		return fmt.Errorf("cancel the drain of %q: %w", name, err)
	}
	c.printf("%s is back in service.\n", name)
	return nil
}

func cancelDrain(c adminContext, name string) error {
	status := c.ReadStatus()
	node := status.FindNode(name)
	if node != nil && node.Role == config.RoleBackend {
		return c.SetBackendDrain(status, name, false)
	}
	err := c.ControllerClient.CancelDrain(name)
	if node != nil && node.Role == config.RoleMetadata && errors.Is(err, controllerrpc.ErrNoSuchServer) {
		return nil // It is neither running nor drained.
	}
	return err
}

// describeDrain returns what remains of the drain, or "". It takes role from the start of the drain, since only the controller may know of the server.
func describeDrain(status *admin.Status, name string, role config.Role) (string, error) {
	node := status.FindNode(name)
	switch {
	case status.Controller == "" && role != config.RoleBackend: // Only the layout records the drain of a backend server.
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
	if unread := status.ListUnreadServers(); node.Role == config.RoleStorage && len(unread) > 0 {
		remaining += fmt.Sprintf("; some volumes have no complete, reachable copy: start the missing servers with their disks, or pass --lost if the disk of %s is permanently lost",
			strings.Join(unread, " and of "))
	} else if node.Storage != nil && status.CheckDrainTargets(node) != nil {
		remaining += "; " + status.CheckDrainTargets(node).Error()
	} else if pending := status.FindProblem(admin.KindCopiesPending); node.Storage != nil && pending != nil {
		remaining += "; " + pending.Message
	} else if moving := status.FindProblem(admin.KindBackendMoving); node.Role == config.RoleBackend && moving != nil && len(moving.Nodes) > 0 {
		remaining += "; " + moving.Message
	}
	return remaining, nil
}
