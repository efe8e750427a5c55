package archiverestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"tenure/internal/archive"
	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	// A shard's batch ends at shardBatchCount entries, or at shardBatchBytes of bodies.
	shardBatchCount = 4096
	shardBatchBytes = 4 << 20
	// streamConcurrency limits the large bodies that one shard copies at a time.
	streamConcurrency = 4
)

var errRestoredElsewhere = errors.New("another command has restored the shard")

// shardCopy stores the bodies of one shard anew, and builds its index with their pieces.
type shardCopy struct {
	*ClusterRestore
	id      clustermap.ShardID
	builder *metadata.ShardBuilder
	// batch holds the entries that await their pieces, and bodies has the spans of each.
	batch                        []metadata.ImportedEntry
	bodies                       [][]archive.Span
	batchBytes, batchObjectCount int64
}

// copyShard returns the manifest of the shard's new index. current is a map in which the shard awaits its restore.
func (r *ClusterRestore) copyShard(ctx context.Context, current *clustermap.Map, id clustermap.ShardID) (manifest string, err error) {
	c := &shardCopy{ClusterRestore: r, id: id}
	if c.builder, err = metadata.NewShardBuilder(r.client.Endpoint.Runtime, retryingBackend{r.client.Backend, ctx}, current, id); err != nil {
		return "", err
	}
	iterator := archive.NewIterator(r.source.Store, r.Point.Shards[id].Runs)
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		if err := c.addEntry(iterator.GetEntry()); err != nil {
			return "", err
		}
		if len(c.batch) >= shardBatchCount || c.batchBytes >= shardBatchBytes {
			if err := c.storeBatch(ctx); err != nil {
				return "", err
			}
		}
	}
	if err := iterator.Err(); err != nil {
		return "", err
	}
	if err := c.storeBatch(ctx); err != nil {
		return "", err
	}
	return c.builder.Finish()
}

func (c *shardCopy) addEntry(entry *archive.Entry) error {
	if !c.Point.IncludesBucket(entry.Bucket) {
		return nil
	}
	imported, err := decodeEntry(entry)
	if err != nil {
		return err
	}
	var body []archive.Span
	if stored := imported.Stored; stored != nil {
		switch stored.Object.Pieces = nil; {
		case imported.IsCovered(&c.Point.Map):
		case c.Point.Map.IsBucketDeleted(entry.Bucket): // An upload or a part.
			return nil
		case entry.IsLost:
			c.markLost(&imported, errLostBeforeBackup)
		default:
			if err := checkBodySize(entry, stored.Object.Size); err != nil {
				return err
			}
			body, c.batchBytes = entry.Body, c.batchBytes+stored.Object.Size
			c.batchObjectCount++
		}
	}
	c.batch, c.bodies = append(c.batch, imported), append(c.bodies, body)
	return nil
}

func (c *shardCopy) markLost(entry *metadata.ImportedEntry, cause error) {
	stored := entry.Stored
	stored.Object.Pieces = []object.Piece{{Volume: clustermap.LostVolumeID, Length: stored.Object.Size}}
	c.ReportLost(c.Point.Map.FindBucket(stored.Bucket).Name, stored.Key, cause)
}

// handleBodyError returns the error with which err, the result of copying the body of entry, ends the restore, or nil.
func (c *shardCopy) handleBodyError(entry *metadata.ImportedEntry, err error) error {
	switch {
	case !archive.IsDamage(err) || c.source.isPruned(c.Point.GetID()):
		return err
	case !c.AcceptsDamage:
		return fmt.Errorf("%w: key %q: %w", ErrDamagedBody, entry.Stored.Key, err)
	}
	c.markLost(entry, err)
	return nil
}

func (c *shardCopy) storeBatch(ctx context.Context) error {
	if c.isRestored(c.id) {
		return errRestoredElsewhere
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(streamConcurrency)
	for index, body := range c.bodies {
		if stored := c.batch[index].Stored; len(body) > 0 && stored.Object.Size > smallBodyBytes {
			c.bodies[index] = nil
			group.Go(func() error { return c.handleBodyError(&c.batch[index], c.storeLargeBody(ctx, &c.batch[index], body)) })
		}
	}
	group.Go(func() error { return c.storeSmallBodies(ctx) })
	if err := group.Wait(); err != nil {
		return err
	}
	for index := range c.batch {
		if err := c.builder.AddEntry(&c.batch[index]); err != nil {
			return err
		}
	}
	c.ObjectCount.Add(c.batchObjectCount)
	c.batch, c.bodies, c.batchBytes, c.batchObjectCount = c.batch[:0], c.bodies[:0], 0, 0
	return nil
}

func (c *shardCopy) selectClass(entry *metadata.ImportedEntry) clustermap.VolumeClass {
	return c.client.Watcher.GetMap().GetVolumeClass(entry.Stored.Bucket, entry.Stored.Key)
}

func (c *shardCopy) storeLargeBody(ctx context.Context, entry *metadata.ImportedEntry, body []archive.Span) error {
	version := &entry.Stored.Object
	return retryWhile(ctx, isTemporary, func() error {
		reader, err := openRange(ctx, c.source.Store, body, 0, version.Size)
		if err != nil {
			return err
		}
		if version.Pieces, err = c.client.Data.Write(reader, version.Size, c.selectClass(entry)); err == nil {
			c.BodyBytes.Add(version.Size)
		}
		return err
	})
}

// readSmallBodies returns the bytes of each of c.bodies, or nil for one that it has marked as lost.
func (c *shardCopy) readSmallBodies() ([][]byte, error) {
	contents, err := readBodies(c.source.Store, c.bodies)
	if !archive.IsDamage(err) {
		return contents, err
	}
	contents = make([][]byte, len(c.bodies))
	for index := range c.bodies {
		if alone, err := readBodies(c.source.Store, c.bodies[index:index+1]); err == nil {
			contents[index] = alone[0]
		} else if err := c.handleBodyError(&c.batch[index], err); err != nil {
			return nil, err
		}
	}
	return contents, nil
}

// storeSmallBodies stores those of c.bodies. A repetition stores only the ones that have failed.
func (c *shardCopy) storeSmallBodies(ctx context.Context) error {
	contents, err := c.readSmallBodies()
	if err != nil {
		return err
	}
	writes := make([]smallWrite, len(contents))
	return retryWhile(ctx, isTemporary, func() error {
		var pending sync.WaitGroup
		for index, content := range contents {
			if write := &writes[index]; len(content) > 0 && write.piece[0].Length == 0 {
				pending.Add(1)
				*write = smallWrite{content: content, pending: &pending}
				write.Reset(content)
				c.client.Data.StartWrite(write, int64(len(content)), c.selectClass(&c.batch[index]), sched.Forever, write)
			}
		}
		pending.Wait()
		var storedBytes int64
		for index := range writes {
			if write := &writes[index]; write.err != nil {
				return write.err
			} else if write.piece[0].Length > 0 {
				c.batch[index].Stored.Object.Pieces, storedBytes = write.piece[:], storedBytes+write.piece[0].Length
			}
		}
		c.BodyBytes.Add(storedBytes)
		return nil
	})
}

// smallWrite is a body that the extent client takes without a copy, and the receiver of its piece.
type smallWrite struct {
	bytes.Reader
	content []byte
	pending *sync.WaitGroup
	piece   [1]object.Piece
	err     error
}

func (w *smallWrite) ReadBuffered() ([]byte, error) { return w.content, nil }

func (*smallWrite) VerifyBuffered() error { return nil }

func (w *smallWrite) HandleResult(piece object.Piece, err error) {
	if w.err = err; err == nil {
		w.piece[0] = piece
	}
	w.pending.Done()
}

// retryingBackend repeats a failed put, whose key has only that value (R1). The index would otherwise discard a run that has taken hours.
type retryingBackend struct {
	backend.Backend
	ctx context.Context
}

func (b retryingBackend) Put(partition backend.Partition, key string, value []byte) error {
	return retryWhile(b.ctx, isAnyError, func() error { return b.Backend.Put(partition, key, value) })
}
