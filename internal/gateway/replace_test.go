package gateway_test

import (
	"crypto/md5"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

func computeETag(content string) object.ETag { return object.ETag{Digest: md5.Sum([]byte(content))} }

func TestReplaceGetsPlainETagUnlessItIsRecent(t *testing.T) {
	runFixture(t, func(f *fixture) {
		current := f.requirePut(newPut("key", "A", "", ifAbsent))
		seen := map[object.ETag]bool{current.ETag: true}
		replace := func(content string) object.ETag {
			current = f.requirePut(newPut("key", content, "", ifMatch(current)))
			require.False(t, seen[current.ETag], "the replace by %q repeated an ETag", content)
			seen[current.ETag] = true
			return current.ETag
		}
		require.Equal(t, computeETag("B"), replace("B"))
		for _, content := range []string{"B", "A", "B", "A"} {
			replace(content)
		}

		// Puts and deletes displace ETags too, and the record of them survives a takeover and merges.
		seen[f.requirePut(newPut("key", "C", "", unconditional)).ETag] = true
		seen[f.requirePut(newPut("key", "D", "", unconditional)).ETag] = true
		require.NoError(t, f.DeleteObject(newWrite("key", "", unconditional)))
		current = f.requirePut(newPut("key", "E", "", ifAbsent))
		f.takeOver("key")
		f.advanceTime(119 * time.Minute)
		replace("C")
		replace("D")

		f.advanceTime(10 * time.Hour)
		require.Equal(t, computeETag("A"), f.requirePut(newPut("key", "A", "", ifMatch(current))).ETag)
	})
}

func TestReplaceIsOpaqueForOneRetentionAfterTheUpgrade(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.publishMap(func(next *clustermap.Map) { next.Buckets[0].ETagHistoryStart = 0 })
		current := f.requirePut(newPut("key", "A", "", ifAbsent))
		replace := func(content string) bool {
			current = f.requirePut(newPut("key", content, "", ifMatch(current)))
			return current.ETag == computeETag(content)
		}
		f.advanceTime(10 * time.Hour)
		require.False(t, replace("B"))
		f.editDraft((*clustermap.Draft).UpdateBucketHistories)
		f.advanceTime(119 * time.Minute)
		require.False(t, replace("C"))
		f.advanceTime(2 * time.Minute)
		require.True(t, replace("D"))
	})
}

func TestCopyOntoItselfNeverUndoesAWrite(t *testing.T) {
	runFixture(t, func(f *fixture) {
		selfCopy := &object.CopyInput{Write: *newWrite("key", "", unconditional), Source: object.CopySource{Name: getName("key")}, ChecksumAlgorithm: "CRC32"}
		created := f.requirePut(newPut("key", "old", "", ifAbsent))
		f.data.afterWrite = func() { f.requirePut(newPut("key", "new", "", ifMatch(created))) }
		f.requireResult(f.CopyObject(selfCopy))
		require.Equal(t, "CRC32", f.requireContent("key", "new").Attributes.Checksum.Algorithm)

		f.data.afterWrite = func() { require.NoError(t, f.DeleteObject(newWrite("key", "", unconditional))) }
		require.ErrorIs(t, getError(f.CopyObject(selfCopy)), object.ErrNoSuchKey)
		f.requireAbsent("key")
	})
}

func TestRefusedCountIsTheCountOfFailedConditions(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePutError(object.ErrNoSuchKey, newPut("key", "A", "", object.Conditions{IfMatch: "*"}))
		f.requirePut(newPut("key", "A", "", ifAbsent))
		for range 2 {
			f.requirePutError(object.ErrPreconditionFailed, newPut("key", "B", "loser", ifAbsent))
		}
		require.ErrorIs(t, f.AbortUpload(newWrite("key", "", unconditional), "upload"), object.ErrNoSuchUpload)
		owner, _ := f.findOwner("key")
		statistics := owner.GetStatistics()
		require.Equal(t, []uint64{2, 1, 0}, []uint64{statistics.RefusedCount, statistics.ReplayedCount, statistics.OverloadCount})
	})
}
