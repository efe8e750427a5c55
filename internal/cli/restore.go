package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/node/restore"
)

// restorePlanFileName is the plan's file in the directory that the steps of a restore share.
const restorePlanFileName = "restore-plan.json"

type restoreOptions struct {
	absentNames, unverifiedNames []string
	isDrill                      bool
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore",
		Short: "Restore a whole cluster from an archive, or from unpacked directories",
		Long: `Restore a whole cluster from an archive, or from unpacked directories.

With --from, run it instead of 'tenure create', on nodes that run with empty disks
and the file of 'tenure init --from'. The cluster serves no key until it is complete.
A repeated command continues, and commands on several machines share the work.

Without --from, the directories and the configuration file get a new cluster.id,
so no process or disk that has missed the restore can join. Nothing changes unless all
directories are stopped, and are from one backup. After an interruption, repeat
the command.

Without a subcommand, all directories must be on this machine. Otherwise run
'inspect' on every host, 'plan' on one, and 'apply' on every host, with a
directory that all of them share, or that you copy between the steps.`,
		Example: `  tenure restore --from /mnt/backup/tenure --at "2030-01-31 14:05"
  tenure restore --config tenure-data
  tenure restore inspect /mnt/backup/restore`,
		Args: cobra.NoArgs,
	}
	configFlags, options := newConfigFlags(command, false), addRestoreFlags(command)
	getSource := configFlags.getSource
	from := addSourceFlags(command, clusterTimeUsage)
	from.addDamageFlag()
	for _, name := range []string{"absent", "unverified", "drill"} {
		command.MarkFlagsMutuallyExclusive("from", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if isFromArchive, err := from.isUsed(); err != nil {
			return err
		} else if isFromArchive {
			settings, err := getSource().Load()
			if err != nil {
				return explainConfigError(err)
			}
			return restoreCluster(command.Context(), from, settings, command.OutOrStdout(), command.ErrOrStderr())
		}
		return runOnHost(getSource(), func(host *restore.Host) error {
			plan, err := options.buildPlan(host.Settings, host.Describe(), command.OutOrStdout())
			if err != nil {
				return err
			}
			return applyRestorePlan(host, plan, command.OutOrStdout())
		})
	}
	command.AddCommand(newRestoreInspectCommand(getSource), newRestorePlanCommand(getSource), newRestoreApplyCommand(getSource))
	return command
}

func addRestoreFlags(command *cobra.Command) *restoreOptions {
	options, flags := new(restoreOptions), command.Flags()
	flags.StringSliceVar(&options.absentNames, "absent", nil, "storage and backend servers to restore without; they start on empty directories")
	flags.StringSliceVar(&options.unverifiedNames, "unverified", nil,
		"servers whose directories are from the same instant as the others, although no backup ID shows that")
	flags.BoolVar(&options.isDrill, "drill", false, "restore although the original cluster runs at the configured addresses; change those before the start")
	return options
}

func newRestoreInspectCommand(getSource func() config.Source) *cobra.Command {
	return &cobra.Command{
		Use: "inspect DIR", Short: "Describe this machine's data directories in DIR", Args: requireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runOnHost(getSource(), func(host *restore.Host) error {
				descriptions := host.Describe()
				if len(descriptions) == 0 {
					fmt.Fprintln(command.OutOrStdout(), noDirectoryMessage)
					return nil
				}
				return errors.Join(printDescriptions(command.OutOrStdout(), descriptions), restore.WriteDescriptions(arguments[0], descriptions))
			})
		},
	}
}

func newRestorePlanCommand(getSource func() config.Source) *cobra.Command {
	command := &cobra.Command{Use: "plan DIR", Short: "Check the descriptions in DIR, and write a plan with a new cluster.id there", Args: requireArguments(1)}
	options := addRestoreFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := getSource().Load()
		if err != nil {
			return explainConfigError(err)
		}
		descriptions, err := restore.ReadDescriptions(arguments[0], settings)
		if err != nil {
			return err
		}
		plan, err := options.buildPlan(settings, descriptions, command.OutOrStdout())
		if err != nil {
			return err
		}
		if err := restore.WriteDocument(filepath.Join(arguments[0], restorePlanFileName), plan); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "The new cluster.id is %q. Run 'tenure restore apply %s' on every host, even one that has applied an earlier plan.\n",
			plan.ClusterID, arguments[0])
		return nil
	}
	return command
}

func newRestoreApplyCommand(getSource func() config.Source) *cobra.Command {
	return &cobra.Command{
		Use: "apply DIR", Short: "Give the cluster.id of the plan in DIR to this machine's data directories and configuration file", Args: requireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan := new(restore.Plan)
			if err := restore.ReadDocument(filepath.Join(arguments[0], restorePlanFileName), plan); errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%w; run 'tenure restore plan' on one host first", err)
			} else if err != nil {
				return err
			}
			return runOnHost(getSource(), func(host *restore.Host) error { return applyRestorePlan(host, plan, command.OutOrStdout()) })
		},
	}
}

func (o *restoreOptions) buildPlan(settings *config.Config, descriptions []datadir.Description, output io.Writer) (*restore.Plan, error) {
	plan, err := restore.NewPlan(settings, descriptions, o.absentNames)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(printDescriptions(output, plan.Directories), plan.CheckOneBackup(settings, o.unverifiedNames)); err != nil {
		return nil, err
	}
	if !o.isDrill {
		if err := restore.CheckStopped(settings); err != nil {
			return nil, fmt.Errorf("%w. To restore beside them, change the addresses in the configuration, or pass --drill", err)
		}
	}
	return plan, nil
}

func applyRestorePlan(host *restore.Host, plan *restore.Plan, output io.Writer) error {
	if err := host.Apply(plan, nil); err != nil {
		return err
	}
	for _, directory := range host.Directories {
		if directory.Identity.ClusterID == plan.ClusterID {
			fmt.Fprintf(output, "Restored %s (%s)\n", directory.Node.Name, directory.Path)
		} else {
			fmt.Fprintf(output, "Omitted %s (%s); start it on an empty directory\n", directory.Node.Name, directory.Path)
		}
	}
	fmt.Fprintf(output, "This machine's configuration has cluster.id %q. Start the nodes once every host has it.\n", plan.ClusterID)
	return nil
}

func printDescriptions(output io.Writer, descriptions []datadir.Description) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tCLUSTER\tBACKUP\tFILES MODIFIED\tFORMAT")
	for _, description := range descriptions {
		lastWrite := "-"
		if !description.LastWriteTime.IsZero() {
			lastWrite = description.LastWriteTime.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\n", description.Node, description.ClusterID, cmp.Or(description.BackupID, "-"), lastWrite, description.FormatVersion)
	}
	return table.Flush()
}
