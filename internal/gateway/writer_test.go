package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

func (f *fixture) requireWriter(key, expected string) *object.Object {
	f.t.Helper()
	version, err := f.LookUpObject(object.LookupInput{Name: getName(key), IncludeWriter: true})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, version.Writer)
	return version
}

func TestEachVersionNamesItsWriter(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "A", "", ifAbsent))
		f.requireWriter("key", "")

		replace := newPut("key", "B", "", unconditional)
		replace.AccessKeyID = "PUT"
		f.requirePut(replace)
		f.requireWriter("key", "PUT")

		inPlace := &object.CopyInput{Write: *newWrite("key", "", unconditional), Source: object.CopySource{Name: getName("key")}}
		inPlace.AccessKeyID = "COPY"
		f.requireResult(f.CopyObject(inPlace))
		f.requireWriter("key", "COPY")

		completion := f.uploadParts("key", "C")
		completion.AccessKeyID, completion.Conditions = "COMPLETE", unconditional
		f.requireResult(f.CompleteUpload(completion))
		f.takeOver("key")
		f.requireWriter("key", "COMPLETE")
	})
}

// With 1,000 writers in each shard, some of the 16-bit numbers collide.
func TestWritersWithCollidingNumbersStayDistinct(t *testing.T) {
	const writerCount = 1000 * shardCount
	runFixture(t, func(f *fixture) {
		writeRange := func(first int) {
			require.NoError(t, sched.RunParallel(f.process, writerCount/2, 64, func(offset int) error {
				put := newPut(fmt.Sprint(first+offset), "", "", ifAbsent)
				put.AccessKeyID = "writer " + put.Key
				return getError(f.PutObject(put))
			}))
		}
		writeRange(0)
		f.Sleep(3 * time.Second)
		f.takeOver("0")
		writeRange(writerCount / 2)
		collisionCount := 0
		for index := range writerCount {
			if f.requireWriter(fmt.Sprint(index), fmt.Sprint("writer ", index)).WriterNumber >= 1<<16 {
				collisionCount++
			}
		}
		require.Positive(t, collisionCount)
	})
}
