package gateway_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/object/checksum"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagetest"
)

func TestRefusedPartCostsItsOwnerNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		uploadID, err := f.CreateUpload(newWrite("key", "", unconditional), object.Attributes{Checksum: object.Checksum{Algorithm: checksum.CRC32}})
		require.NoError(t, err)
		var algorithms []string
		sendPart := func(client object.Client) error {
			part := newPart("key", "a", "", uploadID, 1)
			part.Client, part.RequireChecksum = client, func(algorithm string) error {
				algorithms = append(algorithms, algorithm)
				return nil
			}
			return getError(f.UploadPart(part))
		}
		require.NoError(t, sendPart(nil))
		// A call to the paused owner would take seconds.
		owner, _ := f.findOwner("key")
		owner.process.Pause()
		startedAt := f.Now()
		require.ErrorIs(t, sendPart(goneClient{}), object.ErrClientGone)
		require.Less(t, f.Now()-startedAt, time.Millisecond)
		require.Equal(t, []string{checksum.CRC32}, algorithms)
	})
}

// A client fails its whole upload, and discards the stored parts, once one part has been refused three times.
func TestPartsWaitLongerForTheBandwidthThanOtherUploads(t *testing.T) {
	const partCount, partBytes = 128, 3 * mebibyte
	content := strings.Repeat("a", partBytes)
	for name, test := range map[string]struct {
		operation storagetest.Operation
		seed      uint64
	}{"uploaded": {storagetest.OperationWrite, 1}, "copied": {storagetest.OperationRead, 1}, "short last reads coincide": {storagetest.OperationRead, 2}} {
		operation := test.operation
		t.Run(name, func(t *testing.T) {
			runSeededStorageFixture(t, test.seed, 1, func(f *storageFixture) {
				store := f.gateways[0]
				require.NoError(t, getError(store.PutObject(newPut("source", content, "", unconditional))))
				uploadID, err := store.CreateUpload(newWrite("key", "", unconditional), object.Attributes{})
				require.NoError(t, err)
				f.limitDisks(operation, 100*time.Millisecond)
				counts := f.sendConcurrently(partCount, func(index int) error {
					part := newPart("key", content, "", uploadID, int32(index+1))
					if operation == storagetest.OperationWrite {
						return getError(store.UploadPart(part))
					}
					return getError(store.UploadPartCopy(&object.PartCopyInput{Write: part.Write, PartName: part.PartName, Source: object.CopySource{Name: getName("source")}}))
				})
				require.Equal(t, partCount, counts.succeededCount, "%+v", counts)
			})
		})
	}
}

// A transfer manager downloads an object as parallel ranges, and fails once one has been refused three times.
func TestRangesWaitAsLongForTheBandwidthAsParts(t *testing.T) {
	// A range is three whole reads, because limitDisks would make a short last one as slow as those.
	const rangeCount, rangeBytes = 128, 3 * mebibyte / record.Size * record.PayloadSize
	runStorageFixture(t, 1, func(f *storageFixture) {
		store, input := f.gateways[0], object.LookupInput{Name: getName("0")}
		require.Equal(t, 1, f.uploadConcurrently(1, 2*rangeBytes).succeededCount)
		version, err := store.LookUpObject(input)
		require.NoError(t, err)
		f.limitDisks(storagetest.OperationRead, 100*time.Millisecond)
		counts := f.sendConcurrently(rangeCount, func(index int) error {
			reader, err := store.DownloadObject(input, version, int64(index%2*rangeBytes), rangeBytes)
			if err != nil {
				return err
			}
			defer reader.Close()
			return getError(io.Copy(io.Discard, reader))
		})
		require.Equal(t, rangeCount, counts.succeededCount, "%+v", counts)
	})
}
