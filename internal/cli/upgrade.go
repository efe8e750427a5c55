package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/node/admin"
	"tenure/internal/platform/clusterversion"
)

// activationTimeout limits the wait until every node that answers has recorded the new version.
const activationTimeout = 30 * time.Second

func newUpgradeCommand() *cobra.Command {
	return newCommandGroup("upgrade", "Follow and finalize a rolling upgrade", newUpgradeStatusCommand(), newFinalizeCommand())
}

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show each node's release, and the next step of an upgrade", Args: requireArguments(0)}
	useJSON := addJSONFlag(command)
	return bindAdminAction(command, func(c adminContext) (err error) {
		status := c.ReadUpgradeStatus()
		if status.Upgrade.ActiveVersion == 0 {
			err = errors.New("the active cluster version is unknown: " + status.Upgrade.NextStep)
		}
		if *useJSON {
			return errors.Join(err, c.printJSON(describeUpgrade(status)))
		}
		c.printf("NODE\tRELEASE\tSUPPORTS\tACTIVE\tSTATE\n")
		for _, node := range status.Nodes {
			versions, supported := node.ClusterVersions, "-"
			if versions.Max != 0 {
				supported = clusterversion.Range{Min: cmp.Or(versions.Min, versions.Max), Max: versions.Max}.String()
			}
			c.printf("%s\t%s\t%s\t%s\t%s\n", node.Name, cmp.Or(node.Version, "-"), supported, formatClusterVersion(versions.Active), node.State)
		}
		c.printf("\nActive version: %s\nNext step: %s\n", formatClusterVersion(status.Upgrade.ActiveVersion), status.Upgrade.NextStep)
		return err
	})
}

func formatClusterVersion(version clusterversion.Version) string {
	if version == 0 {
		return "-"
	}
	return strconv.Itoa(int(version))
}

// upgradeDescription is the output of `tenure upgrade status --json`.
type upgradeDescription struct {
	admin.Upgrade
	Nodes []nodeRelease `json:"nodes"`
}

type nodeRelease struct {
	Name            string             `json:"name"`
	State           string             `json:"state"`
	Release         string             `json:"release,omitempty"`
	ClusterVersions admin.NodeVersions `json:"cluster_versions,omitzero"`
}

func describeUpgrade(status *admin.Status) upgradeDescription {
	description := upgradeDescription{Upgrade: status.Upgrade}
	for _, node := range status.Nodes {
		description.Nodes = append(description.Nodes, nodeRelease{Name: node.Name, State: node.State, Release: node.Version, ClusterVersions: node.ClusterVersions})
	}
	return description
}

func newFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Activate the formats of the release that every node runs",
		Long: `Activate the formats of the release that every node runs.

Until this command, the nodes send and store what the previous release does, and
any of them can go back to it. Afterwards the previous release refuses to run.
The command refuses while a node runs an older release or does not answer.
Clients see no error. If it is interrupted, run it again.`,
		Args: requireArguments(0),
	}
	absentNames := command.Flags().StringArray("absent", nil,
		"finalize although the node `NAME` is down or its disk has failed; it can return only with the new release. Repeat it for several")
	confirm := addConfirmationFlag(command)
	command.Flags().Lookup("yes").Usage = "finalize without asking"
	return bindAdminAction(command, func(c adminContext) error {
		status, err := checkFinalization(c, *absentNames)
		if err != nil {
			return err
		}
		target := status.Upgrade.TargetVersion
		if status.Upgrade.IsUnfinished() {
			if err := confirm(c, fmt.Sprintf("Once cluster version %d is active, no node can go back to an older release.", target)); err != nil {
				return err
			}
			if _, err := checkFinalization(c, *absentNames); err != nil { // The confirmation may have taken any time.
				return err
			}
		}
		if err := c.ControllerClient.FinalizeUpgrade(target); err != nil {
			return fmt.Errorf("finalize: %w; 'tenure upgrade status' shows whether version %d is active", err, target)
		}
		_, err = pollStatus(c, activationTimeout, func(status *admin.Status) (string, error) {
			if names := status.Upgrade.LaggingNodes; len(names) > 0 {
				return fmt.Sprintf("version %d is active, and not yet recorded by %s", target, strings.Join(names, ", ")), nil
			}
			return "", nil
		})
		if err == nil {
			c.printf("Cluster version %d is active.\n", target)
		}
		return err
	})
}

func checkFinalization(c adminContext, absentNames []string) (*admin.Status, error) {
	status := c.ReadUpgradeStatus()
	for _, name := range absentNames {
		if status.FindNode(name) == nil {
			return nil, fmt.Errorf("--absent: the cluster has no node %q", name)
		}
	}
	if err := status.CheckFinalization(absentNames); err != nil {
		return nil, fmt.Errorf("cannot finalize: %w", err)
	}
	if supported, target := c.Endpoint.GetClusterVersion().GetSupported(), status.Upgrade.TargetVersion; target > supported.Max {
		return nil, fmt.Errorf("cannot finalize: this binary supports cluster %s; run the command with the nodes' release, which supports version %d",
			supported, target)
	}
	return status, nil
}
