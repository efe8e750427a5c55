package simulation

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

// Each run is that of TestSeeds with two more clients, so every fault and invariant applies.
func TestPipelinedWritesGetTheAnswersOfSerialExecution(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var summary Summary
	require.NoError(t, sched.RunParallel(sched.NewSystem(), max(*seedCount/5, 10), *workerCount, func(index int) error {
		scenario := NewScenario(*firstSeed + uint64(index))
		scenario.PipelineClientCount = 2
		result := Run(scenario, getLogOutput())
		mutex.Lock()
		defer mutex.Unlock()
		summary.AddResult(scenario, result)
		return result.Err
	}))
	t.Log(summary.String())
	require.Greater(t, summary.Counts["reached: pipelined write checked"], int64(50*summary.RunCount))
	require.Positive(t, summary.Counts["reached: pipelined write without an answer"])
}
