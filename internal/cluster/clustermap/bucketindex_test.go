package clustermap

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newMapWithBuckets(count int) *Map {
	created := &Map{NextBucketID: BucketID(count + 1)}
	for index := range count {
		created.Buckets = append(created.Buckets, Bucket{ID: BucketID(index + 1), Name: fmt.Sprintf("bucket-%05d", index)})
	}
	return created
}

func TestBucketIndexFollowsTheMap(t *testing.T) {
	var index BucketIndex
	first := newMapWithBuckets(3)
	name := first.Buckets[1].Name
	draft := NewDraft(first)
	draft.UpdateBucket(Bucket{ID: 2, Name: name, Condemned: true})
	for _, current := range []*Map{{}, first, &draft.Map, newMapWithBuckets(1), first} {
		require.True(t, current.FindBucketByName(name) == index.FindBucket(current, name))
		require.Nil(t, index.FindBucket(current, "absent"))
	}
	later := *first
	later.Version++
	require.Zero(t, testing.AllocsPerRun(10, func() { index.FindBucket(first, name); index.FindBucket(&later, name) }))
}

func BenchmarkFindLastBucket(b *testing.B) {
	for _, count := range []int{1, 1000, 10_000} {
		current, index := newMapWithBuckets(count), &BucketIndex{}
		name := fmt.Sprintf("bucket-%05d", count-1)
		b.Run(fmt.Sprint("linear/", count), func(b *testing.B) {
			for b.Loop() {
				current.FindBucketByName(name)
			}
		})
		b.Run(fmt.Sprint("index/", count), func(b *testing.B) {
			for b.Loop() {
				index.FindBucket(current, name)
			}
		})
		b.Run(fmt.Sprint("rebuild/", count), func(b *testing.B) {
			for b.Loop() {
				new(BucketIndex).FindBucket(current, name)
			}
		})
	}
}
