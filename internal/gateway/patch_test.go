package gateway_test

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/metadata"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

func (f *fixture) appendElement(key string, element int) (object.WriteResult, error) {
	patch := fmt.Sprintf(`[{"op":"add","path":"/-","value":%d}]`, element)
	return f.PatchObject(&object.PatchInput{Write: *newWrite(key, fmt.Sprint(element), unconditional), Patch: []byte(patch)})
}

func TestPatchesApplyOnceThroughLostMessagesAndATakeover(t *testing.T) {
	const writerCount, patchCount = 200, 3000
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "[]", "", ifAbsent))
		conditions := simulator.GetDefaultOptions().Conditions
		conditions.LossProbability = 0.05
		f.SetConditions(conditions)
		etags, expected := map[object.ETag]bool{}, make([]int, patchCount)
		require.NoError(t, sched.RunParallel(f.process, patchCount, writerCount, func(index int) error {
			if expected[index] = index; index == patchCount/2 {
				f.takeOver("key")
			}
			result, err := f.appendElement("key", index)
			etags[result.ETag] = true
			return err
		}))
		require.Len(t, etags, patchCount)
		version, err := f.HeadObject(getName("key"))
		require.NoError(t, err)
		reader, err := f.OpenObject(getName("key"), version, 0, version.Size)
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		var actual []int
		require.NoError(t, json.Unmarshal(content, &actual))
		require.ElementsMatch(t, expected, actual)
		require.Less(t, len(f.data.bodies), patchCount/2, "patches must share bodies")
	})
}

func TestFullPatchQueueRefusesAtOnce(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "[]", "", ifAbsent))
		f.data.afterWrite = func() { f.Sleep(100 * time.Millisecond) }
		for index := range 4 {
			f.process.Go(func() { f.requireResult(f.appendElement("key", index)) })
			f.Sleep(10 * time.Millisecond)
		}
		start := f.Now()
		require.ErrorIs(t, getError(f.appendElement("key", 4)), object.ErrUnavailable)
		require.Less(t, f.Now()-start, 10*time.Millisecond)
		f.Sleep(time.Second)
		f.requireResult(f.appendElement("key", 4))
		f.requireContent("key", "[0,1,2,3,4]")
	}, func(options *metadata.Options) { options.QueueBytes = 96 << 10 }) // A key's third holds four patches.
}

func TestIdleDocumentsMakeRoomForOthers(t *testing.T) {
	runFixture(t, func(f *fixture) {
		start := f.Now()
		for index := range 40 {
			key := fmt.Sprint(index)
			f.requirePut(newPut(key, "[]", "", ifAbsent))
			f.requireResult(f.appendElement(key, index))
		}
		require.Less(t, f.Now()-start, time.Second)
	}, func(options *metadata.Options) { options.DocumentBytes = 10 << 10 })
}

func TestObjectAboveTheDocumentLimitIsNotRead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "[]"+strings.Repeat(" ", object.MaxDocumentBytes), "", ifAbsent))
		f.data.bodies = nil
		require.ErrorIs(t, getError(f.appendElement("key", 1)), object.ErrPatchLimit)
	})
}
