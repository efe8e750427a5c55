package cli

import (
	"errors"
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
	flags := &roleFlags{role: role, source: newConfigFlags(command, !role.IsStateful())}
	flags.getName = addEnvironmentFlag(command.Flags(), "name", "`name` of the node")
	if !role.IsStateful() {
		command.Use, command.Long = string(role)+" {--name NAME | --advertise-address HOST}", command.Long+joinedNodeHelp
		flags.buildJoinedNode = addJoinedNodeFlags(command.Flags(), role)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		signals := make(chan os.Signal, 2)
		signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
		var logger *slog.Logger
		output := logging.NewAsyncWriter(command.ErrOrStderr(), func(droppedCount int) {
			logger.Error("log records were dropped, because standard error did not accept them in time", "dropped_count", droppedCount)
		})
		defer output.Close()
		level := new(slog.LevelVar)
		logger = slog.New(slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level, ReplaceAttr: formatLogAttribute}))
		settings, self, err := flags.loadNode(signals, logger)
		if settings == nil || err != nil {
			return explainConfigError(err)
		}
		level.Set(settings.Monitoring.GetLogLevel())
		logger = logger.With("node", self.Name)
		return node.Run(settings, self, node.Arguments{Version: command.Root().Version, Source: flags.source.getSource()}, signals, logger)
	}
	return command
}

type roleFlags struct {
	role    config.Role
	source  *configFlags
	getName func() string
	// buildJoinedNode is nil for a role that needs a [[node]] table.
	buildJoinedNode func(name string) (*config.Node, error)
}

// loadNode returns no settings and no error if it receives from signals while it waits for a node to join.
func (f *roleFlags) loadNode(signals <-chan os.Signal, logger *slog.Logger) (settings *config.Config, self config.Node, err error) {
	var joined *config.Node
	if f.buildJoinedNode != nil {
		if joined, err = f.buildJoinedNode(f.getName()); err != nil {
			return nil, self, err
		}
	}
	switch addresses := f.source.listJoinAddresses(); {
	case len(addresses) == 0:
		settings, err = f.source.getSource().Load()
	case joined == nil:
		err = errors.New("--join needs --advertise-address, to which other nodes connect")
	default:
		settings, err = node.WaitForConfig(f.source.getSource(), addresses, signals, logger.With("node", joined.Name))
	}
	if settings == nil {
		return nil, self, err
	} else if joined != nil {
		return settings, *joined, settings.CheckJoinedNode(*joined)
	}
	self, err = settings.FindNode(f.role, f.getName())
	return settings, self, err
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
