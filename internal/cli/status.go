package cli

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/node/admin"
)

const statusPollInterval = 250 * time.Millisecond

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show what fails for clients, its cause, the nodes of each role, takeovers and repair",
		Long: `Show what fails for clients, its cause, the nodes of each role, takeovers and repair.

The exit status is 1 if no controller answers, if a node has an incompatible cluster
version, or if the condition of --wait or --safe-to-stop does not hold.`,
		Example: `  tenure status --wait 10m                         # follow a catch-up or repair until it ends
  tenure status --safe-to-stop storage-2 --wait 1m && systemctl restart tenure-storage@storage-2
  tenure status --safe-to-stop 10.0.0.2 --wait 1m && ssh 10.0.0.2 reboot
  tenure status --safe-to-stop east --safe-to-stop gateway-5   # a zone and a node together
  tenure status --url 10.0.0.1:7050 --password-file monitoring.password   # read-only`,
		Args: requireArguments(0),
	}
	flags, options := command.Flags(), &statusOptions{useJSON: addJSONFlag(command)}
	flags.BoolVar(&options.listsNodes, "nodes", false, "also list the healthy nodes")
	flags.BoolVar(&options.listsShards, "shards", false, "also list each shard's owner and epoch")
	flags.StringArrayVar(&options.stoppedNames, "safe-to-stop", nil,
		"only report whether the node, host or zone `NAME` can be stopped now; repeat it for several at once")
	flags.DurationVar(&options.timeout, "wait", 0, "show progress for at most this long, until NAME is safe to stop, "+
		"or the cluster is healthy apart from refused or stalled requests, limits, differing settings and a few slow owners without shards")
	bindAdminAction(command, func(c adminContext) error {
		readStatus := c.ReadStatus
		if options.timeout > 0 && len(options.stoppedNames) == 0 {
			readStatus = c.ReadProgress
		}
		status, err := pollStatusFrom(c, readStatus, options.timeout, func(status *admin.Status) (string, error) {
			if len(options.stoppedNames) > 0 {
				return status.FindStopRisk(options.stoppedNames)
			}
			return options.describeRecovery(status), nil
		})
		return options.printResult(c, status, err)
	})
	addRemoteStatusFlags(command, options)
	return command
}

type statusOptions struct {
	useJSON                 *bool
	listsNodes, listsShards bool
	stoppedNames            []string
	timeout                 time.Duration
}

// describeRecovery returns what --wait still waits for, or "".
func (o *statusOptions) describeRecovery(status *admin.Status) string {
	if o.timeout > 0 && !status.IsSettled() {
		return status.FormatProblems()
	}
	return ""
}

// printResult takes the results of pollStatusFrom, and returns the error of the command.
func (o *statusOptions) printResult(c adminContext, status *admin.Status, err error) error {
	switch {
	case *o.useJSON:
		err = errors.Join(err, c.printJSON(status))
	case len(o.stoppedNames) == 0:
		printStatus(c, status, o.listsNodes, o.listsShards)
	case err == nil:
		c.printf("%s safe to stop.\n", admin.FormatSubject(o.stoppedNames))
		return nil
	}
	if mismatch := status.FindProblem(admin.KindVersionMismatch); err == nil && mismatch != nil {
		err = errors.New(mismatch.Message)
	} else if err == nil && status.Controller == "" {
		err = errors.New("no controller answers")
	}
	return err
}

// pollStatus reads the status until describeRemaining returns "" or an error,
// and prints its other results as progress. At timeout the last result becomes the error.
func pollStatus(c adminContext, timeout time.Duration, describeRemaining func(*admin.Status) (string, error)) (*admin.Status, error) {
	return pollStatusFrom(c, c.ReadProgress, timeout, describeRemaining)
}

func pollStatusFrom(c adminContext, readStatus func() *admin.Status, timeout time.Duration, describeRemaining func(*admin.Status) (string, error)) (*admin.Status, error) {
	var printed string
	var printedAt time.Time
	for start := time.Now(); ; time.Sleep(statusPollInterval) {
		status := readStatus()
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

func printStatus(c adminContext, status *admin.Status, listNodes, listShards bool) {
	if status.Healthy && len(status.Warnings) == 0 {
		c.printf("Health\tgood: every node is ready, every shard is served, every volume has its copies\n")
	} else {
		c.printf("Health\t%s\n", status.FormatHealth())
	}
	printProblems(c, "Clients", status.ListProblems(admin.CategoryImpact))
	for _, warning := range status.Warnings {
		c.printf("Warning\t%s\n", warning)
	}
	c.printf("Traffic\t%s\n", status.FormatTraffic())
	printProblems(c, "Cause", status.ListProblems(admin.CategoryCause))
	c.printf("\nROLE\tREADY\tOTHERS\tHOLDS\n")
	for _, counts := range status.Roles {
		c.printf("%s\t%d of %d\t%s\t%s\n", counts.Role, counts.GetReadyCount(), counts.NodeCount, cmp.Or(counts.FormatOtherStates(), "-"), status.FormatLoad(counts))
	}
	c.printf("\n")
	printRecovery(c, status)
	printNodes(c, status, listNodes)
	if len(status.Traffic) > 0 {
		c.printf("\nOPERATION\tREQUESTS/S\tREFUSED/S\tERRORS/S\tP50 MS\tP99 MS\n")
	}
	for _, traffic := range status.Traffic {
		c.printf("%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n", traffic.Operation, traffic.RequestsPerSecond, traffic.RefusalsPerSecond,
			traffic.ServerErrorsPerSecond, traffic.P50Milliseconds, traffic.P99Milliseconds)
	}
	printRefusals(c, status.ListRefusalRows())
	if listShards && status.Controller != "" {
		c.printf("\nSHARD\tOWNER\tEPOCH\tSTATE\n")
		for _, shard := range status.Shards {
			c.printf("%d\t%s\t%d\t%s\n", shard.ID, cmp.Or(shard.Owner, "-"), shard.Epoch, shard.State)
		}
	}
}

func printRefusals(c adminContext, rows []admin.RefusalRow) {
	if len(rows) > 0 {
		c.printf("\nREFUSED FOR\tACCESS KEY\tBUCKET\tREQUESTS/S\n")
	}
	for _, row := range rows[:min(len(rows), admin.MaxSummaryRows)] {
		c.printf("%s\t%s\t%s\t%.1f\n", row.Reason, row.AccessKey, row.Bucket, row.RefusalsPerSecond)
	}
	if omittedCount := len(rows) - admin.MaxSummaryRows; omittedCount > 0 {
		c.printf("and %d more; see --json\n", omittedCount)
	}
}

func printProblems(c adminContext, label string, problems []admin.Problem) {
	for _, problem := range problems {
		c.printf("%s\t%s [%s]\n", label, problem.Message, problem.Kind.FormatRunbook())
	}
}

// printRows prints the first admin.MaxSummaryRows items, and counts the others.
func printRows[Item any](c adminContext, label string, items []Item, format func(Item) string) {
	for index, item := range items {
		if index == admin.MaxSummaryRows {
			c.printf("%s\tand %d more; see --json\n", label, len(items)-index)
			return
		}
		c.printf("%s\t%s\n", label, format(item))
	}
}

func printRecovery(c adminContext, status *admin.Status) {
	printRows(c, "Takeover", status.Takeovers, func(takeover admin.Takeover) string {
		return takeover.Time.Format(time.DateTime) + ", " + takeover.FormatSummary()
	})
	if move := status.FormatPlannedMove(); move != "" {
		c.printf("Planned move\t%s\n", move)
	}
	printProblems(c, "Repair", status.ListProblems(admin.CategoryRecovery))
	printRows(c, "Copying", status.Copies, admin.CopyProgress.FormatProgress)
	if status.Controller != "" {
		c.printf("Volumes\t%s\n", status.Volumes.FormatSummary())
		c.printf("Controller\t%s, map version %d, lease %d ms\n", status.Controller, status.MapVersion, status.LeaseMilliseconds)
	}
	if status.Backup != nil {
		c.printf("Backup\t%s\n", status.Backup.FormatSummary())
	}
	c.printf("Cluster\t%s, %s backend\n", status.ClusterID, status.Backend)
}

func printNodes(c adminContext, status *admin.Status, listAll bool) {
	unhealthy := status.ListUnhealthyNodes()
	listed := unhealthy[:min(len(unhealthy), admin.MaxSummaryNodes)]
	if listAll {
		listed = status.Nodes
	}
	c.printf("\n")
	if len(listed) > 0 {
		c.printf("NODE\tHOST\tSTATE\tUPTIME\tHOLDS\tSAFE TO STOP\n")
	}
	for _, node := range listed {
		c.printf("%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, node.Host, node.FormatState(), node.FormatUptime(), node.FormatSummary(), node.FormatStopAdvice())
	}
	if omittedCount := len(unhealthy) - len(listed); omittedCount > 0 {
		c.printf("%d more nodes need attention, and ", omittedCount)
	}
	if !listAll {
		c.printf("%d nodes are healthy; --nodes lists all.\n", len(status.Nodes)-len(unhealthy))
	}
}
