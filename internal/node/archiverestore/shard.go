package archiverestore

import (
	"bytes"
	"context"
	"errors"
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
	id clustermap.ShardID
}

// entryBatch is consecutive entries of a shard, and the spans of the body of each.
type entryBatch struct {
	entries                []metadata.ImportedEntry
	bodies                 [][]archive.Span
	bodyBytes, objectCount int64
}

// copyShard returns the manifest of the shard's new index. current is a map in which the shard awaits its restore.
// Reading entries, storing bodies and writing the index each wait for another disk, so each has a goroutine.
func (r *ClusterRestore) copyShard(ctx context.Context, current *clustermap.Map, id clustermap.ShardID) (manifest string, err error) {
	builder, err := metadata.NewShardBuilder(r.client.Endpoint.Runtime, retryingBackend{r.client.Backend, ctx}, current, id)
	if err != nil {
		return "", err
	}
	c, read, stored := &shardCopy{ClusterRestore: r, id: id}, make(chan *entryBatch), make(chan *entryBatch)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(read)
		return c.readBatches(ctx, read)
	})
	group.Go(func() error {
		defer close(stored)
		for batch := range read {
			if err := c.storeBodies(ctx, batch); err != nil {
				return err
			}
			if err := sendBatch(ctx, stored, batch); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		for batch := range stored {
			for index := range batch.entries {
				if err := builder.AddEntry(&batch.entries[index]); err != nil {
					return err
				}
			}
			r.ObjectCount.Add(batch.objectCount)
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return "", err
	}
	return builder.Finish()
}

func sendBatch(ctx context.Context, output chan<- *entryBatch, batch *entryBatch) error {
	select {
	case output <- batch:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *shardCopy) readBatches(ctx context.Context, output chan<- *entryBatch) error {
	iterator, batch := archive.NewIterator(c.source.Store, c.Point.Shards[c.id].Runs), &entryBatch{}
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		if err := c.addEntry(batch, iterator.GetEntry()); err != nil {
			return err
		}
		if entryCount := len(batch.entries); entryCount >= shardBatchCount || batch.bodyBytes >= shardBatchBytes {
			if err := sendBatch(ctx, output, batch); err != nil {
				return err
			}
			batch = &entryBatch{entries: make([]metadata.ImportedEntry, 0, entryCount), bodies: make([][]archive.Span, 0, entryCount)}
		}
	}
	if err := iterator.Err(); err != nil {
		return err
	}
	return sendBatch(ctx, output, batch)
}

func (c *shardCopy) addEntry(batch *entryBatch, entry *archive.Entry) error {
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
		case entry.IsLost:
			stored.Object.Pieces = []object.Piece{{Volume: clustermap.LostVolumeID, Length: stored.Object.Size}}
			c.ReportLost(c.Point.Map.FindBucket(stored.Bucket).Name, stored.Key)
		default:
			if err := checkBodySize(entry, stored.Object.Size); err != nil {
				return err
			}
			body, batch.bodyBytes, batch.objectCount = entry.Body, batch.bodyBytes+stored.Object.Size, batch.objectCount+1
		}
	}
	batch.entries, batch.bodies = append(batch.entries, imported), append(batch.bodies, body)
	return nil
}

// storeBodies sets the pieces of the batch's entries.
func (c *shardCopy) storeBodies(ctx context.Context, batch *entryBatch) error {
	if c.isRestored(c.id) {
		return errRestoredElsewhere
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(streamConcurrency)
	for index, body := range batch.bodies {
		if entry := &batch.entries[index]; len(body) > 0 && entry.Stored.Object.Size > smallBodyBytes {
			batch.bodies[index] = nil
			group.Go(func() error { return c.storeLargeBody(ctx, entry, body) })
		}
	}
	group.Go(func() error { return c.storeSmallBodies(ctx, batch) })
	return group.Wait()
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

// storeSmallBodies stores those of batch.bodies. A repetition stores only the ones that have failed.
func (c *shardCopy) storeSmallBodies(ctx context.Context, batch *entryBatch) error {
	contents, err := readBodies(c.source.Store, batch.bodies)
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
				c.client.Data.StartWrite(write, int64(len(content)), c.selectClass(&batch.entries[index]), sched.Forever, write)
			}
		}
		pending.Wait()
		var storedBytes int64
		for index := range writes {
			if write := &writes[index]; write.err != nil {
				return write.err
			} else if write.piece[0].Length > 0 {
				batch.entries[index].Stored.Object.Pieces, storedBytes = write.piece[:], storedBytes+write.piece[0].Length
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
	return retryWhile(b.ctx, func(error) bool { return true }, func() error { return b.Backend.Put(partition, key, value) })
}
