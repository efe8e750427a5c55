package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/object/checksum"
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
	for name, operation := range map[string]storagetest.Operation{"uploaded": storagetest.OperationWrite, "copied": storagetest.OperationRead} {
		t.Run(name, func(t *testing.T) {
			runStorageFixture(t, 1, func(f *storageFixture) {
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
