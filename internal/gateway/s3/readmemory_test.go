package s3

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"unsafe"
	"weak"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/admission"
	"tenure/internal/object"
)

// storeFragmentedObject stores /bucket/key with partCount parts of one piece each, and returns a weak pointer to its pieces.
func (f *fixture) storeFragmentedObject(partCount, partBytes int) weak.Pointer[object.Piece] {
	name := object.Name{Bucket: "bucket", Key: "key"}
	version := &object.Object{
		Size:   int64(partCount * partBytes),
		Pieces: slices.Repeat([]object.Piece{{Length: int64(partBytes)}}, partCount), Parts: slices.Repeat([]object.PartSummary{{Size: int64(partBytes)}}, partCount),
	}
	f.store.runLocked(func() { f.store.versions[name], f.store.contents[name] = version, make([]byte, version.Size) })
	return weak.Make(&version.Pieces[0])
}

func TestRangeReadDoesNotKeepThePiecesOfOtherRanges(t *testing.T) {
	f := startFixture(t)
	pieces := f.storeFragmentedObject(object.MaxPartNumber, 100)
	var isCollected atomic.Bool
	f.store.setIntercept(func(operation string, name object.Name) error {
		if operation == "open" {
			f.store.runLocked(func() { delete(f.store.versions, name) })
			runtime.GC()
			isCollected.Store(pieces.Value() == nil)
		}
		return nil
	})
	f.sendSigned("GET", "/bucket/key", "", "Range: bytes=150-250").requireStatus(t, 206, "")
	require.True(t, isCollected.Load())
}

func TestDownloadIsChargedForItsPieces(t *testing.T) {
	const limitBytes, expectedBytes = 16 << 20, maxReadBufferBytes + object.MaxPartNumber*unsafe.Sizeof(object.Piece{})
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes = limitBytes })
	f.storeFragmentedObject(object.MaxPartNumber, 200)
	var lookupCount, chargedBytes atomic.Int64
	f.store.setIntercept(func(operation string, _ object.Name) error {
		if chargedBytes.Store(f.memory.GetUsedBytes()); operation == "head" {
			lookupCount.Add(1)
		}
		return nil
	})
	f.sendSigned("GET", "/bucket/key", "").requireStatus(t, 200, "")
	require.InDelta(t, int64(expectedBytes), chargedBytes.Load(), admission.RequestBytes)
	require.EqualValues(t, 1, lookupCount.Swap(0))

	// A download that waits for memory releases its version, and repeats the lookup.
	waitUntil(t, func() bool { return f.memory.GetUsedBytes() == 0 })
	taken := f.takeMemory(limitBytes * 15 / 16)
	connection := f.openConnection().sendText(f.encodeSigned("GET", "/bucket/key", ""))
	waitUntil(t, func() bool { return f.memory.GetWaitingBytes() > 0 })
	taken.Release()
	connection.readReply().requireStatus(t, 200, "")
	require.InDelta(t, int64(expectedBytes), chargedBytes.Load(), admission.RequestBytes)
	require.EqualValues(t, 2, lookupCount.Load())
}
