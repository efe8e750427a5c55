package pebblestore

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/localstore"
)

func TestOnlyTablesAndBlobsWaitForTheirAllowance(t *testing.T) {
	for _, test := range []struct {
		name           string
		isEnabled      bool
		committedBytes int64
		expected       time.Duration
	}{
		{"1.blob", true, 0, time.Second},
		{"1.sst", true, baseBytesPerSecond / creditFactor / 2, time.Second / 2},
		{"1.sst", false, 0, 0},
		{"1.log", true, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var pacer writePacer
			pacer.isEnabled.Store(test.isEnabled)
			pacer.committedBytes.Store(1 << 30) // Commits before the file's creation give it no credit.
			file, err := pacingFileSystem{vfs.NewMem(), &pacer}.Create(test.name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			pacer.committedBytes.Add(test.committedBytes)
			startTime := time.Now()
			for _, size := range []int{baseBytesPerSecond, 1} {
				_, err = file.Write(make([]byte, size))
				require.NoError(t, err)
			}
			require.InDelta(t, test.expected, time.Since(startTime), float64(pacingInterval), "%+v", test)
		})
	}
}

// One slow write lets the memtables fill. The next flush then holds three, and the commits that fit give it credit for two.
func TestPacingDoesNotProlongAWriteStall(t *testing.T) {
	const diskDelay, valueBytes = time.Second, 256 << 10
	synctest.Test(t, func(t *testing.T) {
		var delayOnce sync.Once
		store, err := openStore("data", newSizedFileSystem(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
				delayOnce.Do(func() { time.Sleep(diskDelay) })
			}
			return nil
		}))))
		require.NoError(t, err)
		value, startTime := make([]byte, valueBytes), time.Now()
		for index := range 8 * getClassSettings(backend.ClassLog).memTableBytes / valueBytes {
			require.NoError(t, store.Commit(backend.ClassLog, []localstore.Mutation{{Key: fmt.Append(nil, index), Value: value}}))
		}
		elapsed := time.Since(startTime)
		require.NoError(t, store.Close())
		require.Less(t, elapsed, diskDelay+20*pacingInterval)
	})
}
