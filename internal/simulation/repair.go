package simulation

import "time"

const lateReturnName = "storage power loss with a late return"

func init() {
	storage := []roleName{roleStorage, roleStorage}
	registerFaultKinds(faultKind{lateReturnName, storage, false, (*cluster).delayReturnAfterPowerLoss})
}

// delayReturnAfterPowerLoss cuts the power of every storage server, and restarts all but late. Their open volumes
// cannot catch up, so repair makes partial copies (R27). One of them may also return with an old disk.
func (c *cluster) delayReturnAfterPowerLoss(late *node) func() {
	if c.scenario.Options.Controller.RepairDelay > time.Minute {
		return nil
	}
	heal := c.cutPower(late)
	for _, n := range c.listNodes(roleStorage) {
		if n == late || !n.isRunning() {
			continue
		}
		var restart func()
		if c.DrawChance(0.3) {
			restart = c.rollBackDisk(n)
		}
		if restart == nil {
			restart = c.cutPower(n)
		}
		restart()
	}
	return heal
}
