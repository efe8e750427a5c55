package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

const (
	statusPollInterval = 250 * time.Millisecond
	maxListedRows      = 5
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, ownership, capacity, repairs and problems",
		Long: `Show nodes, ownership, capacity, repairs and problems.

The exit status is 1 if no controller answers, or if the condition of --wait or
--safe-to-stop does not hold.`,
		Example: `  tenure status --wait 10m                         # follow a catch-up or repair until it ends
  tenure status --safe-to-stop storage-2 --wait 1m && systemctl restart tenure-storage@storage-2`,
		Args: requireArguments(0),
	}
	flags, useJSON := command.Flags(), addJSONFlag(command)
	listShards := flags.Bool("shards", false, "also list each shard's owner and epoch")
	nodeName := flags.String("safe-to-stop", "", "only report whether `NODE` can be stopped now")
	timeout := flags.Duration("wait", 0, "show progress until the cluster is healthy, or NODE is safe to stop, for at most this long")
	return bindAdminAction(command, func(c adminContext) error {
		status, err := pollStatus(c, *timeout, func(status *admin.Status) (string, error) {
			if flags.Changed("safe-to-stop") {
				return findStopRisk(status, *nodeName)
			} else if *timeout > 0 {
				return strings.Join(status.Problems, "; "), nil
			}
			return "", nil
		})
		switch {
		case *useJSON:
			err = errors.Join(err, c.printJSON(status))
		case !flags.Changed("safe-to-stop"):
			printStatus(c, status, *listShards)
		case err == nil:
			c.printf("%s is safe to stop.\n", *nodeName)
			return nil
		}
		if err == nil && status.Controller == "" {
			err = errors.New("no controller answers")
		}
		return err
	})
}

func findStopRisk(status *admin.Status, name string) (string, error) {
	node := status.FindNode(name)
	if node == nil {
		return "", fmt.Errorf("the cluster has no node named %q; see 'tenure status'", name)
	} else if !node.SafeToStop {
		return fmt.Sprintf("%s is not safe to stop: %s", name, node.StopRisk), nil
	}
	return "", nil
}

// pollStatus reads the status until describeRemaining returns "" or an error,
// and prints its other results as progress. At timeout the last result becomes the error.
func pollStatus(c adminContext, timeout time.Duration, describeRemaining func(*admin.Status) (string, error)) (*admin.Status, error) {
	var printed string
	var printedAt time.Time
	for start := time.Now(); ; time.Sleep(statusPollInterval) {
		status := c.ReadStatus()
		remaining, err := describeRemaining(status)
		if remaining == "" || err != nil {
			return status, err
		} else if time.Since(start) >= timeout {
			return status, errors.New(remaining)
		}
		if remaining != printed && time.Since(printedAt) >= progressInterval {
			printed, printedAt = remaining, time.Now()
			fmt.Fprintf(c.progress, "%5.0f s  %s\n", time.Since(start).Seconds(), remaining)
		}
	}
}

func printStatus(c adminContext, status *admin.Status, listShards bool) {
	c.printf("Cluster\t%s, %s backend\n", status.ClusterID, status.Backend)
	if status.Controller != "" {
		c.printf("Controller\t%s, map version %d, lease %d ms\n", status.Controller, status.MapVersion, status.LeaseMilliseconds)
		c.printf("Volumes\t%s\n", status.Volumes.FormatSummary())
	}
	for _, progress := range status.Copies[:min(len(status.Copies), maxListedRows)] {
		c.printf("Copying\t%s\n", progress.FormatProgress())
	}
	if status.Healthy {
		c.printf("Health\tgood: every node is ready, every shard is served, every volume has two copies\n")
	}
	for _, problem := range status.Problems {
		c.printf("Problem\t%s\n", problem)
	}
	c.printf("\nNODE\tHOST\tSTATE\tUPTIME\tHOLDS\tSAFE TO STOP\n")
	for _, node := range status.Nodes {
		c.printf("%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, node.Host, node.State, node.FormatUptime(), node.FormatSummary(), node.FormatStopAdvice())
	}
	if len(status.Traffic) > 0 {
		c.printf("\nOPERATION\tREQUESTS/S\t5XX/S\tP50 MS\tP99 MS\n")
	}
	for _, traffic := range status.Traffic {
		c.printf("%s\t%.1f\t%.1f\t%.1f\t%.1f\n", traffic.Operation, traffic.RequestsPerSecond, traffic.ServerErrorsPerSecond, traffic.P50Milliseconds, traffic.P99Milliseconds)
	}
	if len(status.Handoffs) > 0 {
		c.printf("\nRECENT HANDOFF\tFROM\tTO\tSHARDS\tEPOCH\tTIME\n")
	}
	for _, handoff := range status.Handoffs[:min(len(status.Handoffs), maxListedRows)] {
		c.printf("%s\t%s\t%s\t%d\t%d\t%s\n", handoff.Kind, cmp.Or(handoff.From, "-"), cmp.Or(handoff.To, "-"), handoff.ShardCount, handoff.MapVersion, handoff.Time.Format(time.RFC3339))
	}
	if listShards {
		c.printf("\nSHARD\tOWNER\tEPOCH\tSTATE\n")
		for _, shard := range status.Shards {
			c.printf("%d\t%s\t%d\t%s\n", shard.ID, cmp.Or(shard.Owner, "-"), shard.Epoch, shard.State)
		}
	}
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move all shards or volumes off a metadata or storage server",
		Long: `Move all shards or volumes off a metadata or storage server, and show progress.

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
			if err := c.ControllerClient.CancelDrain(name); err != nil {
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
	case node.Role == config.RoleBackend:
		return fmt.Errorf("%s is a backend server, and is replaced instead: stop it permanently, start an empty one with the same name, and run 'tenure status --wait 1h'", name)
	case lost && (node.Role != config.RoleStorage || node.Version != ""):
		return fmt.Errorf("--lost applies only to a storage server that does not answer; drain %s without it", name)
	case lost:
		return c.ControllerClient.DeclareServerLost(name)
	}
	if err := status.CheckDrainTargets(node); err != nil {
		return err
	}
	return c.ControllerClient.DrainServer(name)
}

func describeDrain(status *admin.Status, name string) (string, error) {
	node := status.FindNode(name)
	switch {
	case status.Controller == "":
		return status.Problems[0], nil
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
	if node.Role == config.RoleStorage && node.Version == "" && status.Volumes.UnavailableCount > 0 {
		remaining += fmt.Sprintf("; %d volumes have no complete, reachable copy: start the missing servers, or pass --lost if the disk of %s is permanently lost",
			status.Volumes.UnavailableCount, name)
	}
	return remaining, nil
}
