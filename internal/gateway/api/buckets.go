package api

import (
	"errors"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// GetBucket returns the bucket's settings from the latest map (R13).
func (r *Request) GetBucket(name string) (*clustermap.Bucket, error) {
	if err := r.Authorize(clustermap.PermitBucket, object.Name{Bucket: name}); err != nil {
		return nil, err
	}
	bucket, err := r.service.store.GetBucket(name)
	if r.isRevoked() {
		return nil, object.ErrAccessRevoked
	}
	return bucket, err
}

// ListBuckets returns the buckets of the latest map on which the principal has a grant.
func (r *Request) ListBuckets() ([]clustermap.Bucket, error) {
	if err := r.Authorize(clustermap.PermitAnyKey, object.Name{}); err != nil {
		return nil, err
	}
	buckets, err := r.service.store.ListBuckets()
	buckets = slices.DeleteFunc(buckets, func(bucket clustermap.Bucket) bool {
		return !r.principal.HasGrant(clustermap.PermitBucket, bucket.Name, "") ||
			r.service.store.IsRevoked(r.principal.authorization, clustermap.PermitBucket, object.Name{Bucket: bucket.Name})
	})
	if r.isRevoked() {
		return nil, object.ErrAccessRevoked
	}
	return buckets, err
}

// CreateBucket needs an administrator. Another principal with a grant on an existing bucket gets object.ErrBucketExists,
// since rclone creates its bucket before every upload, and accepts only that refusal.
func (r *Request) CreateBucket(name string) error {
	var caller object.Caller
	if err := r.authorizeCaller(&caller, clustermap.PermitBucket, object.Name{Bucket: name}); err != nil {
		return err
	}
	if !caller.Administrator && caller.Denial == nil {
		var denial error = object.ErrBucketExists
		_, err := r.service.store.GetBucket(name)
		if errors.Is(err, object.ErrNoSuchBucket) {
			denial = r.newDenial(clustermap.PermitAdministrator, object.Name{Bucket: name})
		} else if err != nil {
			return err
		}
		if caller.Denial, err = r.deferDenial(denial); err != nil {
			return err
		}
	}
	return r.service.store.CreateBucket(caller, name)
}

// DeleteBucket deletes a bucket that holds no object.
func (r *Request) DeleteBucket(name string) error {
	var caller object.Caller
	if err := r.authorizeCaller(&caller, clustermap.PermitAdministrator, object.Name{Bucket: name}); err != nil {
		return err
	}
	return r.service.store.DeleteBucket(caller, name)
}

// SetLifecycleRules replaces the bucket's rules. An empty list removes them.
func (r *Request) SetLifecycleRules(bucket string, rules []clustermap.LifecycleRule) error {
	var caller object.Caller
	if err := r.authorizeCaller(&caller, clustermap.PermitAdministrator, object.Name{Bucket: bucket}); err != nil {
		return err
	}
	return r.service.store.SetLifecycleRules(caller, bucket, rules)
}
