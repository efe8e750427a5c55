package archiverestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tenure/internal/archive"
	"tenure/internal/metadata"
	"tenure/internal/metadata/index"
	"tenure/internal/storage/record"
)

const (
	verifyConcurrency = 16
	// verifyBatchBytes and verifyBatchCount limit the spans that one run collects before it reads them.
	verifyBatchBytes = 8 << 20
	verifyBatchCount = 8192
)

// Verification checks restore points. It reads each run and each body once, however many points share them.
type Verification struct {
	// ReportDamage receives the first error about each pack, and about each run or point. Calls do not overlap.
	ReportDamage func(error)
	// PointCount counts the points that are done, and BodyBytes the bytes of the bodies that were read.
	PointCount, BodyBytes atomic.Int64

	source *Source
	mutex  sync.Mutex
	// isRunIntact has the runs of the previous point. No later point refers to any other earlier run.
	isRunIntact map[archive.Span]bool
	// verified has, for each pack, the byte ranges that have passed. They join up as a pack is read.
	verified   map[archive.FileID]record.Set
	isReported map[any]bool
}

// NewVerification returns a Verification of source.
func NewVerification(source *Source, reportDamage func(error)) *Verification {
	return &Verification{ReportDamage: reportDamage, source: source, verified: map[archive.FileID]record.Set{}, isReported: map[any]bool{}}
}

// CheckPoints returns those of ids, which are in ascending order, that can be restored in full, and those that cannot. A point that expires
// meanwhile is in neither. The error is for an archive that cannot be reached, or that a later release has written.
func (v *Verification) CheckPoints(ctx context.Context, ids []archive.PointID) (intact, damaged []archive.PointID, err error) {
	for _, id := range ids {
		switch isIntact, err := v.checkPoint(ctx, id); {
		case err != nil:
			return nil, nil, err
		case isIntact:
			intact = append(intact, id)
		case !v.source.isPruned(id):
			damaged = append(damaged, id)
		}
		v.PointCount.Add(1)
	}
	return intact, damaged, nil
}

func (v *Verification) checkPoint(ctx context.Context, id archive.PointID) (isIntact bool, err error) {
	point, err := v.source.ReadPoint(id)
	if err != nil {
		return false, v.recordError(id, id, err)
	}
	results, isIntact := map[archive.Span]bool{}, true
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(verifyConcurrency)
	for _, shard := range point.Shards {
		group.Go(func() error {
			for _, run := range shard.Runs {
				isRunIntact, isKnown := v.isRunIntact[run.Root]
				if !isKnown {
					check := &runCheck{Verification: v, point: point, isIntact: true}
					if err := check.checkRun(ctx, run); err != nil {
						return err
					}
					isRunIntact = check.isIntact
				}
				v.mutex.Lock()
				results[run.Root], isIntact = isRunIntact, isIntact && isRunIntact
				v.mutex.Unlock()
			}
			return nil
		})
	}
	err = group.Wait()
	v.isRunIntact = results
	return isIntact, err
}

// recordError reports err if it is the first damage of subject, and returns it if it is no damage.
func (v *Verification) recordError(id archive.PointID, subject any, err error) error {
	if !archive.IsDamage(err) && !errors.Is(err, archive.ErrForeignPoint) {
		return err
	}
	if v.source.isPruned(id) {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.isReported[subject] {
		v.isReported[subject] = true
		v.ReportDamage(err)
	}
	return nil
}

// runCheck is the verification of one run.
type runCheck struct {
	*Verification
	point    *archive.Point
	isIntact bool
	// pending holds the spans that are not read yet, by pack.
	pending                    map[archive.FileID][]archive.Span
	pendingBytes, pendingCount int64
}

func (c *runCheck) recordResult(subject any, err error) error {
	c.isIntact = c.isIntact && err == nil
	return c.recordError(c.point.GetID(), subject, err)
}

func (c *runCheck) checkRun(ctx context.Context, run archive.Run) error {
	if _, err := archive.ListRunFiles(c.source.Store, &run); err != nil {
		return c.recordResult(run.Files.File, err)
	}
	iterator := archive.NewIterator(c.source.Store, []archive.Run{run})
	iterator.ShowsTombstones, c.pending = true, map[archive.FileID][]archive.Span{}
	var previousKey []byte
	var entryCount int64
	for isValid := iterator.SeekGE(nil); isValid && ctx.Err() == nil; isValid = iterator.Next() {
		entry := iterator.GetEntry()
		if err := checkEntry(entry, previousKey); err != nil {
			return c.recordResult(run.Root, fmt.Errorf("read the run at offset=%d of %s: %w", run.Root.Offset, run.Root.File.GetName(), err))
		}
		previousKey, entryCount = entry.Key, entryCount+1
		for _, span := range entry.Body {
			if err := c.addSpan(span); err != nil {
				return err
			}
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	err := iterator.Err()
	if err == nil && entryCount != run.EntryCount {
		err = fmt.Errorf("read %s: %w: a run has %d entries, expected %d", run.Root.File.GetName(), archive.ErrDamaged, entryCount, run.EntryCount)
	}
	if err := c.recordResult(run.Root.File, err); err != nil {
		return err
	}
	return c.readPending()
}

// checkEntry decodes entry as a restore would. An entry without a body may be covered or lost, which only the point that shows it can tell.
func checkEntry(entry *archive.Entry, previousKey []byte) error {
	if bytes.Compare(entry.Key, previousKey) <= 0 {
		return fmt.Errorf("%w: the entry %q follows %q", archive.ErrDamaged, entry.Key, previousKey)
	}
	if entry.Kind == archive.KindDelete {
		return nil
	}
	imported, err := decodeEntry(entry)
	if err != nil || imported.Stored == nil || len(entry.Body) == 0 {
		return err
	}
	return checkBodySize(entry, imported.Stored.Object.Size)
}

func decodeEntry(entry *archive.Entry) (metadata.ImportedEntry, error) {
	imported, err := metadata.DecodeImportedEntry(entry.Key, entry.Value, index.Kind(entry.Kind), entry.Date)
	if err != nil {
		err = fmt.Errorf("%w: %w", archive.ErrDamaged, err)
	}
	return imported, err
}

func (c *runCheck) addSpan(span archive.Span) error {
	c.pending[span.File] = append(c.pending[span.File], span)
	if c.pendingBytes, c.pendingCount = c.pendingBytes+span.Length, c.pendingCount+1; c.pendingBytes < verifyBatchBytes && c.pendingCount < verifyBatchCount {
		return nil
	}
	return c.readPending()
}

func (c *runCheck) readPending() error {
	for file, spans := range c.pending {
		c.mutex.Lock()
		verified := c.verified[file]
		spans = slices.DeleteFunc(spans, func(span archive.Span) bool { return len(record.Set{getByteRange(span)}.Subtract(verified)) == 0 })
		c.mutex.Unlock()
		_, err := archive.ReadSpans(c.source.Store, spans)
		if err == nil {
			c.markVerified(file, spans)
		} else if err := c.recordResult(file, err); err != nil {
			return err
		}
	}
	clear(c.pending)
	c.pendingBytes, c.pendingCount = 0, 0
	return nil
}

func (c *runCheck) markVerified(file archive.FileID, spans []archive.Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	verified := c.verified[file]
	for _, span := range spans {
		verified.Add(getByteRange(span))
		c.BodyBytes.Add(span.Length)
	}
	c.verified[file] = verified
}

func getByteRange(span archive.Span) record.Range {
	return record.Range{Start: span.Offset, End: span.GetEnd()}
}
