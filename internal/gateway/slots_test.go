package gateway_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagetest"
)

const manyGatewayCount = 40

func (f *storageFixture) sumAppendBytes() (appendBytes int) {
	for _, server := range f.storage.Servers {
		appendBytes += int(server.GetStatistics().AppendBytes)
	}
	return appendBytes
}

// One chunk of each gateway takes longer than a call's initial timeout.
func TestGatewaysWhoseChunksAllTimeOutBackOff(t *testing.T) {
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		f.limitDisks(storagetest.OperationWrite, 120*time.Millisecond)
		f.uploadConcurrently(manyGatewayCount, 2*mebibyte)
		initialBytes := f.sumAppendBytes()
		counts := f.uploadConcurrently(manyGatewayCount, 4*mebibyte)
		require.Equal(t, manyGatewayCount, counts.succeededCount, "%+v", counts)
		require.Less(t, f.sumAppendBytes()-initialBytes, 2*manyGatewayCount*4*mebibyte*5/4)
	})
}

func TestDownloadsThroughManyGatewaysFinishOnSlowStorage(t *testing.T) {
	const objectCount, objectBytes = 6, 6 * mebibyte / record.Size * record.PayloadSize
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		require.Equal(t, objectCount, f.uploadConcurrently(objectCount, objectBytes).succeededCount)
		f.limitDisks(storagetest.OperationRead, 150*time.Millisecond)
		counts := f.sendConcurrently(manyGatewayCount, func(index int) error {
			store, input := f.gateways[index], object.LookupInput{Name: getName(fmt.Sprint(index % objectCount))}
			version, err := store.LookUpObject(input)
			require.NoError(t, err)
			reader, err := store.DownloadObject(input, version, 0, version.Size)
			if err != nil {
				return err
			}
			defer reader.Close()
			return getError(io.Copy(io.Discard, reader))
		})
		require.Equal(t, manyGatewayCount, counts.succeededCount, "%+v", counts)
	})
}

// One chunk of each gateway takes 8 s on average, which is too close to OperationTimeout.
func TestUploadsAreRefusedOrFinishAtAnyBandwidth(t *testing.T) {
	var violation error
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		f.limitDisks(storagetest.OperationWrite, 300*time.Millisecond)
		if counts := f.uploadConcurrently(manyGatewayCount, 4*mebibyte); counts.failedCount > 0 {
			violation = fmt.Errorf("%d of %d uploads timed out", counts.failedCount, manyGatewayCount)
		}
	})
	knownissue.Check(t, 45, violation)
}
