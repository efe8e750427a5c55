package gateway_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
	"tenure/internal/simulation/simulator"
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

// One chunk of each of 40 gateways takes 8 s on average, which is close to OperationTimeout.
func TestUploadsAreRefusedOrFinishAtAnyBandwidth(t *testing.T) {
	for _, gatewayCount := range []int{manyGatewayCount, 3 * manyGatewayCount} {
		t.Run(fmt.Sprint(gatewayCount), func(t *testing.T) {
			runStorageFixture(t, gatewayCount, func(f *storageFixture) {
				f.limitDisks(storagetest.OperationWrite, 300*time.Millisecond)
				f.process.Go(func() {
					f.Sleep(time.Second)
					light := newPut("light", strings.Repeat("b", mebibyte), "", unconditional)
					light.AccessKeyID = "light"
					require.NoError(t, getError(f.gateways[gatewayCount-1].PutObject(light)))
				})
				counts := f.uploadConcurrently(gatewayCount-1, 4*mebibyte)
				require.True(t, counts.failedCount == 0 && counts.succeededCount >= 8 && counts.longest < time.Minute, "%+v", counts)
				var refusalCount uint64
				for _, store := range f.gateways {
					refusalCount += store.GetStatistics().RefusalCounts[gateway.RoleStorage]
				}
				require.EqualValues(t, counts.refusedCount, refusalCount)
			})
		})
	}
}

// Each chunk waits for its slots longer than OperationTimeout, and the next one as long in its gateway's gate.
func TestPartsOutlastALongQueueForSlots(t *testing.T) {
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		uploadID, err := f.gateways[0].CreateUpload(newWrite("key", "", unconditional), object.Attributes{})
		require.NoError(t, err)
		f.limitDisks(storagetest.OperationWrite, 600*time.Millisecond)
		content := strings.Repeat("a", 3*mebibyte)
		counts := f.sendConcurrently(manyGatewayCount, func(index int) error {
			return getError(f.gateways[index].UploadPart(newPart("key", content, "", uploadID, int32(index+1))))
		})
		require.Equal(t, manyGatewayCount, counts.succeededCount, "%+v", counts)
	})
}

// A chunk takes its server longer than a slot lasts.
func TestUploadsAreRefusedOrFinishIfSlotsExpire(t *testing.T) {
	var violation error
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		f.limitDisks(storagetest.OperationWrite, 2*time.Second)
		if counts := f.uploadConcurrently(manyGatewayCount, 2*mebibyte); counts.failedCount > 0 {
			violation = fmt.Errorf("%d of %d uploads timed out", counts.failedCount, manyGatewayCount)
		}
	})
	knownissue.Check(t, 45, violation)
}

// dropBandwidth lets the gate of uploads grow on a fast link, and then limits that link to 20 Mbit/s. It returns the counts of the next two rounds of uploads.
func (f *storageFixture) dropBandwidth() (first, second requestCounts) {
	const uploadCount = 12
	for range 20 {
		require.Equal(f.t, uploadCount, f.uploadConcurrently(uploadCount, 2*mebibyte).succeededCount)
	}
	f.DegradeLinks(simulator.Degradation{Source: f.storage.Gateway.GetName(), ByteCost: 400 * time.Nanosecond})
	first = f.uploadConcurrently(uploadCount, 2*mebibyte)
	f.Sleep(30 * time.Second)
	return first, f.uploadConcurrently(uploadCount, 2*mebibyte)
}

func TestGateShrinksAtOnceAfterTheBandwidthDrops(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		_, counts := f.dropBandwidth()
		require.True(t, counts.failedCount == 0 && counts.succeededCount >= 6, "%+v", counts)
	})
}

func TestUploadsInFlightOutlastADropOfTheBandwidth(t *testing.T) {
	var violation error
	runStorageFixture(t, 1, func(f *storageFixture) {
		if counts, _ := f.dropBandwidth(); counts.failedCount > 0 {
			violation = fmt.Errorf("%d uploads timed out", counts.failedCount)
		}
	})
	knownissue.Check(t, 187, violation)
}
