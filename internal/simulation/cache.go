package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/tools/history"
)

const (
	cacheBucket = "cache"
	cacheMinAge = time.Second
	// ruleSuffixBytes makes a prefix so long that its group is removed as soon as no rule names it.
	ruleSuffixBytes = 600
)

// cachedObject is what a client knows of one key in cacheBucket, which only it writes, and only once.
type cachedObject struct {
	name   object.Name
	body   *payload
	create *request
	// notBefore is a cluster time at or after which the object was written.
	notBefore clustermap.ClusterTime
	isGone    bool
}

// cacheClient fills a cache, and checks that an object keeps its bytes until a cutoff covers it, and never returns (R20 to R22).
type cacheClient struct {
	*client
	objects []*cachedObject
	// prefix has a lifecycle rule while hasRule is set.
	prefix  string
	hasRule bool
	// upload, if set, has a stored part, and its create is the completion.
	upload *cachedObject
}

func (c *client) runCache() {
	cache, caller := &cacheClient{client: c}, c.newCaller()
	limits := controllerrpc.LimitsChange{CacheBytes: new(chooseOne[int64](c.GetRandom(), 1<<10, 16<<10)), CacheMinAge: new(cacheMinAge)}
	if c.sendUnrecorded(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(caller, cacheBucket) }) != nil ||
		c.sendUnrecorded(func(gateway *role.Gateway) error {
			return gateway.ControllerClient.SetBucketLimits(cacheBucket, limits)
		}) != nil {
		return
	}
	c.finalChecks = append(c.finalChecks, cache.checkFinalState)
	for !c.isStopping {
		c.Sleep(c.DrawSkewedDuration(c.scenario.MaxThinkTime / 2))
		c.gatewayIndex++
		switch choice := c.GetRandom().IntN(100); {
		case choice < 5:
			cache.toggleRule()
		case choice < 10:
			cache.toggleUpload()
		case choice < 45 || len(cache.objects) == 0:
			cache.createObject()
		case choice < 55:
			cached := chooseOne(c.GetRandom(), cache.objects...)
			c.expectResult("R21: a replay of a cached object's create", c.sendAttempt(cached.create), nil)
			_ = cache.checkObject(cached)
		default:
			_ = cache.checkObject(cache.objects[c.GetRandom().IntN(1+c.GetRandom().IntN(len(cache.objects)))])
		}
	}
}

func (c *cacheClient) toggleRule() {
	var rules []clustermap.LifecycleRule
	if c.hasRule = !c.hasRule; c.hasRule {
		c.prefix = c.generateName("rule-") + strings.Repeat("/", ruleSuffixBytes)
		rules = []clustermap.LifecycleRule{{Enabled: true, Prefix: c.prefix, ExpirationDays: 1}}
	}
	caller := c.newCaller()
	_ = c.sendUnrecorded(func(gateway *role.Gateway) error { return gateway.Store.SetLifecycleRules(caller, cacheBucket, rules) })
}

func (c *cacheClient) createObject() {
	caller, key := c.newCaller(), c.generateName(chooseOne(c.GetRandom(), "", c.prefix))
	cached := &cachedObject{name: object.Name{Bucket: cacheBucket, Key: key}, body: c.newPayload(), notBefore: clustermap.EndOfTime}
	cached.create = c.newRequest(history.Operation{}, func(gateway *role.Gateway, _ *history.Operation) error {
		cached.notBefore = min(cached.notBefore, gateway.Watcher.GetMap().ClusterTime)
		_, err := gateway.Store.PutObject(cached.body.newInput(object.Write{Caller: caller, Name: cached.name, Conditions: object.Conditions{IfNoneMatch: "*"}}))
		return err
	})
	if c.expectResult("a create in a cache", c.sendUntilDefinite(cached.create), nil) {
		c.objects = append(c.objects, cached)
	}
}

// toggleUpload starts an upload, or completes the previous one. That is either whole, or was aborted after a cutoff had passed its part.
func (c *cacheClient) toggleUpload() {
	if c.upload == nil {
		c.upload = c.startUpload()
		return
	}
	cached := c.upload
	c.upload = nil
	switch err := c.sendUntilDefinite(cached.create); {
	case errors.Is(err, object.ErrNoSuchUpload) && c.maps.highestCacheCutoff > cached.notBefore:
		c.CountFault("reached: upload evicted")
	case c.expectResult("a completion in a cache", err, nil):
		c.objects = append(c.objects, cached)
	}
}

// startUpload returns nil if the upload of the part fails.
func (c *cacheClient) startUpload() *cachedObject {
	cached := &cachedObject{name: object.Name{Bucket: cacheBucket, Key: c.generateName("upload-")}, body: c.newPayload()}
	if c.sendUnrecorded(func(gateway *role.Gateway) error {
		cached.notBefore = gateway.Watcher.GetMap().ClusterTime
		return nil
	}) != nil {
		return nil
	}
	completion, err := c.uploadSinglePart(object.Write{Caller: c.newCaller(), Name: cached.name}, cached.body)
	if err != nil {
		return nil
	}
	cached.create = c.newRequest(history.Operation{}, func(gateway *role.Gateway, _ *history.Operation) error {
		_, err := gateway.Store.CompleteUpload(new(completion))
		return err
	})
	return cached
}

// checkObject reads cached once. It returns an error if the result is unknown.
func (c *cacheClient) checkObject(cached *cachedObject) error {
	content, err := c.readUnrecorded(cached.name)
	switch {
	case errors.Is(err, object.ErrNoSuchKey):
		if !cached.isGone && c.maps.highestCacheCutoff <= cached.notBefore {
			c.Fail(fmt.Errorf("R20: key %q was written at %d or later and is absent, and the highest cutoff is %d", cached.name.Key, cached.notBefore, c.maps.highestCacheCutoff))
		}
		cached.isGone = true
		c.CountFault("reached: read of an evicted object")
	case err != nil:
		return err
	case cached.isGone:
		c.Fail(fmt.Errorf("R20: key %q returned after a read had found it absent", cached.name.Key))
	case !bytes.Equal(content, cached.body.data):
		c.Fail(fmt.Errorf("key %q has a wrong body of %d bytes", cached.name.Key, len(content)))
	}
	return nil
}

// checkFinalState reads every object, which fails if its volume was deleted.
func (c *cacheClient) checkFinalState() error {
	for _, cached := range c.objects {
		if err := c.waitForSuccess("R22: reading cached key "+cached.name.Key, func() error { return c.checkObject(cached) }); err != nil {
			return err
		}
	}
	for _, n := range c.listNodes(roleMetadata) {
		if n.metadata.Collector.GetStatistics().RefreshedBytes > 0 {
			c.CountFault("reached: cached object refreshed")
		}
	}
	return nil
}

// checkUsage compares the counts of every bucket with a listing.
func (c *cluster) checkUsage() error {
	leader := c.maps.latest.FindMember(c.maps.latest.GetPlanner())
	for _, n := range c.listNodes(roleMetadata) {
		if leader == nil || n.name != leader.Name {
			continue
		}
		usage := n.metadata.Collector.GetUsage()
		if !usage.IsComplete {
			break
		}
		for _, bucket := range usage.Buckets {
			var entries []object.ListEntry
			err := c.callAnyGateway(func(gateway *role.Gateway) (err error) {
				page, err := gateway.Store.ListEntries(&object.ListInput{Bucket: bucket.Name, Limit: 10_000})
				entries = page.Entries
				return err
			})
			var byteCount int64
			for _, entry := range entries {
				byteCount += entry.Size
			}
			if err != nil || bucket.ObjectCount != int64(len(entries)) || bucket.ObjectBytes != byteCount {
				return errors.Join(fmt.Errorf("the usage is %+v, and a listing has %d objects with %d bytes", bucket, len(entries), byteCount), err)
			}
		}
		return nil
	}
	return errors.New("the planner lacks the counts of some shard")
}

// checkCutoffs verifies that no cutoff falls, and that none of cacheBucket covers an object below the minimum age (R20).
func (m *mapChecker) checkCutoffs(next *clustermap.Map) error {
	for _, bucket := range next.Buckets {
		for _, group := range bucket.Retention.Groups {
			if bucket.Name == cacheBucket {
				m.highestCacheCutoff = max(m.highestCacheCutoff, group.Cutoff)
			}
			if group.Cutoff > 0 && group.Cutoff.Add(cacheMinAge) > next.ClusterTime {
				return fmt.Errorf("R20: group %+v covers objects below the minimum age at time %d", group, next.ClusterTime)
			}
		}
		previous := m.latest.FindBucket(bucket.ID)
		if previous == nil {
			continue
		}
		for _, before := range previous.Retention.Groups {
			switch after, _ := clustermap.FindGroups(&bucket.Retention, before.Prefix); {
			case after == nil || after.Prefix != before.Prefix:
				if before.Cutoff > 0 {
					m.simulator.CountFault("reached: group removed")
				}
			case after.Cutoff < before.Cutoff:
				return fmt.Errorf("R20: group went from %+v to %+v", before, *after)
			}
		}
	}
	return nil
}
