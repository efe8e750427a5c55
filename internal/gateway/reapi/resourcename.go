package reapi

import (
	"slices"
	"strconv"
	"strings"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"tenure/internal/gateway/bazel"
)

// maxResourceNameBytes admits the longest instance name, and a client's metadata.
const maxResourceNameBytes = 8 << 10

// resourceName names a blob in ByteStream.
type resourceName struct {
	instanceName string
	digest       *remote.Digest
	isCompressed bool
}

// parseResourceName takes [INSTANCE/]blobs/HASH/SIZE or [INSTANCE/]compressed-blobs/zstd/HASH/SIZE.
// That of an upload has uploads/UUID/ after the instance, and may end with further segments.
func parseResourceName(text string, isUpload bool) (name resourceName, err error) {
	if len(text) > maxResourceNameBytes {
		return name, bazel.NewInvalidError("the resource name has %d bytes; the limit is %d", len(text), maxResourceNameBytes)
	}
	segments := strings.Split(text, "/")
	start := slices.IndexFunc(segments, bazel.IsReservedSegment)
	if start < 0 || isUpload != (segments[start] == "uploads") {
		return name, newResourceNameError(text, isUpload)
	}
	if name.instanceName, segments = strings.Join(segments[:start], "/"), segments[start:]; isUpload {
		segments = segments[min(2, len(segments)):]
	}
	switch {
	case len(segments) >= 3 && segments[0] == "blobs":
		segments = segments[1:]
	case len(segments) >= 4 && segments[0] == "compressed-blobs" && segments[1] == "zstd":
		segments, name.isCompressed = segments[2:], true
	default:
		return name, newResourceNameError(text, isUpload)
	}
	if function := strings.ToUpper(segments[0]); remote.DigestFunction_Value_value[function] != 0 {
		return name, bazel.NewInvalidError("the resource name has the digest function %s; only SHA256 is supported, and it has no segment", function)
	}
	size, err := strconv.ParseInt(segments[1], 10, 64)
	if err != nil || !isUpload && len(segments) > 2 {
		return name, newResourceNameError(text, isUpload)
	}
	name.digest = &remote.Digest{Hash: segments[0], SizeBytes: size}
	return name, bazel.ValidateDigest(name.digest)
}

func newResourceNameError(text string, isUpload bool) error {
	prefix := "INSTANCE/"
	if isUpload {
		prefix += "uploads/UUID/"
	}
	return bazel.NewInvalidError("the resource name %.300q is neither %sblobs/HASH/SIZE nor %[2]scompressed-blobs/zstd/HASH/SIZE", text, prefix)
}

// openResource parses a resource name, and opens its cache.
func (c *call) openResource(text string, isUpload bool) (name resourceName, err error) {
	if name, err = parseResourceName(text, isUpload); err != nil {
		return name, err
	}
	if err = c.openCache(name.instanceName, remote.DigestFunction_SHA256); err == nil {
		c.resource.name = c.cache.GetBlobName(name.digest.GetHash())
	}
	return name, err
}
