package node

import (
	"errors"

	"tenure/internal/backend/replication"
	controllerclient "tenure/internal/controller/client"
	"tenure/internal/controller/controllerrpc"
)

// exitStatusReplaced is RestartPreventExitStatus of the systemd units.
const exitStatusReplaced = 3

// GetExitStatus returns the exit status of a process that ends with err, which is not nil.
// A node that has lost its name, or was refused it, would only be refused again after a restart (R23, R25).
func GetExitStatus(err error) int {
	if errors.Is(err, replication.ErrSuperseded) || errors.Is(err, controllerclient.ErrSuperseded) || errors.Is(err, controllerrpc.ErrRejected) {
		return exitStatusReplaced
	}
	return 1
}
