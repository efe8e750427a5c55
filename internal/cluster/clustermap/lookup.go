package clustermap

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"tenure/internal/platform/rpc"
)

func (id IncarnationID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Add returns t advanced by duration.
func (t ClusterTime) Add(duration time.Duration) ClusterTime {
	return t + ClusterTime(duration.Milliseconds())
}

// HashKey returns the hash that places key of bucket. It is part of the stored format.
func HashKey(bucket BucketID, key string) uint64 { return xxh3.HashStringSeed(key, uint64(bucket)) }

// GetShardID returns the shard of key in bucket.
func (m *Map) GetShardID(bucket BucketID, key string) ShardID {
	return ShardID(HashKey(bucket, key) % uint64(len(m.Shards)))
}

// FindMember returns the member with the given incarnation, or nil.
func (m *Map) FindMember(incarnation IncarnationID) *Member {
	for index := range m.Members {
		if m.Members[index].Incarnation == incarnation {
			return &m.Members[index]
		}
	}
	return nil
}

// FindVolume returns the volume with the given ID, or nil.
func (m *Map) FindVolume(id VolumeID) *Volume {
	return m.Volumes.FindVolume(id)
}

// FindStorageServer returns the storage server with the given name, or nil.
func (m *Map) FindStorageServer(name string) *StorageServer {
	return findSorted(m.StorageServers, name, getStorageServerKey)
}

// HasSameStorageNodes reports whether m and other list storage servers with the same names, addresses, hosts and zones.
func (m *Map) HasSameStorageNodes(other *Map) bool {
	return isSameList(m.StorageServers, other.StorageServers) ||
		slices.EqualFunc(m.StorageServers, other.StorageServers, func(left, right StorageServer) bool { return left.Node == right.Node })
}

// FindBucket returns the bucket with the given ID, or nil.
func (m *Map) FindBucket(id BucketID) *Bucket {
	// findSorted would copy a Bucket in each step, and owners call this for each pair of shard and bucket every second.
	index := sort.Search(len(m.Buckets), func(index int) bool { return m.Buckets[index].ID >= id })
	if index == len(m.Buckets) || m.Buckets[index].ID != id {
		return nil
	}
	return &m.Buckets[index]
}

// FindBucketByName returns the bucket with the given name, or nil.
func (m *Map) FindBucketByName(name string) *Bucket {
	for index := range m.Buckets {
		if m.Buckets[index].Name == name {
			return &m.Buckets[index]
		}
	}
	return nil
}

// FindAccessKey returns the access key with the given ID, or nil.
func (m *Map) FindAccessKey(id string) *AccessKey {
	return findSorted(m.AccessKeys, id, getAccessKeyKey)
}

// FindOutcome returns the outcome of the request with the given ID, or nil.
func (m *Map) FindOutcome(requestID string) *Outcome {
	return findSorted(m.Outcomes, requestID, getOutcomeKey)
}

// FindMemberByName returns a member with the given name, or nil.
func (m *Map) FindMemberByName(name string) *Member {
	for index := range m.Members {
		if m.Members[index].Name == name {
			return &m.Members[index]
		}
	}
	return nil
}

// CountShards returns the number of shards of each owner.
func (m *Map) CountShards() map[IncarnationID]int {
	counts := make(map[IncarnationID]int, len(m.Members))
	for _, shard := range m.Shards {
		counts[shard.Owner]++
	}
	return counts
}

// NeedsSealedLog reports whether any shard may have the sealed log of incarnation as its source, or inherit from it (R10).
// Only checkpoints list the logs that a shard inherits from, but none of them was sealed after the shard's source.
func (m *Map) NeedsSealedLog(incarnation IncarnationID) bool {
	sealedAt := m.getSealVersion(incarnation)
	return slices.ContainsFunc(m.Shards, func(shard Shard) bool {
		return shard.Source.Incarnation != 0 && m.getSealVersion(shard.Source.Incarnation) >= sealedAt
	})
}

// getSealVersion returns 0 for a log that was sealed in a map of format 3 or earlier.
func (m *Map) getSealVersion(incarnation IncarnationID) Version {
	if index, found := searchSorted(m.LogSeals, incarnation, getLogSealKey); found {
		return m.LogSeals[index].Version
	}
	return 0
}

// IsEligible reports whether the member should own shards and may be the controller.
func (m *Member) IsEligible() bool { return m.CanOwnShards() && !m.Slow }

// GetPlanner returns the member that manages storage, or 0 if there is none.
func (m *Map) GetPlanner() IncarnationID { return cmp.Or(m.Planner, m.Controller) }

// CanOwnShards reports whether the member takes shards when no member is eligible.
func (m *Member) CanOwnShards() bool { return !m.Draining && !m.Isolated }

func getLogSealKey(seal LogSeal) IncarnationID        { return seal.Incarnation }
func getMemberKey(member Member) IncarnationID        { return member.Incarnation }
func getStorageServerKey(server StorageServer) string { return server.Name }
func getBucketKey(bucket Bucket) BucketID             { return bucket.ID }
func getAccessKeyKey(key AccessKey) string            { return key.ID }
func getOutcomeKey(outcome Outcome) string            { return outcome.Request.ID }
func getHandoffKey(handoff Handoff) uint64            { return handoff.Number }
func getIdentityKey[Key any](key Key) Key             { return key }

func searchSorted[Item any, Key cmp.Ordered](items []Item, key Key, getKey func(Item) Key) (int, bool) {
	return slices.BinarySearchFunc(items, key, func(item Item, key Key) int { return cmp.Compare(getKey(item), key) })
}

func findSorted[Item any, Key cmp.Ordered](items []Item, key Key, getKey func(Item) Key) *Item {
	index, found := searchSorted(items, key, getKey)
	if !found {
		return nil
	}
	return &items[index]
}

// GetPeer returns the destination of calls to the node.
func (n Node) GetPeer() rpc.Peer { return rpc.Peer{Name: n.Name, Address: n.Address} }

// DrawPeers returns up to count consecutive members, from an index that random selects.
func DrawPeers(members []Member, count int, random uint64) []rpc.Peer {
	peers := make([]rpc.Peer, min(count, len(members)))
	for offset := range peers {
		peers[offset] = members[(int(random>>33)+offset)%len(members)].GetPeer()
	}
	return peers
}
