package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

// addRemoteStatusFlags lets the status command, whose RunE is set, ask a node's monitoring port instead of using the cluster's secrets.
func addRemoteStatusFlags(command *cobra.Command, options *statusOptions) {
	flags, runWithConfig := command.Flags(), command.RunE
	getURL := addEnvironmentFlag(flags, "url", "read the status from this monitoring `address` of a gateway or metadata server, without a configuration")
	getPasswordPath := addEnvironmentFlag(flags, "password-file", "`file` with monitoring.password, for --url")
	command.MarkFlagsMutuallyExclusive("url", "config")
	command.MarkFlagsMutuallyExclusive("url", "join")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch isRemote := getURL() != "" && !flags.Changed("config") && !flags.Changed("join"); {
		case !isRemote && flags.Changed("password-file"):
			return errors.New("--password-file needs --url")
		case !isRemote:
			return runWithConfig(command, arguments)
		case getPasswordPath() == "":
			return errors.New("--url needs --password-file, with the cluster's monitoring.password")
		}
		password, err := config.ReadSecretFile(getPasswordPath())
		if err != nil {
			return err
		}
		return runAdminAction(command, nil, arguments, func(c adminContext) error {
			return options.printRemoteStatus(command.Context(), c, getURL(), password)
		})
	}
}

// printRemoteStatus uses no c.Client. Under --wait it also waits for the node at url, which may be restarting.
func (o *statusOptions) printRemoteStatus(ctx context.Context, c adminContext, url, password string) error {
	var reply *admin.RemoteStatus
	var readErr error
	readStatus := func() *admin.Status {
		if reply, readErr = admin.ReadRemoteStatus(ctx, url, password, o.stoppedNames); readErr != nil {
			return nil
		}
		return reply.Status
	}
	status, err := pollStatusFrom(c, readStatus, o.timeout, func(status *admin.Status) (string, error) {
		switch {
		case errors.Is(readErr, admin.ErrNodeUnavailable):
			return readErr.Error(), nil
		case readErr != nil:
			return "", readErr
		case len(o.stoppedNames) > 0:
			return *reply.StopRisk, nil
		}
		return o.describeRecovery(status), nil
	})
	if status == nil {
		return err
	}
	return o.printResult(c, status, err)
}
