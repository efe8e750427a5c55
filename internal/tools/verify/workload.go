package verify

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/tools/history"
)

const (
	// groupSize keeps the concurrency on a key within what the checker searches quickly.
	groupSize = 4
	// racerCount is the number of simultaneous writes in a race.
	racerCount = 3
	// Each group has this many manifests, and this many keys that receive every kind of write.
	manifestCount = 2
	mixedKeyCount = 2
	// artifactsPerDirectory bounds the size of a listing.
	artifactsPerDirectory = 24
	replayCount           = 32
)

// keyGroup names the keys that groupSize clients share.
type keyGroup struct {
	prefix        string
	artifactCount atomic.Int64
}

func (g *keyGroup) getArtifactDirectory(index int64) string {
	return fmt.Sprintf("%sartifacts-%d/", g.prefix, index/artifactsPerDirectory)
}

func (g *keyGroup) getArtifactKey(index int64) string {
	return fmt.Sprintf("%s%d", g.getArtifactDirectory(index), index)
}

func (g *keyGroup) getMutableDirectory() string { return g.prefix + "mutable/" }

// client runs one step at a time.
type client struct {
	*Verifier
	group *keyGroup
	index int
	// ctx is never cancelled: a request that has started is retried to its outcome.
	ctx context.Context
	// etags holds the last ETag that the client saw for each mutable key. It is often stale.
	etags map[string]string
	// replays holds earlier writes. Higher indexes are replaced less often, so ages vary widely.
	replays [replayCount]*request
}

func newClient(v *Verifier, group *keyGroup, index int) *client {
	return &client{Verifier: v, group: group, index: index, etags: map[string]string{}}
}

func (c *client) runSteps(ctx context.Context) {
	c.ctx = context.WithoutCancel(ctx)
	meanGap := float64(time.Second) * float64(c.options.GroupCount*groupSize) / c.options.Rate
	for ctx.Err() == nil {
		nextStep := time.After(time.Duration(rand.ExpFloat64() * meanGap))
		switch choice := rand.IntN(100); {
		case choice < 15:
			c.raceCreates()
		case choice < 40:
			c.updateManifest()
		case choice < 70:
			c.mutateMixedKey()
		case choice < 80:
			c.readKey(c.group.getArtifactKey(rand.Int64N(c.group.artifactCount.Load() + 1)))
		case choice < 84:
			c.send(&request{kind: history.KindList, key: c.group.getArtifactDirectory(c.group.artifactCount.Load())})
		case choice < 88:
			c.send(&request{kind: history.KindList, key: c.group.getMutableDirectory()})
		default:
			if replay := c.replays[rand.IntN(replayCount)]; c.isReplayable(replay) {
				c.send(replay)
			}
		}
		select {
		case <-ctx.Done():
		case <-nextStep:
		}
	}
}

func (c *client) isReplayable(r *request) bool {
	return r != nil && time.Since(r.creationTime) < c.options.MaximumReplayAge
}

func (c *client) send(r *request) history.Operation {
	return c.sendRequest(c.ctx, c.index, rand.IntN(1<<30), r)
}

// newWrite returns a request, and keeps it for a later replay.
func (c *client) newWrite(kind history.Kind, key, ifMatch string) *request {
	r := &request{kind: kind, key: key, ifMatch: ifMatch, bodySeed: rand.Uint64(), creationTime: time.Now()}
	if !c.options.IgnoresRequestIDs {
		r.id = cryptorand.Text()
		c.replays[int(math.Pow(rand.Float64(), 4)*replayCount)] = r
	}
	return r
}

func (c *client) readKey(key string) history.Operation {
	kind := history.KindGet
	if rand.IntN(4) == 0 {
		kind = history.KindHead
	}
	return c.send(&request{kind: kind, key: key})
}

// raceWrites sends count writes with one precondition at once, through successive endpoints.
func (c *client) raceWrites(count int, kind history.Kind, key, ifMatch string) {
	var group sync.WaitGroup
	firstEndpointIndex := rand.IntN(1 << 30)
	for index := range count {
		r := c.newWrite(kind, key, ifMatch)
		group.Go(func() { c.sendRequest(c.ctx, c.index, firstEndpointIndex+index, r) })
	}
	group.Wait()
}

func (c *client) raceCreates() {
	key := c.group.getArtifactKey(c.group.artifactCount.Add(1) - 1)
	c.raceWrites(1+rand.IntN(racerCount), history.KindPutIfAbsent, key, "")
	c.readKey(key)
}

func (c *client) updateManifest() {
	key := fmt.Sprintf("%smanifest-%d", c.group.getMutableDirectory(), rand.IntN(manifestCount))
	switch current := c.readKey(key); current.Outcome {
	case history.OutcomeNotFound:
		c.send(c.newWrite(history.KindPutIfAbsent, key, ""))
	case history.OutcomeSuccess:
		c.raceWrites(1+rand.IntN(2), history.KindPutIfMatch, key, current.ETag)
	}
}

func (c *client) mutateMixedKey() {
	key := fmt.Sprintf("%smixed-%d", c.group.getMutableDirectory(), rand.IntN(mixedKeyCount))
	if rand.IntN(2) == 0 {
		c.rememberETag(c.readKey(key))
	}
	kinds := []history.Kind{history.KindPut, history.KindPutIfAbsent, history.KindDelete}
	if c.etags[key] != "" {
		kinds = append(kinds, history.KindPutIfMatch, history.KindPutIfMatch)
		if !c.options.SkipConditionalDeletes {
			kinds = append(kinds, history.KindDeleteIfMatch)
		}
	}
	kind, ifMatch := kinds[rand.IntN(len(kinds))], ""
	if kind == history.KindPutIfMatch || kind == history.KindDeleteIfMatch {
		ifMatch = c.etags[key]
	}
	c.rememberETag(c.send(c.newWrite(kind, key, ifMatch)))
}

func (c *client) rememberETag(operation history.Operation) {
	if operation.ETag != "" {
		c.etags[operation.Key] = operation.ETag
	}
}
