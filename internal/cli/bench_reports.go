package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/tools/bench"
)

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Combine the reports of processes that ran at the same time",
		Args:  cobra.MinimumNArgs(1),
	}
	output := addResultFlags(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		merged, err := mergeReports(paths)
		if err != nil {
			return err
		}
		return output.printResult(command, merged)
	}
	return command
}

func mergeReports(paths []string) (*bench.Report, error) {
	reports, err := readReports(paths)
	if err != nil {
		return nil, err
	}
	return bench.Merge(reports)
}

func newBenchTimelineCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "timeline REPORT...",
		Short: "Print goodput, throttled requests and latency for each step of a run",
		Args:  cobra.MinimumNArgs(1),
	}
	step := command.Flags().Duration("step", 0, "length of a step (default: the report's interval)")
	isJSON := command.Flags().Bool("json", false, "print JSON instead of text")
	command.RunE = func(command *cobra.Command, paths []string) error {
		merged, err := mergeReports(paths)
		if err != nil {
			return err
		}
		summaries, err := merged.SummarizeSteps(cmp.Or(*step, merged.Options.Interval))
		if err != nil {
			return err
		}
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(summaries)
		}
		_, err = fmt.Fprint(command.OutOrStdout(), bench.FormatWindows(summaries))
		return err
	}
	return command
}

func newBenchCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check REPORT...",
		Short: "Verify the objects of finished runs, and that none is missing",
		Args:  cobra.MinimumNArgs(1),
	}
	target, output := addTargetFlags(command, ""), addResultFlags(command)
	options, flags := bench.GetDefaultCheckOptions(), command.Flags()
	flags.Lookup("bucket").Usage = "bucket name (default: that of the first report)"
	flags.Uint64Var(&options.SampleCount, "samples", options.SampleCount, "random objects to compare byte for byte, over all clients")
	flags.IntVarP(&options.Concurrency, "concurrency", "c", options.Concurrency, "reads in flight")
	flags.IntVar(&options.ListConcurrency, "list-concurrency", options.ListConcurrency, "listings in flight; 0 skips the count of objects")
	flags.IntVar(&options.ClientIndex, "client-index", 0, "this process's index among --client-count")
	flags.IntVar(&options.ClientCount, "client-count", options.ClientCount, "number of processes that share the check")
	command.RunE = func(command *cobra.Command, paths []string) error {
		reports, err := readReports(paths)
		if err != nil {
			return err
		}
		if target.options.Bucket == "" {
			target.options.Bucket = reports[0].Bucket
		}
		client, _, err := target.createClient()
		if err != nil {
			return err
		}
		defer client.Close()
		options.Progress = command.ErrOrStderr()
		result, err := bench.Check(command.Context(), client, reports, options)
		if err != nil {
			return err
		}
		return output.printResult(command, result)
	}
	return command
}

func newBenchSampleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sample ROLE=PID...",
		Short: "Measure the CPU time and memory of local processes, for merge",
		Args:  cobra.MinimumNArgs(1),
	}
	output, startTime := addResultFlags(command), time.Now()
	addTimeFlag(command.Flags(), &startTime, "start-time", "when the measurement starts")
	duration := command.Flags().DurationP("duration", "d", 10*time.Second, "measured time; SIGINT or SIGTERM ends it early")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var processes []bench.Process
		for _, argument := range arguments {
			role, pidText, _ := strings.Cut(argument, "=")
			pid, err := strconv.Atoi(pidText)
			if err != nil {
				return fmt.Errorf("argument %q must have the form ROLE=PID", argument)
			}
			processes = append(processes, bench.Process{Role: role, PID: pid})
		}
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
		defer stop()
		return output.printResult(command, bench.SampleUsage(ctx, processes, startTime, startTime.Add(*duration)))
	}
	return command
}

func newBenchPlotCommand() *cobra.Command {
	command := &cobra.Command{Use: "plot", Short: "Draw reports as SVG"}
	title := command.PersistentFlags().String("title", "", "title of the plot")
	outputPath := command.PersistentFlags().StringP("output", "o", "plot.svg", "`path` of the SVG file")
	writePlot := func(document []byte, err error) error {
		if err != nil {
			return err
		}
		return os.WriteFile(*outputPath, document, 0o644)
	}
	latency := &cobra.Command{
		Use:   "latency [SERIES=]REPORT...",
		Short: "Plot latency against throughput, with one point for each report",
		Long:  "Plot latency against throughput, with one point for each report. A report without a series name joins the previous series.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			series, name := map[string][]*bench.Report{}, ""
			for _, path := range arguments {
				if prefix, remainder, hasName := strings.Cut(path, "="); hasName {
					name, path = prefix, remainder
				}
				report, err := bench.ReadReport(path)
				if err != nil {
					return err
				}
				series[name] = append(series[name], report)
			}
			return writePlot(bench.PlotLatency(*title, series))
		},
	}
	timeline := &cobra.Command{Use: "timeline REPORT", Short: "Plot throughput, latency and events against time", Args: cobra.ExactArgs(1)}
	readEvents := addEventsFlag(timeline)
	timeline.RunE = func(_ *cobra.Command, paths []string) error {
		report, err := bench.ReadReport(paths[0])
		if err != nil {
			return err
		}
		events, err := readEvents()
		if err != nil {
			return err
		}
		// The intervals after the window hold only the requests that were in flight at its end.
		wholeCount := min(len(report.Timeline), int(report.EndTime.Sub(report.StartTime)/max(1, report.Options.Interval)))
		return writePlot(bench.PlotTimeline(*title, report.StartTime, report.Options.Interval, report.Timeline[:max(0, wholeCount)], events))
	}
	command.AddCommand(latency, timeline)
	return command
}

// addEventsFlag returns a function that reads the file of --events, if one was given.
func addEventsFlag(command *cobra.Command) func() ([]bench.Event, error) {
	path := command.Flags().String("events", "", "`path` of a file of faults to mark, one \"TIME DESCRIPTION\" on each line")
	return func() ([]bench.Event, error) {
		if *path == "" {
			return nil, nil
		}
		return bench.ReadEvents(*path)
	}
}
