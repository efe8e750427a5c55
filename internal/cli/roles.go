package cli

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tenure/internal/node"
	"tenure/internal/node/config"
	"tenure/internal/platform/logging"
)

func newRoleCommand(role config.Role, summary string) *cobra.Command {
	command := &cobra.Command{
		Use:   string(role) + " --name NAME",
		Short: summary,
		Long: summary + `.

Logs go to standard error as JSON lines. SIGTERM hands the node's work over and
then exits. SIGINT exits without a handover. SIGHUP makes a gateway reload its
certificate and reopen its access log, and has no effect on other roles.`,
		Args: cobra.NoArgs,
	}
	loadConfig := addConfigFlag(command)
	name := command.Flags().String("name", "", "name of the node in the configuration file")
	var arguments node.Arguments
	command.RunE = func(command *cobra.Command, _ []string) error {
		signals := make(chan os.Signal, 2)
		signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
		settings, err := loadConfig()
		if err != nil {
			return err
		}
		self, err := settings.FindNode(role, *name)
		if err != nil {
			return err
		}
		var logger *slog.Logger
		output := logging.NewAsyncWriter(command.ErrOrStderr(), func(droppedCount int) {
			logger.Error("log records were dropped, because standard error did not accept them in time", "dropped_count", droppedCount)
		})
		defer output.Close()
		handler := slog.NewJSONHandler(output, &slog.HandlerOptions{Level: settings.Monitoring.GetLogLevel(), ReplaceAttr: formatLogAttribute})
		logger, arguments.Version = slog.New(handler).With("node", self.Name), command.Root().Version
		return node.Run(settings, self, arguments, signals, logger)
	}
	return command
}

// formatLogAttribute logs durations and IDs as text: JSON readers round 64-bit numbers.
func formatLogAttribute(_ []string, attribute slog.Attr) slog.Attr {
	if kind := attribute.Value.Kind(); kind == slog.KindAny || kind == slog.KindDuration {
		if value, ok := attribute.Value.Any().(fmt.Stringer); ok {
			attribute.Value = slog.StringValue(value.String())
		}
	}
	return attribute
}
