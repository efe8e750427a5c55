package admin

import (
	"slices"
	"sync"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	scanPageSize     = 1000
	shardConcurrency = 4
	// MaxListedProblems limits the pieces with one good copy in CheckReport.Problems. Those with none are all listed.
	MaxListedProblems = 1000
)

// CheckReport is the result of CheckPointers, or its progress.
type CheckReport struct {
	ShardCount        int   `json:"shard_count"`
	CheckedShardCount int   `json:"checked_shard_count"`
	ObjectCount       int64 `json:"object_count"`
	PartCount         int64 `json:"part_count"`
	PieceCount        int64 `json:"piece_count"`
	CheckedBytes      int64 `json:"checked_bytes"`
	// DegradedCount counts the pieces of whose copies only some are good.
	DegradedCount int64 `json:"degraded_count"`
	// UnreachableCount counts the pieces without a good copy, of which a server that did not answer may hold one.
	UnreachableCount int64 `json:"unreachable_count"`
	// LostCount counts the pieces whose copies are all damaged or lost.
	LostCount int64          `json:"lost_count"`
	Problems  []PieceProblem `json:"problems"`
}

// CountProblems returns the number of pieces with a copy that is not good.
func (r *CheckReport) CountProblems() int64 {
	return r.DegradedCount + r.UnreachableCount + r.LostCount
}

// selectCount returns the count of r that piece, which lacks a good copy, belongs to.
func (r *CheckReport) selectCount(piece *Piece) *int64 {
	switch {
	case piece.countCopies(CopyGood) > 0:
		return &r.DegradedCount
	case piece.countCopies(CopyUnreachable) > 0:
		return &r.UnreachableCount
	}
	return &r.LostCount
}

// PieceProblem is a live piece with a copy that is not good.
type PieceProblem struct {
	Bucket     string `json:"bucket"`
	Key        string `json:"key"`
	UploadID   string `json:"upload_id,omitempty"`
	PartNumber int32  `json:"part_number,omitempty"`
	Piece      Piece  `json:"piece"`

	entry   *metadatarpc.Entry
	pointer object.Piece
}

type pointerCheck struct {
	*Client
	concurrency    int
	reportProgress func(CheckReport)
	mutex          sync.Mutex
	report         CheckReport
}

// pageItem is one piece of an entry in a page.
type pageItem struct {
	entry    *metadatarpc.Entry
	pointer  object.Piece
	verified Piece
}

// CheckPointers reads every copy of every piece of every object and part, with
// about concurrency pieces in progress. It is safe under load, and covers each
// version that exists throughout the call. reportProgress is called after each page.
func (c *Client) CheckPointers(concurrency int, reportProgress func(CheckReport)) (CheckReport, error) {
	current, err := c.ReadMap()
	if err != nil {
		return CheckReport{}, err
	}
	var failed atomic.Bool
	workerCount := min(shardConcurrency, concurrency)
	check := &pointerCheck{Client: c, concurrency: concurrency / workerCount, reportProgress: reportProgress}
	check.report = CheckReport{ShardCount: len(current.Shards), Problems: []PieceProblem{}}
	err = sched.RunParallel(c.Endpoint.Runtime, len(current.Shards), workerCount, func(shard int) error {
		if failed.Load() {
			return nil
		}
		err := check.checkShard(clustermap.ShardID(shard))
		failed.CompareAndSwap(false, err != nil)
		return err
	})
	return check.report, err
}

func (c *pointerCheck) checkShard(shard clustermap.ShardID) error {
	for cursor := []byte(nil); ; {
		page, items, err := c.readPage(shard, cursor)
		if err != nil {
			return err
		}
		err = sched.RunParallel(c.Endpoint.Runtime, len(items), c.concurrency, func(index int) (err error) {
			items[index].verified, err = c.verifyPiece(items[index].pointer, items[index].entry.Bucket)
			return err
		})
		if err != nil {
			return err
		}
		failed := slices.DeleteFunc(items, func(item pageItem) bool { return item.verified.hasOnlyCopies(CopyGood) })
		if failed, err = c.selectLive(shard, cursor, page, failed); err != nil {
			return err
		}
		c.recordPage(page, failed)
		if cursor = page.Cursor; !page.Truncated {
			return nil
		}
	}
}

func (c *pointerCheck) readPage(shard clustermap.ShardID, cursor []byte) (*metadatarpc.Page, []pageItem, error) {
	reply, err := c.callOwner(shard, &metadatarpc.Request{Shards: []clustermap.ShardID{shard}, Scan: &metadatarpc.Scan{Cursor: cursor, Limit: scanPageSize}})
	if err != nil {
		return nil, nil, err
	}
	var items []pageItem
	for index := range reply.Page.Entries {
		entry := &reply.Page.Entries[index]
		for _, pointer := range entry.Object.Pieces {
			items = append(items, pageItem{entry: entry, pointer: pointer})
		}
	}
	return reply.Page, items, nil
}

// selectLive reads the key range of checked again, and returns the failed items
// that are still referenced. The others were deleted or relocated meanwhile.
func (c *pointerCheck) selectLive(shard clustermap.ShardID, cursor []byte, checked *metadatarpc.Page, failed []pageItem) ([]pageItem, error) {
	live := map[object.Piece]bool{}
	for more := len(failed) > 0; more; {
		page, items, err := c.readPage(shard, cursor)
		if err != nil {
			return nil, err
		}
		for _, item := range items {
			live[item.pointer] = true
		}
		cursor, more = page.Cursor, page.Truncated && string(page.Cursor) < string(checked.Cursor)
	}
	return slices.DeleteFunc(failed, func(item pageItem) bool { return !live[item.pointer] }), nil
}

func (c *pointerCheck) recordPage(page *metadatarpc.Page, failed []pageItem) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report := &c.report
	for _, entry := range page.Entries {
		if entry.PartNumber != 0 {
			report.PartCount++
		} else if entry.UploadID == "" {
			report.ObjectCount++
		}
		report.PieceCount += int64(len(entry.Object.Pieces))
		report.CheckedBytes += entry.Object.Size
	}
	for _, item := range failed {
		*report.selectCount(&item.verified)++
		if len(report.Problems) < MaxListedProblems || item.verified.countCopies(CopyGood) == 0 {
			report.Problems = append(report.Problems, PieceProblem{
				Bucket: getBucketName(c.Watcher.GetMap(), item.entry.Bucket), Key: item.entry.Key,
				UploadID: item.entry.UploadID, PartNumber: item.entry.PartNumber, Piece: item.verified, entry: item.entry, pointer: item.pointer,
			})
		}
	}
	if !page.Truncated {
		report.CheckedShardCount++
	}
	c.reportProgress(*report)
}

func getBucketName(current *clustermap.Map, id clustermap.BucketID) string {
	if bucket := current.FindBucket(id); bucket != nil {
		return bucket.Name
	}
	return ""
}
