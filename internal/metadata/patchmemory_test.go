package metadata

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/metadata/metadatarpc"
)

// measureOwnerHeap returns the bytes of the live heap, without the bodies that f stores.
func (f *fixture) measureOwnerHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	heapBytes := int(statistics.HeapAlloc)
	for _, body := range f.bodies {
		heapBytes -= cap(body)
	}
	return heapBytes
}

func TestUncommittedPatchesKeepNeitherBodiesNorEvictedDocuments(t *testing.T) {
	const documentCount, documentBytes, budgetBytes = 32, 1 << 20, 4 << 20
	content := `["` + strings.Repeat("a", documentBytes) + `"]`
	runFixture(t, func(options *Options) { options.DocumentBytes = budgetBytes }, func(f *fixture) {
		for number := range documentCount {
			f.requireStatus(statusOK, f.newPut(findKey(0, number), content))
		}
		held := f.holdCalls(func(call backendtest.Call) bool { return call.Partition.Class == backend.ClassLog })
		initialBytes := f.measureOwnerHeap()
		counts := f.sendRequests(documentCount, func(number int) *metadatarpc.Request {
			return f.newPatch(findKey(0, number), `[{"op":"add","path":"/-","value":1}]`)
		})
		f.Sleep(time.Second)
		require.Len(t, f.bodies, 2*documentCount)
		require.Empty(t, counts)
		require.Less(t, f.measureOwnerHeap()-initialBytes, documentCount*documentBytes/2)
		held.isReleased = true
		f.Sleep(time.Second)
		require.Equal(t, statusCounts{statusOK: documentCount}, counts)
	})
}
