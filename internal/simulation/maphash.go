package simulation

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
)

// mapHasher hashes the successive maps of one process. It encodes a long list only if that has changed, since a thousand processes follow each map.
type mapHasher struct {
	previous                                      clustermap.Map
	shardHash, memberHash, serverHash, volumeHash uint64
}

// newMapHasher returns a hasher whose results are comparable among those with the same base, which may be nil.
func newMapHasher(base *clustermap.Map) *mapHasher {
	return &mapHasher{previous: clustermap.Map{Volumes: cmp.Or(base, &clustermap.Map{}).Volumes}}
}

// hashMap returns the same value for maps with the same encoding. It may grow scratch.
func (h *mapHasher) hashMap(current *clustermap.Map, scratch *[]byte) uint64 {
	hashPart := func(part *clustermap.Map) uint64 {
		*scratch, _ = part.MarshalMsg((*scratch)[:0])
		return xxh3.Hash(*scratch)
	}
	if !isSameList(current.Shards, h.previous.Shards) {
		h.shardHash = hashPart(&clustermap.Map{Shards: current.Shards})
	}
	if !isSameList(current.Members, h.previous.Members) {
		h.memberHash = hashPart(&clustermap.Map{Members: current.Members})
	}
	if !isSameList(current.StorageServers, h.previous.StorageServers) {
		h.serverHash = hashPart(&clustermap.Map{StorageServers: current.StorageServers})
	}
	for before, after := range current.Volumes.IterateChanges(h.previous.Volumes) {
		for _, volume := range []*clustermap.Volume{before, after} {
			if volume != nil {
				*scratch, _ = volume.MarshalMsg((*scratch)[:0])
				h.volumeHash ^= xxh3.Hash(*scratch)
			}
		}
	}
	h.previous = *current
	rest := *current
	rest.Shards, rest.Members, rest.StorageServers, rest.Volumes = nil, nil, nil, clustermap.VolumeList{}
	return hashPart(&rest) + h.shardHash + h.memberHash + h.serverHash + h.volumeHash
}

// isSameList is false for two empty lists, so that their hash is computed.
func isSameList[Item any](left, right []Item) bool {
	return len(left) > 0 && len(left) == len(right) && &left[0] == &right[0]
}
