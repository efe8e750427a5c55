package pebblestore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
