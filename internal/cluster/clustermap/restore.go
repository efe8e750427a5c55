package clustermap

// NewRestoredMap returns the first map of a cluster that is restored from archived. It has no server and no volume, and each of its shards awaits RestoreShard.
// Its version, its cluster time and its IDs continue those of archived, since buckets and index entries refer to them.
func NewRestoredMap(archived *Map, creation CreationID) *Map {
	restored := &Map{
		CreationID: creation, Version: archived.Version + 1, ClusterTime: archived.ClusterTime, Shards: make([]Shard, len(archived.Shards)),
		NextVolumeID: max(archived.NextVolumeID, LostVolumeID+1), NextBucketID: archived.NextBucketID,
		RequestAgeLimit: archived.RequestAgeLimit, MinStamp: archived.MinStamp, DayLength: archived.DayLength,
		Buckets: archived.Buckets, AccessKeys: archived.AccessKeys, Roles: archived.Roles, RevokedAt: archived.RevokedAt, Outcomes: archived.Outcomes,
	}
	for index := range restored.Shards {
		restored.Shards[index].Source.Kind = SourceArchive
	}
	return restored
}

// LostVolumeID is an ID that no volume has. A version that was restored without its bytes points into it, and its reads return object.ErrDataLost (R2).
const LostVolumeID VolumeID = 0

// CountUnrestoredShards returns the number of shards that await RestoreShard. Until it is 0, no shard has an owner (R51).
func (m *Map) CountUnrestoredShards() (count int) {
	for index := range m.Shards {
		if m.Shards[index].Source.Kind == SourceArchive {
			count++
		}
	}
	return count
}

// RestoreShard makes manifest the source of a shard that awaits it. A later call changes nothing, since the shard may have taken writes (R51).
func (d *Draft) RestoreShard(id ShardID, manifest string) {
	if int(id) < len(d.Shards) && d.Shards[id].Source.Kind == SourceArchive {
		d.editShard(id).Source = Source{Kind: SourceManifest, Manifest: manifest}
	}
}
