package metadata

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
)

// isRevoked reports whether current has withdrawn a permission with which a gateway admitted request (R30).
// A write passes the map of its decision, and a read a map that was taken after its answer was computed.
func isRevoked(current *clustermap.Map, request *metadatarpc.Request) bool {
	if isSourceRevoked(current, request.Write) {
		return true
	}
	if !current.MayRevoke(request.Authorization) {
		return false
	}
	bucket := current.FindBucket(request.Bucket)
	if bucket == nil {
		// The request has read and changed no object.
		return false
	}
	required, key := clustermap.PermitRead, request.Key
	switch {
	case request.Write != nil:
		required = clustermap.PermitWrite
	case request.Lookup != nil:
		required = clustermap.PermitDownload
	case request.List != nil:
		required, key = clustermap.PermitList, request.List.Prefix
	}
	return current.IsRevoked(request.Authorization, required, bucket.Name, key)
}

// isSourceRevoked reports whether write, which may be nil, is a copy that may no longer read its source.
func isSourceRevoked(current *clustermap.Map, write *metadatarpc.Write) bool {
	if write == nil || write.Details == nil {
		return false
	}
	return current.IsRevoked(write.Details.SourceAuthorization, clustermap.PermitDownload, write.Details.SourceBucket, write.Details.SourceKey)
}
