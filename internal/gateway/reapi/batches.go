package reapi

import (
	"slices"
	"strconv"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/bazel"
)

// blobBytes estimates the memory of a bazel.Blob and of its response, without the data.
const blobBytes = 256

var (
	errLargeBatch = bazel.NewInvalidError("the batch exceeds %d blobs or %d bytes; split it, or use ByteStream", maxBatchCount, bazel.MaxMessageBytes)
	// okStatus is shared by all responses.
	okStatus = succeeded.encodeStatus()
)

func (c *call) findMissingBlobs() error {
	request := new(remote.FindMissingBlobsRequest)
	if err := c.receiveRequest(request); err != nil {
		return err
	}
	if err := c.openCache(request.GetInstanceName(), request.GetDigestFunction()); err != nil {
		return err
	}
	missing, err := c.cache.FindMissingBlobs(request.GetBlobDigests())
	if err != nil {
		return err
	}
	return c.sendMessage(&remote.FindMissingBlobsResponse{MissingBlobDigests: missing})
}

// newBatch returns count blobs with valid digests or an Err, unless they exceed the limits together.
func (c *call) newBatch(count int, getDigest func(index int) *remote.Digest) ([]bazel.Blob, error) {
	if count > maxBatchCount {
		return nil, errLargeBatch
	} else if err := c.api.Memory.Grow(int64(count) * blobBytes); err != nil {
		return nil, err
	}
	blobs, remainingBytes := make([]bazel.Blob, count), int64(bazel.MaxMessageBytes)
	for index := range blobs {
		blob := &blobs[index]
		blob.Digest = getDigest(index)
		if blob.Err = bazel.ValidateDigest(blob.Digest); blob.Err != nil {
			continue
		}
		if remainingBytes -= blob.Digest.GetSizeBytes(); remainingBytes < 0 {
			return nil, errLargeBatch
		}
	}
	return blobs, nil
}

func (c *call) updateBatch() error {
	encoded, err := c.receiveOnlyMessage()
	if err != nil {
		return err
	}
	request, err := decodeBatchUpdate(&c.api.Memory, encoded)
	if err != nil {
		return err
	}
	if err := c.openCache(request.GetInstanceName(), request.GetDigestFunction()); err != nil {
		return err
	}
	if err := c.api.Authorize(clustermap.PermitWrite, c.cache.GetBlobName("")); err != nil {
		return err
	}
	entries := request.GetRequests()
	blobs, err := c.newBatch(len(entries), func(index int) *remote.Digest { return entries[index].GetDigest() })
	if err != nil {
		return err
	}
	for index := range blobs {
		if blob := &blobs[index]; blob.Err == nil {
			blob.Data, blob.Err = c.decodeEntry(entries[index])
		}
	}
	if err := c.cache.WriteBlobs(blobs); err != nil {
		return err
	}
	responses := make([]remote.BatchUpdateBlobsResponse_Response, len(blobs))
	response := &remote.BatchUpdateBlobsResponse{Responses: make([]*remote.BatchUpdateBlobsResponse_Response, len(blobs))}
	for index := range blobs {
		entry := &responses[index]
		entry.Digest, entry.Status, response.Responses[index] = blobs[index].Digest, okStatus, entry
		if result := c.finishEntry(&blobs[index]); result.code != codes.OK {
			entry.Status = result.encodeStatus()
		}
	}
	c.server.counters.ReceivedBytes.Add(uint64(c.resource.byteCount))
	return c.sendMessage(response)
}

func (c *call) decodeEntry(entry *remote.BatchUpdateBlobsRequest_Request) ([]byte, error) {
	size := entry.GetDigest().GetSizeBytes()
	if compressor := entry.GetCompressor(); compressor == remote.Compressor_IDENTITY {
		return entry.GetData(), nil
	} else if compressor != remote.Compressor_ZSTD {
		return nil, bazel.NewInvalidError("the compressor %s is not supported; use ZSTD", compressor)
	} else if err := c.api.Memory.Grow(size); err != nil {
		return nil, err
	}
	return decompressBuffer(entry.GetData(), size)
}

func (c *call) readBatch() error {
	request := new(remote.BatchReadBlobsRequest)
	if err := c.receiveRequest(request); err != nil {
		return err
	}
	if err := c.openCache(request.GetInstanceName(), request.GetDigestFunction()); err != nil {
		return err
	}
	digests := request.GetDigests()
	blobs, err := c.newBatch(len(digests), func(index int) *remote.Digest { return digests[index] })
	if err == nil {
		err = c.cache.ReadBlobs(blobs)
	}
	if err != nil {
		return err
	}
	acceptsZstd := slices.Contains(request.GetAcceptableCompressors(), remote.Compressor_ZSTD)
	response := &remote.BatchReadBlobsResponse{Responses: make([]*remote.BatchReadBlobsResponse_Response, len(blobs))}
	var compressed []byte
	for index := range blobs {
		blob := &blobs[index]
		entry := &remote.BatchReadBlobsResponse_Response{Digest: blob.Digest, Data: blob.Data, Status: okStatus}
		if result := c.finishEntry(blob); result.code != codes.OK {
			entry.Status = result.encodeStatus()
		} else if acceptsZstd {
			if compressed = getEncoder().EncodeAll(blob.Data, compressed[:0]); len(compressed) < len(blob.Data) { // A small blob can grow.
				entry.Data, entry.Compressor = append(blob.Data[:0], compressed...), remote.Compressor_ZSTD
			}
		}
		response.Responses[index] = entry
	}
	c.server.counters.SentBytes.Add(uint64(c.resource.byteCount))
	return c.sendMessage(response)
}

// getTree streams all pages. A page's token is the number of directories before the next.
func (c *call) getTree() error {
	request := new(remote.GetTreeRequest)
	if err := c.receiveRequest(request); err != nil {
		return err
	}
	if err := c.openCache(request.GetInstanceName(), request.GetDigestFunction()); err != nil {
		return err
	}
	skipCount, err := strconv.ParseUint("0"+request.GetPageToken(), 10, 32)
	if err != nil {
		return bazel.NewInvalidError("the page_token %.100q is not one that GetTree has returned", request.GetPageToken())
	}
	page, pageBytes, visitedCount := new(remote.GetTreeResponse), 0, uint64(0)
	err = c.cache.WalkDirectories(request.GetRootDigest(), func(directory *remote.Directory) (err error) {
		if visitedCount++; visitedCount <= skipCount {
			return nil
		}
		size, count := proto.Size(directory), len(page.GetDirectories())
		if count > 0 && (pageBytes+size > advertisedBatchBytes || count == int(request.GetPageSize())) {
			page.NextPageToken = strconv.FormatUint(visitedCount-1, 10)
			page, pageBytes, err = new(remote.GetTreeResponse), 0, c.sendMessage(page)
		}
		page.Directories, pageBytes = append(page.Directories, directory), pageBytes+size
		return err
	})
	if err != nil {
		return err
	}
	return c.sendMessage(page)
}
