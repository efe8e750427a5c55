package replication

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
)

// listAllDifferences pages through source as a merge into target does, but fetches nothing.
func listAllDifferences(source, target *group, pageCount int) (listed map[string]backendrpc.Stamp) {
	listed = map[string]backendrpc.Stamp{}
	for request := (&backendrpc.DiffRequest{Buckets: target.getBuckets()}); ; {
		request.PageDigests = target.listPageDigests(request.Start, pageCount)
		reply := source.listDifferences(request)
		for _, entry := range reply.Entries {
			listed[entry.Key] = entry.Stamp
		}
		if request.Start = reply.NextStart; request.Start == "" {
			return listed
		}
	}
}

func TestDifferencesIncludeEveryValueThatTheCallerLacks(t *testing.T) {
	const pageSize = backendrpc.MaxPageEntries
	value := keyState{stamp: backendrpc.Stamp{Version: 1, Checksum: 1}}
	tombstone := keyState{stamp: backendrpc.Stamp{Version: 2, Deleted: true}}
	changes := []keyState{{}, tombstone, {stamp: backendrpc.Stamp{Version: 3, Checksum: 1}}, {stamp: value.stamp, isCorrupt: true}}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		replicas, keyCount := [2]*group{newGroup(0), newGroup(0)}, (1+random.IntN(6))*pageSize+random.IntN(3)-1
		for index := range keyCount {
			replicas[0].setState(fmt.Sprintf("%05d", index), value)
			replicas[1].setState(fmt.Sprintf("%05d", index), value)
		}
		tombstoneOwner, tombstonePrefix := replicas[random.IntN(2)], fmt.Sprintf("%05d/", random.IntN(keyCount))
		for index := range random.IntN(3 * pageSize) {
			tombstoneOwner.setState(fmt.Sprint(tombstonePrefix, index), tombstone)
		}
		changeCount := 1 + random.IntN(3)
		for range changeCount {
			// Half of the changes are beside the end of a page.
			index := []int{random.IntN(keyCount), max(0, random.IntN(7)*pageSize+random.IntN(3)-1)}[random.IntN(2)]
			replicas[random.IntN(2)].setState(fmt.Sprintf("%05d", index), changes[random.IntN(len(changes))])
		}
		source, target := replicas[0], replicas[1]
		for _, pageCount := range []int{0, 1, 3, maxPageDigestCount} {
			listed := listAllDifferences(source, target, pageCount)
			for index := range 7 * pageSize {
				key := fmt.Sprintf("%05d", index)
				if state := source.getState(key); state.stamp.HasValue() && state != target.getState(key) {
					require.Equal(t, state.stamp, listed[key], "seed=%d pageCount=%d key=%s", seed, pageCount, key)
				}
			}
		}
	}
}
