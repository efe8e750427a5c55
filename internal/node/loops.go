package node

import (
	"os"

	"tenure/internal/node/telemetry"
	"tenure/internal/platform/eventloop"
)

func (p *process) watchLoops() {
	if os.Getenv(eventloop.WatchdogVariable) != "" {
		p.loops.StartWatchdog(func(cause, stack string) { p.Logger.Error(eventloop.StallMessage, "cause", cause, "stack", stack) })
	}
}

func (p *process) collectLoopMetrics(sample *telemetry.Sample) {
	loops := p.loops.GetStatistics()
	sample.AddGauge("loops", "Event loops of the node.", float64(loops.LoopCount))
	sample.AddHistogram("loop_turn_duration_seconds", "Time from one wait of an event loop to its next.", loops.TurnBounds, loops.TurnCounts, loops.TurnSum)
}
