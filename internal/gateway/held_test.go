package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// listKeys returns count keys that owner has in bucket 1, and that other has in otherBucket.
func (f *fixture) listKeys(count int, owner *testServer, otherBucket clustermap.BucketID, other *testServer) (keys []string) {
	current := f.watcher.GetMap()
	for index := 0; len(keys) < count; index++ {
		key := fmt.Sprint(index)
		if actual, _ := f.findOwner(key); actual == owner && current.Shards[current.GetShardID(otherBucket, key)].Owner == other.GetReport().Incarnation {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestWritesThatWaitForAnotherOwnerDoNotFillTheirOwnGate(t *testing.T) {
	const writeCount, deletedBucket = 100, clustermap.BucketID(7)
	for name, sendWrite := range map[string]func(f *fixture, key string) error{
		"outcome in a deleted bucket": func(f *fixture, key string) error { return getError(f.PutObject(newPut(key, "a", "id", ifAbsent))) },
		"source of a copy": func(f *fixture, key string) error {
			return getError(f.CopyObject(&object.CopyInput{Write: *newWrite(key, "", ifAbsent), Source: object.CopySource{Name: getName("source")}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.requirePut(newPut("source", "a", "", ifAbsent))
				f.publishMap(func(next *clustermap.Map) { next.Buckets[0].Predecessors = []clustermap.BucketID{deletedBucket} })
				paused, running := f.findOwner("source")
				keys, succeededCount := f.listKeys(writeCount+1, running, deletedBucket, paused), 0
				paused.process.Pause()
				for _, key := range keys[1:] {
					f.process.Go(func() {
						if sendWrite(f, key) == nil {
							succeededCount++
						}
					})
				}
				f.Sleep(3 * time.Second)
				startedAt := f.Now()
				f.requirePut(newPut(keys[0], "a", "", ifAbsent))
				require.Less(t, f.Now()-startedAt, 100*time.Millisecond)
				paused.process.Resume()
				f.Sleep(3 * time.Second)
				require.Equal(t, writeCount, succeededCount)
			})
		})
	}
}
