package api

import (
	"errors"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// ErrNoBazelCache means that no rule of the kind clustermap.RuleBazelCache covers a key.
var ErrNoBazelCache = errors.New("no bazel-cache rule covers the key")

// IsBazelCache reports whether a rule of the kind clustermap.RuleBazelCache covers name in the gateway's map. It never waits.
func (s *Service) IsBazelCache(name object.Name) bool {
	bucket := s.store.FindKnownBucket(name.Bucket)
	return bucket != nil && bucket.IsBazelCache(name.Key)
}

// MayBeLost is that of the Store, for a result of an authorized lookup.
func (s *Service) MayBeLost(version *object.Object) bool { return s.store.MayBeLost(version) }

// FindCacheMinAge returns the age below which no object of bucket is evicted, or 0 if the gateway's map lacks it. It never waits.
func (s *Service) FindCacheMinAge(bucket string) time.Duration {
	if found := s.store.FindKnownBucket(bucket); found != nil {
		return found.Limits.GetCacheMinAge()
	}
	return 0
}

// CheckBazelCache returns nil if the principal may download name, and IsBazelCache. Only the latest map can give it ErrNoBazelCache.
func (r *Request) CheckBazelCache(name object.Name) error {
	if err := r.Authorize(clustermap.PermitDownload, name); err != nil || r.service.IsBazelCache(name) {
		return err
	}
	switch bucket, err := r.service.store.GetBucket(name.Bucket); {
	case r.isRevoked():
		return object.ErrAccessRevoked
	case err != nil:
		return err
	case !bucket.IsBazelCache(name.Key):
		return ErrNoBazelCache
	}
	return nil
}

// GetService returns the Service that has created r.
func (r *Request) GetService() *Service { return r.service }
