package valuelog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/sched"
)

func TestUncachedReadFindsDamageBelowThePageCache(t *testing.T) {
	disk := newSimulatedDisk()
	log := openLog(t, disk, getManualOptions())
	defer log.Close()
	expected := strings.Repeat("value", backgroundWriteBytes/2)
	putValue(t, log, "key", expected)
	value, err := log.ReadUncached([]byte("key"))
	require.NoError(t, err)
	require.Equal(t, expected, string(value.Bytes))
	disk.damageDevice(getSegmentName(1), len(expected))
	_, err = log.Read([]byte("key"))
	require.NoError(t, err)
	_, err = log.ReadUncached([]byte("key"))
	require.ErrorIs(t, err, backendrpc.ErrCorrupt)
}

func TestScrubReplacesDamagedCheckpointAndFrameTables(t *testing.T) {
	const commitCount = 12 // One block each, so the second segment holds four.
	for _, test := range []struct {
		fileName string
		offset   int
	}{
		{checkpointName, 20}, {getSegmentName(1), frameHeaderBytes}, {getSegmentName(1), 7 * blockBytes}, {getSegmentName(2), 3*blockBytes + frameHeaderBytes},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			disk, monitor, expected := newSimulatedDisk(), &testMonitor{}, map[string]string{}
			log, err := Open(disk, sched.NewSystem(), monitor, getManualOptions())
			require.NoError(t, err)
			for index := range commitCount {
				key := fmt.Sprint(index)
				expected[key] = key
				putValue(t, log, key, key)
			}
			log.ScrubMetadata()
			require.Zero(t, monitor.errorCount.Load())
			disk.damageDevice(test.fileName, test.offset)
			for range 2 {
				log.ScrubMetadata()
				require.EqualValues(t, 1, monitor.errorCount.Load())
			}
			require.NoError(t, log.Close())
			actual, err := recoverContents(cloneDisk(disk))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}
