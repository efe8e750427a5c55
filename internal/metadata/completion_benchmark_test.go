package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// BenchmarkCompletion completes uploads of 10,000 parts. It reports the longest time for which each kept its shard from other requests.
func BenchmarkCompletion(b *testing.B) {
	const partCount = 10000
	r := startRemovalBenchmark(b)
	r.watcher.UpdateMap(func(next *clustermap.Map) { next.Volumes = clustermap.NewVolumeList(clustermap.Volume{ID: 1}) })
	replies, requestCount, key := make(chan *metadatarpc.Reply, 1), 0, ""
	sendWrite := func(operation metadatarpc.Operation, version object.Object, details metadatarpc.WriteDetails) {
		requestCount++
		version.Creator.ID, details.UploadID = xxh3.HashString128(fmt.Sprint(requestCount)).Bytes(), "upload"
		request := &metadatarpc.Request{Bucket: 1, Key: key, Write: &metadatarpc.Write{Operation: operation, Object: version, Details: &details}}
		r.handleRequest(request, func(reply *metadatarpc.Reply, _ error) { replies <- reply })
	}
	var totalStall time.Duration
	for iteration := range b.N {
		key = fmt.Sprint(iteration)
		sendWrite(metadatarpc.OperationCreateUpload, object.Object{}, metadatarpc.WriteDetails{})
		require.Equal(b, metadatarpc.StatusOK, (<-replies).Status)
		var parts []object.CompletedPart
		for number := int32(1); number <= partCount; number++ {
			part := object.Object{Size: object.MinPartBytes, Pieces: []object.Piece{{Volume: 1, Extent: uint64(number), Length: object.MinPartBytes}}}
			sendWrite(metadatarpc.OperationPutPart, part, metadatarpc.WriteDetails{PartNumber: number})
			require.Equal(b, metadatarpc.StatusOK, (<-replies).Status)
			parts = append(parts, object.CompletedPart{Number: number, ETag: part.ETag.String()})
		}
		sendWrite(metadatarpc.OperationCompleteUpload, object.Object{}, metadatarpc.WriteDetails{Parts: parts})
		var longestStall time.Duration
		for target := r.owner.Load().findShard(0); len(replies) == 0; {
			startTime := time.Now()
			target.getState()
			longestStall = max(longestStall, time.Since(startTime))
		}
		require.Equal(b, metadatarpc.StatusOK, (<-replies).Status)
		totalStall += longestStall
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(totalStall.Seconds()*1e3/float64(b.N), "locked-ms")
}
