package clustermaptest

import (
	"slices"

	"tenure/internal/cluster/clustermap"
)

// NewReplicas returns a replica on disk 0 of each of the servers with names.
func NewReplicas(names ...string) []clustermap.Replica {
	replicas := make([]clustermap.Replica, len(names))
	for index, name := range names {
		replicas[index].Server = name
	}
	return replicas
}

// EditVolume replaces the volume with the given ID by a copy that edit has changed.
func EditVolume(next *clustermap.Map, id clustermap.VolumeID, edit func(*clustermap.Volume)) {
	volume := *next.FindVolume(id)
	volume.Replicas, volume.FormerServers = slices.Clone(volume.Replicas), slices.Clone(volume.FormerServers)
	edit(&volume)
	next.Volumes = next.Volumes.PutVolume(volume)
}

// SetVolumeState changes only the state of a volume.
func SetVolumeState(next *clustermap.Map, id clustermap.VolumeID, state clustermap.VolumeState) {
	EditVolume(next, id, func(volume *clustermap.Volume) { volume.State = state })
}
