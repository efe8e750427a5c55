package s3

import (
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// permission is what an operation requires of an access key that is not an administrator.
type permission uint8

const (
	permitAdministrator permission = iota // No grant suffices.
	permitAnyKey                          // Any valid access key; the handler filters its result.
	permitBucket                          // Any grant on the bucket; the handler checks the keys that it touches.
	permitList                            // A grant that covers the prefix parameter.
	permitRead                            // A grant that covers the key.
	permitWrite                           // A writable grant that covers the key.
)

func (r *request) authorize(required permission) error {
	isAllowed := r.accessKey.Administrator
	switch required {
	case permitAdministrator:
	case permitAnyKey:
		isAllowed = true
	case permitBucket:
		isAllowed = hasBucketGrant(r.accessKey, r.name.Bucket)
	case permitList:
		isAllowed = hasKeyGrant(r.accessKey, object.Name{Bucket: r.name.Bucket, Key: r.getParameter("prefix")}, false)
	case permitRead, permitWrite:
		isAllowed = hasKeyGrant(r.accessKey, r.name, required == permitWrite)
	}
	if !isAllowed {
		return errAccessDenied
	}
	return nil
}

func hasBucketGrant(accessKey *clustermap.AccessKey, bucket string) bool {
	for _, grant := range accessKey.Grants {
		if coversBucket(grant, bucket) {
			return true
		}
	}
	return accessKey.Administrator
}

func hasKeyGrant(accessKey *clustermap.AccessKey, name object.Name, isWrite bool) bool {
	for _, grant := range accessKey.Grants {
		if coversBucket(grant, name.Bucket) && strings.HasPrefix(name.Key, grant.Prefix) && (grant.Writable || !isWrite) {
			return true
		}
	}
	return accessKey.Administrator
}

func coversBucket(grant clustermap.Grant, bucket string) bool {
	return grant.Bucket == "*" || grant.Bucket == bucket
}
