package gateway

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// FindAccessKey returns nil if the latest map has no key with the given ID.
func (g *Gateway) FindAccessKey(id string) (key *clustermap.AccessKey, err error) {
	_, err = g.findPermission(func(current *clustermap.Map) bool {
		key = current.FindAccessKey(id)
		return key != nil
	})
	return key, err
}

// ReloadAccessKey is FindAccessKey with a fresh map.
func (g *Gateway) ReloadAccessKey(id string) (*clustermap.AccessKey, error) {
	latest, err := g.refreshMap()
	if err != nil {
		return nil, err
	}
	return latest.FindAccessKey(id), nil
}

// IsPublic reports whether a public prefix of the latest map covers name.
func (g *Gateway) IsPublic(name object.Name) (bool, error) {
	return g.findPermission(func(current *clustermap.Map) bool {
		bucket := current.FindBucketByName(name.Bucket)
		return bucket != nil && bucket.IsPublic(name.Key)
	})
}

// findPermission evaluates isPermitted. Owners do not verify permissions, so it trusts a
// positive result only from a recent map, and a negative one only from a fresh map. It holds the request until it has one.
func (g *Gateway) findPermission(isPermitted func(*clustermap.Map) bool) (bool, error) {
	if g.watcher.IsRecent() && isPermitted(g.watcher.GetMap()) {
		return true, nil
	}
	runtime := g.endpoint.Runtime
	deadline := runtime.Now() + g.options.HoldTimeout
	latest, err := g.refreshMap()
	for err != nil && g.watcher.GetMap() != nil && runtime.Now() < deadline {
		latest, err = g.refreshMap() // The watcher limits the rate of its reads after a failure.
	}
	return err == nil && isPermitted(latest), err
}
