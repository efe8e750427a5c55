package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tenure/internal/node/config"
	"tenure/internal/node/recovery"
	"tenure/internal/node/restore"
)

// recoveryPlanFileName is the plan's file in the directory that the steps of a recovery share.
const recoveryPlanFileName = "recovery-plan.json"

type recoverOptions struct {
	absentNames []string
	isDryRun    bool
	confirm     func(adminContext, string) error
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Give up the writes that the remaining backend disks lack",
		Long: `Give up the writes that the remaining backend disks lack.

This loses data, so run it only if 'tenure status' names it, and no newer backend
disks exist. Stop every node first. The command prints what would be lost, and
asks for a confirmation. The directories and the configuration file then get a new
cluster.id, so no other process or disk can join. After an interruption, repeat
the command.

Without a subcommand, all directories must be on this machine. Otherwise run
'inspect' on every host, 'plan' on one, and 'apply' on every host, with a
directory that all of them share, or that you copy between the steps.`,
		Example: `  tenure recover --dry-run
  tenure recover --absent backend-2,backend-3
  tenure recover inspect /mnt/shared/recovery`,
		Args: cobra.NoArgs,
	}
	getSource, options := newConfigFlags(command, false).getSource, addRecoverFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runOnHost(getSource(), func(host *restore.Host) error {
			reports, err := recovery.InspectHost(host, options.absentNames)
			if err != nil {
				return err
			}
			return options.runConfirmed(command, host.Settings, reports, func(plan *recovery.Plan) error {
				if err := savePlanForLateDisks(host.Settings, plan, getSource().Path, command.OutOrStdout()); err != nil {
					return err
				}
				return applyRecoveryPlan(host, plan, command.OutOrStdout())
			})
		})
	}
	command.AddCommand(newRecoverInspectCommand(getSource), newRecoverPlanCommand(getSource), newRecoverApplyCommand(getSource))
	return command
}

func addAbsentFlag(command *cobra.Command, names *[]string) {
	command.Flags().StringSliceVar(names, "absent", nil, "storage and backend servers whose disks are lost or unreachable")
}

func addRecoverFlags(command *cobra.Command) *recoverOptions {
	options := &recoverOptions{confirm: addConfirmationFlag(command)}
	command.Flags().Lookup("yes").Usage = "give up the writes without asking"
	addAbsentFlag(command, &options.absentNames)
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "print what would be lost, and change nothing")
	return options
}

func newRecoverInspectCommand(getSource func() config.Source) *cobra.Command {
	command := &cobra.Command{Use: "inspect DIR", Short: "Describe this machine's data directories in DIR", Args: requireArguments(1)}
	var absentNames []string
	addAbsentFlag(command, &absentNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runOnHost(getSource(), func(host *restore.Host) error {
			reports, err := recovery.InspectHost(host, absentNames)
			if err != nil {
				return err
			} else if len(reports) == 0 {
				fmt.Fprintln(command.OutOrStdout(), noDirectoryMessage)
				return nil
			}
			return errors.Join(printReports(command.OutOrStdout(), reports), recovery.WriteReports(arguments[0], reports))
		})
	}
	return command
}

func newRecoverPlanCommand(getSource func() config.Source) *cobra.Command {
	command := &cobra.Command{Use: "plan DIR", Short: "Print what would be lost, and write a confirmed plan into DIR", Args: requireArguments(1)}
	options := addRecoverFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := getSource().Load()
		if err != nil {
			return explainConfigError(err)
		}
		reports, err := recovery.ReadReports(arguments[0], settings)
		if err != nil {
			return err
		}
		return options.runConfirmed(command, settings, reports, func(plan *recovery.Plan) error {
			if err := restore.WriteDocument(filepath.Join(arguments[0], recoveryPlanFileName), plan); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The new cluster.id is %q. Run 'tenure recover apply %s' on every host, even one that has applied an earlier plan.\n",
				plan.ClusterID, arguments[0])
			return nil
		})
	}
	return command
}

func newRecoverApplyCommand(getSource func() config.Source) *cobra.Command {
	return &cobra.Command{
		Use: "apply DIR", Short: "Apply the plan in DIR to this machine's data directories and configuration file", Args: requireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan := new(recovery.Plan)
			if err := restore.ReadDocument(filepath.Join(arguments[0], recoveryPlanFileName), plan); errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%w; run 'tenure recover plan' on one host first", err)
			} else if err != nil {
				return err
			}
			return runOnHost(getSource(), func(host *restore.Host) error { return applyRecoveryPlan(host, plan, command.OutOrStdout()) })
		},
	}
}

// runConfirmed makes and prints a plan. It calls action only after a confirmation.
func (o *recoverOptions) runConfirmed(command *cobra.Command, settings *config.Config, reports []recovery.Report, action func(*recovery.Plan) error) error {
	plan, err := recovery.NewPlan(settings, reports, o.absentNames)
	if err != nil {
		return err
	}
	planned := slices.DeleteFunc(slices.Clone(reports), func(report recovery.Report) bool { return slices.Contains(o.absentNames, report.Description.Node) })
	output := command.OutOrStdout()
	if err := errors.Join(restore.CheckStopped(settings), printReports(output, planned), printLosses(output, plan)); err != nil || o.isDryRun {
		return err
	}
	if err := o.confirm(adminContext{progress: command.ErrOrStderr()}, "The cluster will continue from these disks."); err != nil {
		return err
	}
	return action(plan)
}

// savePlanForLateDisks writes plan beside the configuration at configPath, if a storage server is absent.
func savePlanForLateDisks(settings *config.Config, plan *recovery.Plan, configPath string, output io.Writer) error {
	if !slices.ContainsFunc(settings.GetNodes(config.RoleStorage), func(node config.Node) bool { return slices.Contains(plan.AbsentNames, node.Name) }) {
		return nil
	}
	directory := configPath
	if info, err := os.Stat(configPath); err != nil {
		return err
	} else if !info.IsDir() {
		directory = filepath.Dir(configPath)
	}
	fmt.Fprintf(output, "If the disk of an absent storage server returns, run 'tenure recover apply %s' before its start.\n", directory)
	return restore.WriteDocument(filepath.Join(directory, recoveryPlanFileName), plan)
}

// printReports omits the times of the files, since a start that the cluster refuses also writes those.
func printReports(output io.Writer, reports []recovery.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tCLUSTER\tLAST MAP\tFORMAT")
	for _, report := range reports {
		lastMap := "-"
		if version := report.GetMapVersion(); version != 0 {
			lastMap = fmt.Sprint(version)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\n", report.Description.Node, report.Description.ClusterID, lastMap, report.Description.FormatVersion)
	}
	return table.Flush()
}

func printLosses(output io.Writer, plan *recovery.Plan) error {
	if len(plan.Losses) == 0 {
		fmt.Fprintln(output, "\nNo disk has recorded a write that the backend disks lack, so a remedy of 'tenure status' that loses nothing may suffice.")
	} else {
		fmt.Fprintln(output, "\nThis would be lost:")
	}
	for _, loss := range plan.Losses {
		fmt.Fprintln(output, "- "+loss)
	}
	_, err := fmt.Fprintln(output, "Objects, replacements and deletes since a backend disk's snapshot was taken, or since it last served clients,\n"+
		"may be undone, and so may those of the 10 s before that. The disks do not record that time.\n"+
		"An older object is lost if its volume was collected later, because it was replaced, deleted or moved.")
	return err
}

func applyRecoveryPlan(host *restore.Host, plan *recovery.Plan, output io.Writer) error {
	if err := plan.Apply(host); err != nil {
		return err
	}
	for _, directory := range host.Directories {
		if directory.Identity.ClusterID == plan.ClusterID {
			fmt.Fprintf(output, "Recovered %s (%s)\n", directory.Node.Name, directory.Path)
		} else if directory.Node.Role == config.RoleStorage {
			fmt.Fprintf(output, "Omitted %s (%s): no recovery has continued its cluster %q. "+
				"Keep it until 'tenure fsck' passes, and start the server on an empty directory.\n",
				directory.Node.Name, directory.Path, directory.Description.ClusterID)
		}
	}
	for _, node := range host.Settings.GetNodes(config.RoleBackend) {
		if slices.Contains(plan.AbsentNames, node.Name) {
			fmt.Fprintf(output, "Start %s on an empty data_dir.\n", node.Name)
		}
	}
	fmt.Fprintf(output, "This machine's configuration has cluster.id %q. Start the nodes once every host has it, and then run 'tenure fsck'.\n", plan.ClusterID)
	return nil
}
