package mapstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
)

// BenchmarkVolumeChange measures a map that replaces one volume: its commit, and one reader's update.
func BenchmarkVolumeChange(b *testing.B) {
	clustermaptest.RunOnLargeMaps(b, func(b *testing.B, base *clustermap.Map) {
		store := backendtest.NewMemory()
		writer, err := Elect(inlineRuntime{}, store, 1, nil)
		require.NoError(b, err)
		require.NoError(b, writer.Commit(base))
		require.NoError(b, writer.Commit(clustermaptest.ReplaceOpenVolume(base)))
		snapshot, err := encodeValue(base)
		require.NoError(b, err)
		record, err := encodeValue(clustermap.Deltas{clustermap.ComputeDelta(base, clustermaptest.ReplaceOpenVolume(base))})
		require.NoError(b, err)

		b.Run("commit", func(b *testing.B) {
			for b.Loop() {
				writer.current = base
				require.NoError(b, writer.Commit(clustermaptest.ReplaceOpenVolume(base)))
			}
			b.ReportMetric(float64(len(record)), "record-bytes")
		})
		b.Run("read-delta", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err := LoadMap(inlineRuntime{}, store, base)
				require.NoError(b, err)
			}
		})
		b.Run("read-snapshot", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, decodeValue(snapshot, new(clustermap.Map)))
			}
			b.ReportMetric(float64(len(snapshot)), "snapshot-bytes")
		})
		b.Run("find", func(b *testing.B) {
			for id := clustermap.VolumeID(1); b.Loop(); {
				id = base.FindVolume((id*31+7919)%(base.NextVolumeID-1) + 1).ID
			}
		})
	})
}
