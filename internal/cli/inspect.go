package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/node/admin"
)

const (
	progressInterval = time.Second
	// exitStatusDataLost differs from every status of node.GetExitStatus, and from that of a panic.
	exitStatusDataLost = 4
)

func formatCopies(piece admin.Piece) string {
	descriptions := make([]string, len(piece.Copies))
	for index, replica := range piece.Copies {
		descriptions[index] = fmt.Sprintf("%s (%s)", cmp.Or(replica.Server, "no server"), replica.State)
	}
	return strings.Join(descriptions, ", ")
}

func newLocateCommand() *cobra.Command {
	command := &cobra.Command{Use: "locate BUCKET KEY", Short: "Show a key's owner, version and copies", Args: requireArguments(2)}
	useJSON := addJSONFlag(command)
	return bindAdminAction(command, func(c adminContext) error {
		location, err := c.Locate(c.arguments[0], c.arguments[1])
		if err != nil {
			return err
		} else if *useJSON {
			return c.printJSON(location)
		}
		c.printf("Key\t%q in bucket %s\nOwner\t%s (shard %d, epoch %d)\n", location.Key, location.Bucket, location.Owner, location.Shard, location.Epoch)
		version := location.Version
		if version == nil {
			c.printf("Version\tnone: the key does not exist\n")
			return nil
		}
		c.printf("ETag\t%s\nSize\t%d bytes\nModified\t%s\n", version.ETag, version.SizeBytes, version.ModifiedAt.Format(time.RFC3339))
		c.printf("Writer\t%s\n", cmp.Or(version.Writer, "not recorded: the first release stored this version"))
		if len(version.Pieces) > 0 {
			c.printf("\nVOLUME\tEXTENT\tOFFSET\tLENGTH\tCOPIES\n")
		}
		for _, piece := range version.Pieces {
			c.printf("%d\t%s\t%d\t%d\t%s\n", piece.Volume, piece.Extent, piece.Offset, piece.LengthBytes, formatCopies(piece))
		}
		return nil
	})
}

func newFsckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check that every live pointer has all of its copies",
		Long: `Read every copy of every object and uploaded part, and verify their checksums.

It is safe on a cluster under load. A server that finds its copy damaged repairs it
from another one, so run fsck again to confirm.

The exit status is 4 if a piece is lost: each of its copies is damaged or lost. It is
otherwise 1 if a piece lacks a copy, or is unreachable: it has no good copy, but
a server that may hold one does not answer.

--delete-lost then deletes each version whose copies are all "lost": every server
that may have held it was declared lost with 'tenure drain --lost'. It ignores write
rules. Reads of those keys then get 404, and creates succeed.`,
		Args: requireArguments(0),
	}
	useJSON := addJSONFlag(command)
	concurrency := command.Flags().Int("concurrency", 64, "pieces that are read at a time")
	deletesLost := command.Flags().Bool("delete-lost", false, "delete the versions that are lost, after a confirmation")
	confirm := addConfirmationFlag(command)
	command.MarkFlagsMutuallyExclusive("json", "delete-lost")
	return bindAdminAction(command, func(c adminContext) error {
		if *concurrency < 1 || *concurrency > 4096 {
			return fmt.Errorf("--concurrency %d is invalid; use 1 to 4096", *concurrency)
		}
		lastProgress := time.Now()
		report, err := c.CheckPointers(*concurrency, func(report admin.CheckReport) {
			if time.Since(lastProgress) >= progressInterval {
				lastProgress = time.Now()
				fmt.Fprintf(c.progress, "%d of %d shards, %d objects, %s, %d problems\n", report.CheckedShardCount, report.ShardCount,
					report.ObjectCount, admin.FormatBytes(report.CheckedBytes), report.CountProblems())
			}
		})
		if err != nil {
			return fmt.Errorf("the check is incomplete after %d of %d shards: %w", report.CheckedShardCount, report.ShardCount, err)
		}
		if *useJSON {
			err = c.printJSON(report)
		} else {
			printCheckReport(c, report)
		}
		if lost := report.ListLost(); *deletesLost && len(lost) > 0 {
			if err := deleteLost(c, lost, *concurrency, confirm); err != nil {
				return err
			}
			report.SubtractLost(lost)
		}
		return errors.Join(err, buildCheckError(report))
	})
}

// buildCheckError returns nil if all copies of every piece are good.
func buildCheckError(report admin.CheckReport) error {
	if report.CountProblems() == 0 {
		return nil
	}
	err := fmt.Errorf("%d pieces lack a verified copy, and %d have no good copy: %d are unreachable, and %d are lost",
		report.DegradedCount, report.UnreachableCount+report.LostCount, report.UnreachableCount, report.LostCount)
	if report.LostCount > 0 {
		return exitError{error: err, status: exitStatusDataLost}
	}
	return err
}

func printCheckReport(c adminContext, report admin.CheckReport) {
	if len(report.Problems) > 0 {
		c.printf("BUCKET\tKEY\tPART\tVOLUME\tCOPIES\n")
	}
	for _, problem := range report.Problems {
		c.printf("%s\t%q\t%d\t%d\t%s\n", problem.Bucket, problem.Key, problem.PartNumber, problem.Piece.Volume, formatCopies(problem.Piece))
	}
	problemCount := report.CountProblems()
	if omitted := problemCount - int64(len(report.Problems)); omitted > 0 {
		c.printf("and %d more\n", omitted)
	}
	c.printf("Checked %d objects and %d parts (%s): %d of %d pieces have all of their copies.\n",
		report.ObjectCount, report.PartCount, admin.FormatBytes(report.CheckedBytes), report.PieceCount-problemCount, report.PieceCount)
}

func deleteLost(c adminContext, lost []admin.PieceProblem, concurrency int, confirm func(adminContext, string) error) error {
	if table, isBuffered := c.output.(*tabwriter.Writer); isBuffered { // The keys must precede the question.
		_ = table.Flush()
	}
	if err := confirm(c, fmt.Sprintf("This deletes %d objects or parts whose copies are all lost.", len(lost))); err != nil {
		return err
	}
	deletedCount, err := c.DeleteLost(lost, concurrency)
	c.printf("Deleted %d of %d lost objects or parts. Run 'tenure fsck' to check what remains.\n", deletedCount, len(lost))
	return err
}
