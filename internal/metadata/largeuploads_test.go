package metadata

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// newUploadWrite returns a write of the upload whose ID is key.
func (f *fixture) newUploadWrite(key string, operation metadatarpc.Operation) *metadatarpc.Request {
	request := f.newWrite(key, operation)
	request.Write.Details = &metadatarpc.WriteDetails{UploadID: key}
	return request
}

// storeUpload creates an upload of partCount parts, and returns a completion that lists all of them.
func (f *fixture) storeUpload(key string, partCount int) *metadatarpc.Request {
	f.requireStatus(statusOK, f.newUploadWrite(key, metadatarpc.OperationCreateUpload))
	completion := f.newUploadWrite(key, metadatarpc.OperationCompleteUpload)
	counts := f.sendRequests(partCount, func(number int) *metadatarpc.Request {
		request := f.newPut(key, "part")
		request.Write.Operation, request.Write.Object.Size = metadatarpc.OperationPutPart, object.MinPartBytes
		request.Write.Details = &metadatarpc.WriteDetails{UploadID: key, PartNumber: int32(number + 1)}
		completion.Write.Details.Parts = append(completion.Write.Details.Parts, object.CompletedPart{Number: int32(number + 1), ETag: object.ETag{}.String()})
		return request
	})
	require.True(f.t, f.WaitUntil(time.Second, func() bool { return counts[statusOK] == partCount }))
	return completion
}

func TestFewLargeUploadsAreInMemoryAtOnce(t *testing.T) {
	const uploadCount = 3 * largeUploadConcurrency
	runFixture(t, keepOptions, func(f *fixture) {
		var completions []*metadatarpc.Request
		for number := range uploadCount {
			completions = append(completions, f.storeUpload(fmt.Sprint(number), maxSmallUploadPartCount+1))
		}
		small := f.storeUpload("small", maxSmallUploadPartCount)
		f.storeUpload("aborted", maxSmallUploadPartCount+1)
		// A completion holds all of its parts while it checks their volume.
		checkCount, isReleased := 0, false
		f.beforeTransfer = func(bool) {
			checkCount++
			f.WaitUntil(time.Minute, func() bool { return isReleased })
		}
		counts := f.sendRequests(uploadCount, func(number int) *metadatarpc.Request { return completions[number] })
		f.Sleep(time.Second)
		require.Equal(t, largeUploadConcurrency, checkCount)
		f.beforeTransfer = nil
		f.requireStatus(statusOK, small)

		f.timeout = 100 * time.Millisecond
		f.sendRequests(1, func(int) *metadatarpc.Request { return f.newUploadWrite("aborted", metadatarpc.OperationAbortUpload) })
		f.Sleep(time.Second)
		isReleased = true
		f.Sleep(time.Second)
		require.Equal(t, statusCounts{statusOK: uploadCount}, counts)
		f.requireStatus(statusOK, f.newUploadWrite("aborted", metadatarpc.OperationAbortUpload))
		require.True(t, f.server.owner.Load().largeUploadSlots.Acquire(largeUploadConcurrency, 0))
		f.requireFreeQueueBudget()
	})
}

func TestReadsOfPartsAreChargedToTheQueueBudget(t *testing.T) {
	const uploadCount, capacity = 40, 20
	runFixture(t, func(options *Options) { options.QueueBytes = capacity * pageBytes }, func(f *fixture) {
		for number := range uploadCount {
			f.storeUpload(fmt.Sprint(number), 1)
		}
		f.Sleep(3 * time.Second)
		held := f.holdCalls(func(call backendtest.Call) bool {
			return call.Method == "get" && call.Partition.Class == backend.ClassIndex
		})
		counts := f.sendRequests(uploadCount, func(number int) *metadatarpc.Request {
			return f.newUploadWrite(fmt.Sprint(number), metadatarpc.OperationAbortUpload)
		})
		f.Sleep(50 * time.Millisecond)
		require.GreaterOrEqual(t, counts[statusOverloaded], uploadCount-capacity)
		held.isReleased = true
		f.Sleep(time.Second)
		f.requireFreeQueueBudget()
	})
}

// A completion of an absent upload reads nothing, but keeps its list of parts until its refusal is committed.
func TestListsOfPartsAreChargedWhileTheyWaitForACommit(t *testing.T) {
	const requestCount, capacity, decodedPartBytes = 40, 10, 120
	runFixture(t, func(options *Options) { options.QueueBytes = capacity * object.MaxPartNumber * decodedPartBytes }, func(f *fixture) {
		held := f.holdCalls(func(call backendtest.Call) bool { return call.Partition.Class == backend.ClassLog })
		counts := f.sendRequests(requestCount, func(number int) *metadatarpc.Request {
			request := f.newUploadWrite(fmt.Sprint(number), metadatarpc.OperationCompleteUpload)
			request.Write.Details.Parts = slices.Repeat([]object.CompletedPart{{ETag: object.ETag{}.String()}}, object.MaxPartNumber)
			return request
		})
		f.Sleep(time.Second)
		require.GreaterOrEqual(t, counts[statusOverloaded], requestCount-capacity)
		held.isReleased = true
		f.Sleep(time.Second)
		require.Equal(t, requestCount, counts[statusOverloaded]+counts[metadatarpc.StatusNoSuchUpload])
		f.requireFreeQueueBudget()
	})
}
