package reapi

import (
	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/bazelbuild/remote-apis/build/bazel/semver"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/bazel"
	"tenure/internal/object"
)

// advertisedBatchBytes leaves room for the framing of 12,000 blobs in the 4 MiB that a gRPC client accepts by default.
const advertisedBatchBytes = 3 << 20

func (c *call) getCapabilities() error {
	request := new(remote.GetCapabilitiesRequest)
	if err := c.receiveRequest(request); err != nil {
		return err
	}
	if err := c.openCache(request.GetInstanceName(), remote.DigestFunction_SHA256); err != nil {
		return err
	}
	actions, compressors := c.cache.GetActionName(""), []remote.Compressor_Value{remote.Compressor_ZSTD}
	return c.sendMessage(&remote.ServerCapabilities{
		LowApiVersion: &semver.SemVer{Major: 2}, HighApiVersion: &semver.SemVer{Major: 2, Minor: 3},
		CacheCapabilities: &remote.CacheCapabilities{
			DigestFunctions: []remote.DigestFunction_Value{remote.DigestFunction_SHA256},
			ActionCacheUpdateCapabilities: &remote.ActionCacheUpdateCapabilities{
				UpdateEnabled: c.api.GetPrincipal().HasGrant(clustermap.PermitWrite, actions.Bucket, actions.Key),
			},
			MaxBatchTotalSizeBytes: advertisedBatchBytes, MaxCasBlobSizeBytes: object.MaxPutBytes,
			SymlinkAbsolutePathStrategy: remote.SymlinkAbsolutePathStrategy_ALLOWED,
			SupportedCompressors:        compressors, SupportedBatchUpdateCompressors: compressors,
		},
	})
}

// actionRequest is what the requests of ActionCache have in common.
type actionRequest interface {
	GetInstanceName() string
	GetDigestFunction() remote.DigestFunction_Value
	GetActionDigest() *remote.Digest
}

// openAction returns the hash of the action that request names. Only that is in its key.
func (c *call) openAction(request actionRequest) (hash string, err error) {
	if err := c.openCache(request.GetInstanceName(), request.GetDigestFunction()); err != nil {
		return "", err
	}
	if err := bazel.ValidateDigest(request.GetActionDigest()); err != nil {
		return "", err
	}
	hash = request.GetActionDigest().GetHash()
	c.resource.name = c.cache.GetActionName(hash)
	return hash, nil
}

// getActionResult ignores the requests to inline blobs, as the protocol allows.
func (c *call) getActionResult() error {
	request := new(remote.GetActionResultRequest)
	if err := c.receiveRequest(request); err != nil {
		return err
	}
	hash, err := c.openAction(request)
	if err != nil {
		return err
	}
	encoded, tag, err := c.cache.ReadActionResult(hash)
	if err != nil {
		return err
	}
	c.server.counters.SentBytes.Add(uint64(len(encoded)))
	return c.sendActionResult(encoded, tag)
}

func (c *call) updateActionResult() error {
	request := new(remote.UpdateActionResultRequest)
	if err := c.receiveRequest(request); err != nil {
		return err
	}
	hash, err := c.openAction(request)
	if err != nil {
		return err
	} else if request.GetActionResult() == nil {
		return bazel.NewInvalidError("the request has no action_result")
	}
	encoded, tag, err := c.cache.WriteActionResult(hash, request.GetActionResult())
	if err != nil {
		return err
	}
	c.server.counters.ReceivedBytes.Add(uint64(len(encoded)))
	return c.sendActionResult(encoded, tag)
}

// sendActionResult sends the stored bytes, as the unknown fields of an empty message.
func (c *call) sendActionResult(encoded []byte, tag object.ETag) error {
	c.resource.tag, c.resource.byteCount = tag, int64(len(encoded))
	response := new(remote.ActionResult)
	response.ProtoReflect().SetUnknown(encoded)
	return c.sendMessage(response)
}
