package storage

import (
	"testing"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/platform/sched"
)

// EncodeEmptyCatalog returns the catalog of a replica without records.
func EncodeEmptyCatalog(id clustermap.VolumeID) ([]byte, error) {
	return encodeCatalog(&catalog{Volume: id})
}

// BenchmarkMapChange measures what an idle server does under the mutex of its appends for a map that replaces one volume.
func BenchmarkMapChange(b *testing.B) {
	clustermaptest.RunOnLargeMaps(b, func(b *testing.B, current *clustermap.Map) {
		runtime := sched.NewSystem()
		table := &replicaTable{runtime: runtime, name: current.StorageServers[0].Name, maintenanceWake: runtime.NewSignal(), hasListedVolumes: true}
		table.applyMap(current)
		for _, v := range table.volumes {
			v.catalog = catalogSaved
		}
		maintenance := &maintainer{runtime: runtime, options: new(GetDefaultOptions()), table: table}
		clustermaptest.MeasureMapChanges(b, current, func(next *clustermap.Map) {
			table.applyMap(next)
			maintenance.startTasks()
		})
	})
}
