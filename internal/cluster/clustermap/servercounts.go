package clustermap

import (
	"slices"

	"github.com/zeebo/xxh3"
)

const serverBucketCount = 64

// serverCounts counts the volumes of a VolumeList by storage server. It is a hash table whose copies share the unchanged buckets.
// Each bucket is sorted by name, or nil, and holds no server without a volume.
type serverCounts [serverBucketCount][]serverCount

type serverCount struct {
	name                      string
	replicaCount, formerCount int32
}

func getServerCountKey(count serverCount) string { return count.name }

func (c *serverCounts) getBucket(name string) *[]serverCount {
	return &c[xxh3.HashString(name)%serverBucketCount]
}

// findServer returns zero counts if c is nil, or lacks name.
func (c *serverCounts) findServer(name string) serverCount {
	if c != nil {
		if found := findSorted(*c.getBucket(name), name, getServerCountKey); found != nil {
			return *found
		}
	}
	return serverCount{name: name}
}

// replaceVolume returns c, which may be nil, with next counted in place of previous. One of those may be nil. It changes the parts of c that shared lacks.
func (c *serverCounts) replaceVolume(previous, next *Volume, shared *serverCounts) *serverCounts {
	if previous != nil && next != nil && slices.Equal(previous.Replicas, next.Replicas) && slices.Equal(previous.FormerServers, next.FormerServers) {
		return c
	}
	if c == nil {
		c = &serverCounts{}
	} else if c == shared {
		c = new(*c)
	}
	c.addVolume(previous, -1, shared)
	c.addVolume(next, 1, shared)
	return c
}

func (c *serverCounts) addVolume(volume *Volume, increment int32, shared *serverCounts) {
	if volume == nil {
		return
	}
	for _, replica := range volume.Replicas {
		c.addCounts(serverCount{name: replica.Server, replicaCount: increment}, shared)
	}
	for _, name := range volume.FormerServers {
		c.addCounts(serverCount{name: name, formerCount: increment}, shared)
	}
}

func (c *serverCounts) addCounts(added serverCount, shared *serverCounts) {
	bucket := c.getBucket(added.name)
	if shared != nil && len(*bucket) > 0 && isSameList(*bucket, *shared.getBucket(added.name)) {
		*bucket = slices.Clone(*bucket)
	}
	index, found := searchSorted(*bucket, added.name, getServerCountKey)
	if !found {
		*bucket = slices.Insert(*bucket, index, serverCount{name: added.name})
	}
	sum := &(*bucket)[index]
	sum.replicaCount, sum.formerCount = sum.replicaCount+added.replicaCount, sum.formerCount+added.formerCount
	if sum.replicaCount == 0 && sum.formerCount == 0 {
		*bucket = append([]serverCount(nil), slices.Delete(*bucket, index, index+1)...)
	}
}

// CountReplicas returns the number of volumes with a replica on the storage server named name.
func (l VolumeList) CountReplicas(name string) int {
	return int(l.servers.findServer(name).replicaCount)
}

// RefersTo reports whether the storage server named name holds a replica of some volume, or is a former server of one.
func (l VolumeList) RefersTo(name string) bool {
	return l.servers.findServer(name) != serverCount{name: name}
}
