package gateway

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

const mapPollInterval = 100 * time.Millisecond

// FindAccessKey returns nil if the latest map has no key with the given ID. version is that of the map that has the key.
func (g *Gateway) FindAccessKey(id []byte) (key *clustermap.AccessKey, version clustermap.Version, err error) {
	version, err = g.findPermission(func(current *clustermap.Map) bool {
		key = current.FindAccessKey(string(id))
		return key != nil
	})
	return key, version, err
}

// ReloadAccessKey is FindAccessKey with a fresh map.
func (g *Gateway) ReloadAccessKey(id string) (*clustermap.AccessKey, clustermap.Version, error) {
	latest, err := g.refreshMap()
	if err != nil {
		return nil, 0, err
	}
	return latest.FindAccessKey(id), latest.Version, nil
}

// FindRole is FindAccessKey for a role.
func (g *Gateway) FindRole(name string) (role *clustermap.Role, version clustermap.Version, err error) {
	version, err = g.findPermission(func(current *clustermap.Map) bool {
		role = current.FindRole(name)
		return role != nil
	})
	return role, version, err
}

// ReloadRole is FindRole with a fresh map.
func (g *Gateway) ReloadRole(name string) (*clustermap.Role, clustermap.Version, error) {
	latest, err := g.refreshMap()
	if err != nil {
		return nil, 0, err
	}
	return latest.FindRole(name), latest.Version, nil
}

// FindPublicPrefix returns the version of a map in which a public prefix covers name, or 0 if none does in the latest map.
func (g *Gateway) FindPublicPrefix(name object.Name) (clustermap.Version, error) {
	return g.findPermission(func(current *clustermap.Map) bool {
		bucket := g.bucketIndex.FindBucket(current, name.Bucket)
		return bucket != nil && bucket.IsPublic(name.Key)
	})
}

// IsRevoked checks authorization against a map that is at least as new as every earlier result of GetBucket and ListBuckets (R30).
func (g *Gateway) IsRevoked(authorization clustermap.Authorization, required clustermap.Permission, name object.Name) bool {
	return authorization.MapVersion != 0 && g.watcher.GetMap().IsRevoked(authorization, required, name.Bucket, name.Key)
}

// IsExpired reports whether a sender's credentials have ended. expiresAt is their end under the map of authorization, in Unix milliseconds, or 0.
// A later update or rotation of the access key replaces it, in either direction.
func (g *Gateway) IsExpired(accessKeyID string, authorization clustermap.Authorization, expiresAt int64) bool {
	if current := g.watcher.GetMap(); current.MayRevoke(authorization) && authorization.Job == "" {
		switch key := current.FindAccessKey(accessKeyID); {
		case key == nil: // The decider refuses a revoked secret (R30).
		case key.GetSecret().GetID(key.ID) == authorization.SecretID:
			expiresAt = key.ExpiresAt
		case key.Previous != nil && key.Previous.GetID(key.ID) == authorization.SecretID:
			expiresAt = key.GetPreviousSecretExpiry()
		}
	}
	return expiresAt != 0 && g.endpoint.Runtime.GetWallTime().UnixMilli() >= expiresAt
}

// findPermission returns the version of a map for which isPermitted is true, or 0. Owners check no expiry time, so it trusts a
// positive result only from a recent map, and a negative one only from a fresh map. It holds the request until it has one.
func (g *Gateway) findPermission(isPermitted func(*clustermap.Map) bool) (clustermap.Version, error) {
	if g.watcher.IsRecent() {
		if current := g.watcher.GetMap(); isPermitted(current) {
			return current.Version, nil
		}
	}
	latest, err := g.waitForFreshMap()
	if err != nil || !isPermitted(latest) {
		return 0, err
	}
	return latest.Version, nil
}

// waitForFreshMap repeats refreshMap for requestTimeout, unless the gateway has never had a map.
func (g *Gateway) waitForFreshMap() (latest *clustermap.Map, err error) {
	runtime, deadline := g.endpoint.Runtime, g.getRequestDeadline()
	for attemptTime := time.Duration(0); err == nil || runtime.Now() < deadline; {
		// An attempt that fails as slowly as the previous one would end after the deadline.
		if startedAt := runtime.Now(); err == nil || startedAt+attemptTime <= deadline || g.watcher.IsRecent() {
			// The watcher limits the rate of its reads after a failure.
			if latest, err = g.refreshMap(); err == nil || g.watcher.GetMap() == nil {
				break
			}
			attemptTime = runtime.Now() - startedAt
		} else {
			g.watcher.RequestRefresh()
			runtime.Sleep(mapPollInterval)
		}
	}
	return latest, err
}
