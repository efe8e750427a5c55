package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func newWitnessCommand() *cobra.Command {
	return newCommandGroup("witness", "Manage the storage servers that confirm the backend disks", newWaiveCommand(), newAcknowledgeCommand())
}

func newAcknowledgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acknowledge NODE",
		Short: "End a storage server's report of lost writes",
		Long: `End a storage server's report of lost writes.

A witness that returns after the cluster has continued on rolled-back backend
disks reports 'writes_lost', also after a restart. Run this command once you have
repeated the lost writes and deletes. It restores nothing.`,
		Args: requireArguments(1),
	}
	confirm := addConfirmationFlag(command)
	command.Flags().Lookup("yes").Usage = "end the report without asking"
	return bindAdminAction(command, func(c adminContext) error {
		name := c.arguments[0]
		if err := confirm(c, name+" will discard its record of the lost writes."); err != nil {
			return err
		}
		if err := c.AcknowledgeLostWrites(name); err != nil {
			return err
		}
		c.printf("%s reports no lost writes.\n", name)
		return nil
	})
}

func newWaiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "waive NODE...",
		Short: "Use the running backend servers without the confirmation of silent witnesses",
		Long: `Use the running backend servers without the confirmation of silent witnesses.

Up to five storage servers, the witnesses, record how far the backend has
written. A metadata server uses a backend server that has started only once half
of them have confirmed its disk. This command is for when they stay down.

By running it you state that no backend disk was rolled back, for example to a
snapshot. Otherwise acknowledged writes are lost unnoticed.
A witness that answers is still obeyed. The waiver ends with each backend
server's process, so repeat it if those restart while the witnesses are down.`,
		Args: cobra.MinimumNArgs(1),
	}
	confirm := addConfirmationFlag(command)
	command.Flags().Lookup("yes").Usage = "state without asking that no backend disk was rolled back"
	return bindAdminAction(command, func(c adminContext) error {
		waiver, err := c.PlanWaiver(c.arguments)
		if err != nil {
			return err
		}
		var backendNames []string
		for _, peer := range waiver.BackendServers {
			backendNames = append(backendNames, peer.Name)
		}
		backends, witnesses := strings.Join(backendNames, ", "), strings.Join(waiver.WitnessNames, ", ")
		if err := confirm(c, fmt.Sprintf("This assumes that no backend disk was rolled back: %s must run on the disks that they last ran with.\n"+
			"Otherwise the acknowledged writes that only %s recorded are lost.", backends, witnesses)); err != nil {
			return err
		}
		if err := c.ApplyWaiver(waiver); err != nil {
			return err
		}
		c.printf("Until they restart, %s need no confirmation from %s. Replace or drain the storage servers that stay down.\n", backends, witnesses)
		return nil
	})
}
