package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tenure/internal/tools/bench"
	"tenure/internal/tools/verify"
)

type verifyFlags struct {
	options               verify.Options
	duration, copyTimeout time.Duration
	htmlPath, historyPath string
	isQuiet               bool
	target                *targetFlags
	output                *resultFlags
	readEvents            func() ([]bench.Event, error)
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check any S3 store against the five promises, while you inject faults",
		Long: `Check any S3 store against the five promises, while you inject faults.

Clients race on keys under a new prefix with puts, copies, multipart uploads and deletes,
lose replies and replay request IDs. After --duration, or at the first Ctrl-C, every key
is read again and the record is checked. A promise that the run could not have broken is
reported as "not tested": P1 needs --config and the failure of a metadata server, and P5
needs a fault.
The exit status is 1 if a promise was broken or there was too little traffic.`,
		Example: `  tenure verify --cluster tenure-data/cluster.json --duration 1m --events faults.txt
  echo "$(date +%s.%N) kill metadata-2" >>faults.txt`,
		Args: cobra.NoArgs,
	}
	flags := &verifyFlags{
		options: verify.GetDefaultOptions(), target: addTargetFlags(command, "tenure-verify"),
		output: addResultFlags(command), readEvents: addEventsFlag(command),
	}
	flags.addFlags(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runVerification(command) }
	return command
}

func (f *verifyFlags) addFlags(flags *pflag.FlagSet) {
	o := &f.options
	flags.DurationVarP(&f.duration, "duration", "d", 30*time.Second, "time before the final reads")
	flags.IntVar(&o.GroupCount, "groups", o.GroupCount, "groups of four clients that share keys")
	flags.Float64Var(&o.Rate, "rate", o.Rate, "steps per second, each of a few requests")
	flags.DurationVar(&o.History.MaxOutage, "max-outage", o.History.MaxOutage, "longest acceptable outage of a key")
	flags.DurationVar(&f.copyTimeout, "copy-timeout", 3*time.Minute, "with --config, how long to wait at the end for an unreachable copy to return or be repaired")
	flags.DurationVar(&o.MaximumReplayAge, "max-replay-age", o.MaximumReplayAge, "age of the oldest write to replay; keep it below the store's retry window")
	flags.IntVar(&o.History.Minimum.AcknowledgedWrites, "min-writes", o.History.Minimum.AcknowledgedWrites, "fail with fewer acknowledged writes")
	flags.BoolVar(&o.IgnoresRequestIDs, "no-request-ids", false, "the store ignores request IDs: do not test P4")
	flags.BoolVar(&o.SkipConditionalDeletes, "no-conditional-deletes", false, "the store does not implement If-Match on DELETE")
	flags.StringSliceVar(&o.SkippedFeatures, "skip", nil, fmt.Sprintf("`features` that the store does not implement, of %v", verify.ListFeatures()))
	flags.StringVar(&f.htmlPath, "html", "verify.html", "`path` of the timeline page; empty for none")
	flags.StringVar(&f.historyPath, "history", "", "write every attempt to this `path`, as JSON lines")
	flags.BoolVarP(&f.isQuiet, "quiet", "q", false, "print no progress")
}

func (f *verifyFlags) runVerification(command *cobra.Command) error {
	client, _, err := f.target.createClient()
	if err != nil {
		return err
	}
	defer client.Close()
	if f.target.configPath != "" {
		adminClient, closeAdmin, err := f.target.connectAdmin(command.Context())
		if err != nil {
			return err
		}
		defer closeAdmin()
		f.options.CheckCopies, f.options.ReadStatus = verify.NewCopyCheck(adminClient, f.copyTimeout), adminClient.ReadStatus
	}
	f.options.RequestTimeout = f.target.options.Timeout
	f.options.FailoverTimeout = f.options.History.MaxOutage / 5 // P5 assumes that a client leaves a gateway that is down.
	if !f.isQuiet {
		f.options.Progress = command.ErrOrStderr()
	}
	signalCtx, stopSignals := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
	defer stopSignals()
	verifier, err := verify.Start(signalCtx, client, f.options)
	if err != nil {
		return err
	}
	loadCtx, endLoad := context.WithTimeout(signalCtx, f.duration)
	defer endLoad()
	<-loadCtx.Done()
	// A second signal ends the process.
	stopSignals()
	events, eventsError := f.readEvents()
	if !errors.Is(eventsError, os.ErrNotExist) {
		err = eventsError
	}
	verifier.AddEvents(events...)
	report := verifier.Finish(command.Context())
	return errors.Join(err, writeDocument(command, f.htmlPath, report.FormatHTML),
		writeDocument(command, f.historyPath, report.FormatHistory), f.output.printResult(command, report))
}

// writeDocument does nothing if path is empty.
func writeDocument(command *cobra.Command, path string, format func() ([]byte, error)) error {
	if path == "" {
		return nil
	}
	document, err := format()
	if err == nil {
		err = os.WriteFile(path, document, 0o644)
	}
	if err == nil {
		fmt.Fprintln(command.ErrOrStderr(), "wrote", path)
	}
	return err
}
