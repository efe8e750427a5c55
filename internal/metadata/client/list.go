package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

const (
	// DefaultSkipLimit is the number of deleted or expired keys that all shards together pass in a listing's first round.
	DefaultSkipLimit = 32 << 10
	// minShardSkipLimit keeps the shards' progress even, since the slowest one bounds a round.
	minShardSkipLimit = 64
	// maxSkipGrowth is the base-2 logarithm of the factor by which later rounds raise the limit.
	maxSkipGrowth = 4
)

// Lister reads a bucket's entries in rounds. A round is one call to each owner, and does bounded work.
type Lister struct {
	router *Router
	// template.List has the position of the next round.
	template   metadatarpc.Request
	skipLimit  int
	roundCount int
	skipGrowth int
}

// Round is the merged answer of all owners.
type Round struct {
	Entries []object.ListEntry
	// IsLast is set if no entry follows Entries.
	IsLast bool
	// IsPaused is set if deleted or expired keys ended the round.
	IsPaused bool
}

// NewLister returns a Lister for the bucket, position and filters of template, which it modifies.
func (r *Router) NewLister(template metadatarpc.Request, skipLimit int) *Lister {
	return &Lister{router: r, template: template, skipLimit: skipLimit}
}

// GetSkippedKey returns the absent key after which the next round starts, or "" if it starts after the last entry.
func (l *Lister) GetSkippedKey() string {
	if l.template.List.IsAfterSkipped {
		return l.template.List.After
	}
	return ""
}

// ReadRound asks for limit entries, and may return fewer or more. It returns nil if an owner does not accept the bucket.
func (l *Lister) ReadRound(limit int, deadline time.Duration) (*Round, error) {
	shardCount := len(l.router.watcher.GetMap().Shards)
	replies, err := l.router.Broadcast(func(shards []clustermap.ShardID) *metadatarpc.Request {
		request, list := l.template, *l.template.List
		request.Shards, request.List, list.Limit, list.KeyLimit = shards, &list, limit, limit
		list.SkipLimit = max(l.skipLimit/shardCount, min(l.skipLimit, minShardSkipLimit)) << l.skipGrowth
		if l.roundCount == 0 {
			// Keys are hashed, so an owner rarely holds much more than its share of a page.
			list.KeyLimit = min(limit, limit*len(shards)*5/(shardCount*4)+32)
		}
		return &request
	}, deadline)
	if err != nil {
		return nil, err
	}
	for _, reply := range replies {
		if !reply.Status.IsFinal() {
			return nil, nil
		} else if err := reply.Status.GetError(); err != nil {
			return nil, err
		}
	}
	l.roundCount++
	return l.mergePages(replies), nil
}

// mergePages returns the entries up to the lowest point at which an owner's page ended, and continues there.
func (l *Lister) mergePages(replies []*metadatarpc.Reply) *Round {
	var bound *object.ListEntry
	round := &Round{}
	for _, reply := range replies {
		page := reply.Page
		if round.Entries = append(round.Entries, page.ListEntries...); !page.Truncated {
			continue
		}
		end := page.Skipped
		if end == nil {
			end = &page.ListEntries[len(page.ListEntries)-1]
		}
		if bound == nil || compareEntries(*end, *bound) < 0 {
			bound, round.IsPaused = end, page.Skipped != nil
		}
	}
	if round.IsLast = bound == nil; !round.IsLast {
		round.Entries = slices.DeleteFunc(round.Entries, func(entry object.ListEntry) bool { return compareEntries(entry, *bound) > 0 })
	}
	slices.SortFunc(round.Entries, compareEntries)
	if round.Entries = slices.Compact(round.Entries); !round.IsLast {
		l.continueAfter(bound, round)
	}
	return round
}

func (l *Lister) continueAfter(bound *object.ListEntry, round *Round) {
	list := l.template.List
	list.After, list.AfterUploadID, list.IsAfterSkipped = bound.Key, bound.UploadID, round.IsPaused
	if count := len(round.Entries); count > 0 {
		// A skipped key may lie in a common prefix that another owner has returned.
		if last := round.Entries[count-1]; last.IsPrefix && strings.HasPrefix(bound.Key, last.Key) {
			list.After, list.AfterUploadID, list.IsAfterSkipped = last.Key, "", false
		}
	} else {
		l.skipGrowth = min(l.skipGrowth+1, maxSkipGrowth)
	}
}

func compareEntries(a, b object.ListEntry) int {
	return cmp.Or(strings.Compare(a.Key, b.Key), strings.Compare(a.UploadID, b.UploadID))
}

// WaitForOwners succeeds once the owner of every shard has answered under R5 with a
// map of at least minimumVersion, so every later decision uses such a map. It reads no entry.
func WaitForOwners(endpoint rpc.Endpoint, watcher clustermap.Watcher, minimumVersion clustermap.Version, timeout time.Duration) error {
	_, err := probeBucket(endpoint, watcher, clustermap.NoBucket, 0, minimumVersion, timeout)
	return err
}

// CheckBucket is WaitForOwners, and also reports whether bucket has no objects.
func CheckBucket(endpoint rpc.Endpoint, watcher clustermap.Watcher, bucket clustermap.BucketID, minimumVersion clustermap.Version, timeout time.Duration) (empty bool, err error) {
	return probeBucket(endpoint, watcher, bucket, 1, minimumVersion, timeout)
}

func probeBucket(endpoint rpc.Endpoint, watcher clustermap.Watcher, bucket clustermap.BucketID, limit int, minimumVersion clustermap.Version, timeout time.Duration) (empty bool, err error) {
	deadline := endpoint.Runtime.Now() + timeout
	if current := watcher.WaitForVersion(minimumVersion, timeout); current == nil || current.Version < minimumVersion {
		return false, fmt.Errorf("%w: map version %d is not known yet", object.ErrUnavailable, minimumVersion)
	}
	lister := NewRouter(endpoint, watcher).NewLister(metadatarpc.Request{Bucket: bucket, List: &metadatarpc.List{Administrative: true}}, DefaultSkipLimit)
	for {
		round, err := lister.ReadRound(limit, deadline)
		switch {
		case round == nil:
			return false, cmp.Or[error](err, object.ErrUnavailable)
		case len(round.Entries) > 0 || round.IsLast:
			return len(round.Entries) == 0, nil
		case endpoint.Runtime.Now() >= deadline:
			return false, fmt.Errorf("%w: the owners have not passed all deleted keys within %s, and are merging them away", object.ErrUnavailable, timeout)
		}
	}
}
