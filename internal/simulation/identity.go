package simulation

import (
	"fmt"

	"tenure/internal/simulation/simulator"
)

// exitProcess ends a process that has lost its name. The latest process of a node never may.
func (c *cluster) exitProcess(n *node, process *simulator.Process, reason error) {
	if process == n.process && !process.IsCrashed() {
		c.Fail(fmt.Errorf("%s exited: %w", n.name, reason))
	}
	process.Crash()
}
