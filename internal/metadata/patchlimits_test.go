package metadata

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/metadata/metadatarpc"
)

// formatExpandingPatch returns a patch that leaves an array as it is, but expands copyCount copies of 10,000 elements.
func formatExpandingPatch(copyCount int) string {
	const cycle = `{"op":"copy","from":"/0","path":"/1"},{"op":"test","path":"/1/0","value":0},{"op":"remove","path":"/1"},`
	return `[{"op":"add","path":"/0","value":[` + strings.Repeat("0,", 9999) + `0]},` + strings.Repeat(cycle, copyCount) + `{"op":"remove","path":"/0"}]`
}

func TestPatchIsChargedForItsMemoryWhileItRuns(t *testing.T) {
	const budgetBytes = 4 << 20
	runFixture(t, func(options *Options) { options.DocumentBytes = budgetBytes }, func(f *fixture) {
		f.storeFlushedKeys(2)
		// The first document is in use while its body is stored.
		f.beforeTransfer = func(isRead bool) {
			if !isRead {
				f.beforeTransfer = nil
				f.Sleep(time.Second)
			}
		}
		counts := f.sendRequests(1, func(int) *metadatarpc.Request { return f.newPatch(findKey(1, 0), "[]") })
		f.Sleep(50 * time.Millisecond)
		f.requireStatus(statusOverloaded, f.newPatch(findKey(0, 0), formatExpandingPatch(20)))
		f.requireStatus(statusOK, f.newPatch(findKey(0, 0), formatExpandingPatch(1)))
		f.Sleep(time.Second)
		require.Equal(t, statusCounts{statusOK: 1}, counts)

		// The only document may exceed the budget, but only while its patch runs.
		f.requireStatus(statusOK, f.newPatch(findKey(0, 0), formatExpandingPatch(20)))
		require.Less(t, f.server.owner.Load().documents.parsed.usedBytes, int64(budgetBytes/2))
		f.requireStatus(metadatarpc.StatusPatchLimit, f.newPatch(findKey(0, 0), formatExpandingPatch(300)))
	})
}

func TestCostlyPatchesDelayNeitherOtherDocumentsNorTheirOwnAnswers(t *testing.T) {
	const patchCount, documentCount = 6, computationConcurrency + 1
	runFixture(t, keepOptions, func(f *fixture) {
		f.storeFlushedKeys(documentCount + 1)
		owner := f.server.owner.Load()
		// The patches queue, so that each document's would form one group, and the small one is the last to get a slot.
		owner.computationSlots.Acquire(computationConcurrency, 0)
		counts := f.sendRequests(documentCount*patchCount, func(number int) *metadatarpc.Request {
			return f.newPatch(findKey(0, number%documentCount), formatExpandingPatch(40))
		})
		f.Sleep(50 * time.Millisecond)
		f.sendRequests(1, func(int) *metadatarpc.Request {
			return f.newPatch(findKey(0, documentCount), `[{"op":"add","path":"/-","value":1}]`)
		})
		f.Sleep(50 * time.Millisecond)
		firstIndex := len(f.bodies)
		owner.computationSlots.Release(computationConcurrency)
		f.Sleep(time.Second)
		require.Equal(t, statusCounts{statusOK: documentCount * patchCount}, counts)
		require.Equal(t, "[1]", string(f.bodies[firstIndex]))
		require.EqualValues(t, documentCount*patchCount+1, owner.counters.patches.Load())
		require.Greater(t, len(f.bodies)-firstIndex, documentCount*patchCount/2, "a group must end once it has done maxGroupWorkBytes of work")
		f.requireFreeQueueBudget()
	})
}

// A document that is evicted between its groups would otherwise commit one patch for each load.
func TestExpansionOfALargeDocumentDoesNotEndItsGroup(t *testing.T) {
	const patchCount = 20
	var index strings.Builder
	for number := range 2 * 140_000 {
		fmt.Fprintf(&index, `"%07d":0,`, number)
	}
	runFixture(t, keepOptions, func(f *fixture) {
		f.requireStatus(statusOK, f.newPut("index", `{"packages":{`+index.String()+`"last":0}}`))
		f.beforeTransfer = func(bool) { f.Sleep(time.Millisecond) }
		counts := f.sendRequests(patchCount, func(number int) *metadatarpc.Request {
			return f.newPatch("index", fmt.Sprintf(`[{"op":"replace","path":"/packages/%07d","value":1}]`, number))
		})
		// Each group's document is evicted before the next begins.
		documents := f.server.owner.Load().documents
		require.True(t, f.WaitUntil(time.Minute, func() bool {
			documents.mutex.Lock()
			defer documents.mutex.Unlock()
			documents.evictWhile(func(*cachedDocument) bool { return true })
			return counts[statusOK] == patchCount
		}))
		require.LessOrEqual(t, f.server.owner.Load().counters.patchGroups.Load(), uint64(2))
	})
}
