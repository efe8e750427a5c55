package verify

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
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
	mutableDirectory      = "mutable/"
	// longKeyPeriod is the number of groups for each one with keys of the maximum size.
	longKeyPeriod = 4
	// longPrefixSegment has characters that URLs and XML escape. Some stores limit a segment to 255 bytes.
	longPrefixSegment = "a long segment with é, +, %41, & and <brackets>/"
	longPrefixSize    = 900
)

// keyGroup names the keys that groupSize clients share.
type keyGroup struct {
	prefix        string
	hasLongKeys   bool
	artifactCount atomic.Int64
}

func newKeyGroup(runPrefix string, index int, options *Options) *keyGroup {
	group := &keyGroup{prefix: fmt.Sprintf("%s%d/", runPrefix, index), hasLongKeys: index%longKeyPeriod == 0 && options.isEnabled(FeatureLimits)}
	if group.hasLongKeys {
		group.prefix += strings.Repeat(longPrefixSegment, longPrefixSize/len(longPrefixSegment))
	}
	return group
}

func (g *keyGroup) formatKey(name string) string {
	key := g.prefix + name
	if g.hasLongKeys {
		key += strings.Repeat("_", maximumKeySize-len(key))
	}
	return key
}

func getArtifactDirectory(index int64) string {
	return fmt.Sprintf("artifacts-%d/", index/artifactsPerDirectory)
}

func (g *keyGroup) getArtifactKey(index int64) string {
	return g.formatKey(fmt.Sprintf("%s%d", getArtifactDirectory(index), index))
}

func (g *keyGroup) getMixedKey(index int) string {
	return g.formatKey(fmt.Sprintf("%smixed-%d", mutableDirectory, index))
}

// client runs one step at a time.
type client struct {
	*Verifier
	group *keyGroup
	index int
	// ctx is never cancelled: a request that has started is retried to its outcome.
	ctx context.Context
	// etags holds the last ETag that the client saw for each mutable key. It is often stale.
	etags map[string]string
	// lastElement is the last element that the client saw in its group's document.
	lastElement string
	// chainKeyNumber selects the key of sendChain. It grows whenever a write of that key may still be in flight.
	chainKeyNumber int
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
		if rand.IntN(5) == 0 {
			c.mutateDocument()
		}
		if rand.IntN(25) == 0 {
			c.sendChain()
		}
		switch choice := rand.IntN(100); {
		case choice < 15:
			c.raceCreates()
		case choice < 40:
			c.updateManifest()
		case choice < 66:
			c.mutateMixedKey()
		case choice < 70:
			c.deleteMixedKeys()
		case choice < 80:
			c.readKey(c.group.getArtifactKey(rand.Int64N(c.group.artifactCount.Load() + 1)))
		case choice < 84:
			c.send(newRead(history.KindList, c.group.prefix+getArtifactDirectory(c.group.artifactCount.Load())))
		case choice < 88:
			c.send(newRead(history.KindList, c.group.prefix+mutableDirectory))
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

// sendWrites sends writes at once, through successive endpoints, and keeps them for a later replay.
func (c *client) sendWrites(writes ...*request) []history.Operation {
	var group sync.WaitGroup
	results, firstEndpointIndex := make([]history.Operation, len(writes)), rand.IntN(1<<30)
	for index, r := range writes {
		if r.id != "" {
			c.replays[int(math.Pow(rand.Float64(), 4)*replayCount)] = r
		}
		group.Go(func() {
			results[index] = c.sendRequest(c.ctx, c.index, firstEndpointIndex+index, r)
			if outcome := results[index].Outcome; r.uploadID != "" && outcome != history.OutcomeSuccess && outcome != history.OutcomeUnknown {
				c.abortUpload(r)
			}
		})
	}
	group.Wait()
	return results
}

func (c *client) readKey(key string) history.Operation {
	kind := history.KindGet
	if rand.IntN(4) == 0 {
		kind = history.KindHead
	}
	return c.send(newRead(kind, key))
}

func (c *client) preparePuts(count int, t target) (puts []*request) {
	for range count {
		puts = append(puts, c.preparePut(t))
	}
	return puts
}

func (c *client) raceCreates() {
	key := c.group.getArtifactKey(c.group.artifactCount.Add(1) - 1)
	c.sendWrites(c.preparePuts(1+rand.IntN(racerCount), target{kind: history.KindPutIfAbsent, key: key})...)
	c.readKey(key)
}

// updateManifest sometimes races its replace with a self-copy, which must not bring back the replaced version.
func (c *client) updateManifest() {
	key := c.group.formatKey(fmt.Sprintf("%smanifest-%d", mutableDirectory, rand.IntN(manifestCount)))
	switch current := c.readKey(key); current.Outcome {
	case history.OutcomeNotFound:
		c.sendWrites(c.preparePut(target{kind: history.KindPutIfAbsent, key: key}))
	case history.OutcomeSuccess:
		writes := c.preparePuts(1+rand.IntN(2), target{history.KindPutIfMatch, key, current.ETag})
		if rand.IntN(4) == 0 && c.options.isEnabled(FeatureSelfCopy) {
			writes = append(writes, c.newSelfCopy(key))
		}
		c.sendWrites(writes...)
	}
}

func (c *client) mutateMixedKey() {
	key := c.group.getMixedKey(rand.IntN(mixedKeyCount))
	if rand.IntN(2) == 0 {
		c.rememberETag(c.readKey(key))
	}
	var r *request
	switch choice := rand.IntN(13); {
	case choice < 4:
		r = c.newWrite(history.APIDeleteObject, c.drawDeletion(key))
	case choice < 5 && c.options.isEnabled(FeatureSelfCopy):
		r = c.newSelfCopy(key)
	case choice < 9 && c.etags[key] != "":
		r = c.preparePut(target{history.KindPutIfMatch, key, c.etags[key]})
	case choice < 11:
		r = c.preparePut(target{kind: history.KindPutIfAbsent, key: key})
	default:
		r = c.preparePut(target{kind: history.KindPut, key: key})
	}
	c.rememberETag(c.sendWrites(r)[0])
}

func (c *client) drawDeletion(key string) target {
	if c.etags[key] != "" && !c.options.SkipConditionalDeletes && rand.IntN(2) == 0 {
		return target{history.KindDeleteIfMatch, key, c.etags[key]}
	}
	return target{kind: history.KindDelete, key: key}
}

func (c *client) deleteMixedKeys() {
	if !c.options.isEnabled(FeatureBatchDelete) {
		return
	}
	var targets []target
	for _, index := range rand.Perm(mixedKeyCount) {
		targets = append(targets, c.drawDeletion(c.group.getMixedKey(index)))
	}
	c.sendWrites(c.newWrite(history.APIDeleteObjects, targets...))
}

func (c *client) rememberETag(operation history.Operation) {
	if operation.ETag != "" {
		c.etags[operation.Key] = operation.ETag
	}
}
