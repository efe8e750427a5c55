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
	permitDownload                        // A grant or a public prefix that covers the key.
	permitWrite                           // A writable grant that covers the key.
)

// authorize returns nil if the sender may perform an operation that requires the given permission on m's resource.
func (i *identity) authorize(required permission, m *message, store publicPrefixStore) error {
	if required == permitDownload {
		return i.authorizeRead(m.name, store)
	}
	if i.accessKey == nil {
		return i.anonymousRefusal
	}
	isAllowed := i.accessKey.Administrator
	switch required {
	case permitAdministrator, permitDownload:
	case permitAnyKey:
		isAllowed = true
	case permitBucket:
		isAllowed = hasBucketGrant(i.accessKey, m.name.Bucket)
	case permitList:
		isAllowed = hasKeyGrant(i.accessKey, object.Name{Bucket: m.name.Bucket, Key: m.query.getParameter("prefix")}, false)
	case permitRead, permitWrite:
		isAllowed = hasKeyGrant(i.accessKey, m.name, required == permitWrite)
	}
	if !isAllowed {
		return errAccessDenied
	}
	return nil
}

// authorizeRead returns nil if a grant or a public prefix covers name.
func (i *identity) authorizeRead(name object.Name, store publicPrefixStore) error {
	if i.accessKey != nil && hasKeyGrant(i.accessKey, name, false) {
		return nil
	}
	if isPublic, err := store.IsPublic(name); isPublic || err != nil {
		return err
	}
	if i.accessKey == nil {
		return i.anonymousRefusal
	}
	return errAccessDenied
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
