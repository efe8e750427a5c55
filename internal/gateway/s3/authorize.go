package s3

import (
	"errors"
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

type permission = clustermap.Permission

// The handler of an operation with permitAnyKey filters its result, and one with permitBucket checks the keys that it touches.
const (
	permitAdministrator = clustermap.PermitAdministrator
	permitAnyKey        = clustermap.PermitAnyKey
	permitBucket        = clustermap.PermitBucket
	permitList          = clustermap.PermitList
	permitRead          = clustermap.PermitRead
	permitDownload      = clustermap.PermitDownload
	permitWrite         = clustermap.PermitWrite
)

// getResource returns the bucket, and the key or prefix, to which the required permission applies.
func getResource(required permission, m *message) object.Name {
	if required == permitList {
		return object.Name{Bucket: m.name.Bucket, Key: m.query.getParameter("prefix")}
	}
	return m.name
}

// authorize returns nil if the sender may perform an operation that requires the given permission on m's resource.
func (i *identity) authorize(required permission, m *message, store publicPrefixStore) (err error) {
	i.authorization, err = i.findAuthorization(required, getResource(required, m), store)
	return err
}

// findAuthorization returns the basis on which the sender has the required permission on name, or the refusal.
func (i *identity) findAuthorization(required permission, name object.Name, store publicPrefixStore) (clustermap.Authorization, error) {
	if i.accessKey != nil && i.accessKey.Permits(required, name.Bucket, name.Key) {
		return i.authorization, nil
	}
	if required == permitDownload {
		if version, err := store.FindPublicPrefix(name); version != 0 || err != nil {
			return clustermap.Authorization{MapVersion: version}, err
		}
	}
	if i.accessKey == nil {
		return i.authorization, i.anonymousRefusal
	}
	return i.authorization, newGrantError(i.accessKey, required, name)
}

// isPublicRead reports whether a public prefix, and no grant, permits an authorized download.
func (r *request) isPublicRead() bool {
	return r.identity.accessKey == nil || !r.identity.accessKey.Permits(permitDownload, r.name.Bucket, r.name.Key)
}

// newGrantError names the permission that key lacks.
func newGrantError(key *clustermap.AccessKey, required permission, name object.Name) error {
	missing := fmt.Sprintf("a read or write grant that covers %.200q", name.Bucket+"/"+name.Key)
	switch required {
	case permitAdministrator:
		missing = "an administrator's key"
	case permitBucket:
		missing = fmt.Sprintf("a grant on the bucket %.100q", name.Bucket)
	case permitWrite:
		missing = fmt.Sprintf("a write grant that covers %.200q", name.Bucket+"/"+name.Key)
	case permitAnyKey, permitList, permitRead, permitDownload:
	}
	return newError(403, "AccessDenied", "The access key %q is not permitted to do this. The operation needs %s.", key.ID, missing)
}

// serveAuthorized serves r. The answer to a read of buckets comes from the gateway's map and not from an
// owner, so the gateway itself checks that this map has not revoked the permission (R30).
func (r *request) serveAuthorized() error {
	err := r.operation.serve(r)
	if required := r.operation.permission; r.operation.scope != scopeObject && r.operation.isRead() &&
		r.server.authenticator.store.IsRevoked(r.identity.authorization, required, getResource(required, &r.message)) {
		return object.ErrAccessRevoked
	}
	// A wrong addressing style, or a proxy that changes the Host or the path, makes a request name another bucket than its sender meant.
	if errors.Is(err, object.ErrNoSuchBucket) && !r.hasField(fieldCopySource) {
		return newError(404, "NoSuchBucket", "The bucket %.100q, which the Host %.100q and the path select, does not exist.", r.name.Bucket, r.fields[fieldHost]).
			addDetail("BucketName", r.name.Bucket)
	}
	return err
}
