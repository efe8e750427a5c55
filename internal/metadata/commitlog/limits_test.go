package commitlog

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
)

func TestLargeRecordsNeverExceedOneBackendValue(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		payload, committedCount, acceptedCount := make([]byte, 4<<20), 0, 0
		for range 6 {
			_, err := f.log.Append(0, payload, func(err error) {
				if err == nil {
					committedCount++
				}
			})
			if err == nil {
				acceptedCount++
			}
		}
		f.Sleep(time.Second)
		require.Positive(t, acceptedCount)
		require.Equal(t, acceptedCount, committedCount)
		_, payloads := f.sealAndReplay(f.memory)
		require.Len(t, payloads, acceptedCount)
	})
}

func TestLargestHeaderFitsBesideTheRecords(t *testing.T) {
	largest := &header{Sequence: 1, Table: make([]Checkpoint, 16384)}
	inherited := slices.Repeat([]Range{{math.MaxUint64, math.MaxUint64, math.MaxUint64}}, MaxInheritedCount)
	for index := range largest.Table {
		largest.Table[index] = Checkpoint{clustermap.Checkpoint{Shard: math.MaxUint16, Epoch: math.MaxUint64, Manifest: strings.Repeat("m", 64)}, NoReplay, inherited}
	}
	encoded, err := largest.MarshalMsg(nil)
	require.NoError(t, err)
	value := envelope.Wrap(formatVersion, encoded, appendRecord(nil, 0, make([]byte, maxBatchRecordBytes)))
	require.LessOrEqual(t, len(value), backend.MaxValueBytes)
	decoded, err := decodeBatch(1, value)
	require.NoError(t, err)
	require.Equal(t, largest.Table, decoded.Table)
}
