package simulation

import (
	"fmt"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/index"
	"tenure/internal/platform/sched"
)

// runRecoverabilityChecks verifies at random times that a takeover could read
// everything that it needs (R7, R14). A real takeover tests only one instant of each log.
func (c *cluster) runRecoverabilityChecks() {
	for {
		c.Sleep(c.DrawDuration(0, time.Second))
		for _, n := range c.listNodes(roleMetadata) {
			if err := c.checkRecoverability(n); err != nil {
				c.Fail(fmt.Errorf("R7, R14: a takeover of %s would fail: %w", n.name, err))
			}
		}
	}
}

// checkRecoverability never blocks, so it reads one instant of the backend.
func (c *cluster) checkRecoverability(n *node) error {
	if n.metadata == nil || !n.isRunning() {
		return nil
	}
	view, runtime := c.ledger.GetGuaranteedView(), inlineRuntime{n.process}
	report, committed := n.metadata.Server.GetReport(), n.metadata.Server.GetStatistics().BatchCount
	if isFenced, err := commitlog.IsFenced(view, report.Incarnation); isFenced || err != nil || len(report.Opened) == 0 {
		return err
	}
	shard := chooseOne(c.GetRandom(), report.Opened...).Shard
	states, err := commitlog.ReadSealedLog(runtime, view, report.Incarnation, committed, []clustermap.ShardID{shard})
	if err != nil {
		return err
	}
	return c.scanManifest(runtime, view, states[shard].Checkpoint)
}

func (c *cluster) scanManifest(runtime sched.Runtime, view backend.Backend, checkpoint clustermap.Checkpoint) error {
	store := index.NewStore(runtime, view, c.scenario.Options.Metadata.Index, c.logger)
	opened, err := store.Open(checkpoint.Shard, checkpoint.Epoch, checkpoint.Manifest)
	if err != nil {
		return err
	}
	iterator := opened.NewSnapshot().NewIterator(nil, false)
	for isValid := iterator.SeekGE(nil); isValid; {
		isValid = iterator.Next()
	}
	return iterator.Err()
}

// inlineRuntime runs each task to completion inside Go, so that no wait has to block.
type inlineRuntime struct{ sched.Runtime }

func (inlineRuntime) Go(task func()) { task() }

func (inlineRuntime) NewSignal() sched.Signal { return inlineSignal{} }

type inlineSignal struct{}

func (inlineSignal) Notify() {}

func (inlineSignal) Wait(time.Duration) bool { return true }
