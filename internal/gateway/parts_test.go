package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/object/checksum"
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
