package archiver

import (
	"bytes"
	"cmp"
	"slices"

	"tenure/internal/archive"
	"tenure/internal/metadata"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/usage"
)

// shardWriter writes one run of a shard, from its changes and from the archived runs that the new one replaces.
type shardWriter struct {
	*shipment
	shard   *metadata.CutShard
	changes *index.EntryCursor
	// previous reads the archived entries whose bodies a change may reuse. They are part of the new run if keepsPrevious is set.
	previous      *archive.Iterator
	keepsPrevious bool
	// isOldest is set if no run will be older than the new one, which then needs no tombstone.
	isOldest                     bool
	sparsePacks                  map[archive.FileID]bool
	output                       *bodyCopier
	footprint, previousFootprint usage.Footprint
}

// writeShard brings base up to date with shard. Without changes, it scans the shard, and takes only bodies from base.
// After an unreadable body, it may return the shard with the earlier bodies beside the error.
func (s *shipment) writeShard(shard *metadata.CutShard, base archive.Shard, changes *index.EntryCursor, pacer *shardPacer) (*shippedShard, error) {
	mergedCount := countMergedRuns(shard.ID, &base, s.request.ClusterTime, s.round.keep)
	if needsRepair, err := s.needsMissingPack(base.Runs); err != nil {
		return nil, err
	} else if needsRepair {
		mergedCount = len(base.Runs)
	}
	w := &shardWriter{shipment: s, shard: shard, changes: changes, keepsPrevious: changes != nil && mergedCount > 0}
	if changes == nil {
		s.scanCount.Add(1)
		w.changes, mergedCount = shard.Snapshot.NewEntryCursor(), len(base.Runs)
	}
	// The newest run has the entries that were in a memtable at the last cut, and that the journal repeats.
	w.previous = archive.NewIterator(s.round.target, base.Runs[:min(max(mergedCount, 1), len(base.Runs))])
	w.previous.ShowsTombstones = true
	packUses, err := readPackUses(s.round.target, base.Runs[:mergedCount])
	if err != nil {
		return nil, err
	}
	position := shard.Snapshot.GetFlushPosition()
	state := archive.Shard{MapVersion: s.request.MapVersion, Epoch: position.Epoch, FlushSequence: position.Sequence, MergedAt: base.MergedAt}
	if w.isOldest = mergedCount == len(base.Runs); w.isOldest {
		var isComplete bool
		if w.sparsePacks, isComplete = s.selectSparsePacks(packUses); isComplete {
			state.MergedAt = s.request.ClusterTime
		}
	}
	w.output = &bodyCopier{shipment: s, pacer: pacer, run: archive.NewRunWriter(s.blocks, s.options.BlockBytes, packUses)}
	w.output.run.CountsSpans = s.usesClaims()
	if err := w.mergeEntries(); err != nil {
		return nil, err
	}
	written, err := w.output.finishRun()
	if err != nil {
		return nil, err
	}
	state.Runs = slices.Concat(written, base.Runs[mergedCount:])
	if err = w.output.unreadableErr; err != nil {
		state.MapVersion = 0 // R50: the next round scans the shard, and copies the bodies that these runs lack.
	}
	return &shippedShard{ID: shard.ID, State: state, LacksBodies: w.output.lacksBodies || err != nil}, err
}

func (w *shardWriter) mergeEntries() error {
	if w.keepsPrevious {
		w.previous.SeekGE(nil)
	}
	change, err := w.skipOmitted(w.changes.SeekGE(nil))
	for ; change != nil; change, err = w.skipOmitted(w.changes.Next()) {
		replaced, err := w.advancePrevious(change.Key)
		if err != nil {
			return err
		}
		entry := archive.Entry{Key: bytes.Clone(change.Key), Kind: archive.Kind(change.Kind), Value: change.Value, Date: cmp.Or(change.Date, w.request.ClusterTime)}
		if err := w.addEntry(entry, replaced); err != nil {
			return err
		}
	}
	if err == nil && w.keepsPrevious {
		_, err = w.advancePrevious(nil)
	}
	return err
}

// skipOmitted returns the first entry from change on that is not known by its key to stay out of the archive. It reads no block of an omitted bucket.
func (w *shardWriter) skipOmitted(change *index.StoredEntry, err error) (*index.StoredEntry, error) {
	for change != nil {
		scope := metadata.GetEntryScope(change.Key)
		if !scope.IsDerived && w.includesBucket(scope.Bucket) {
			break
		}
		change, err = w.changes.SeekGE(index.GetPrefixEnd(change.Key[:scope.RangeLength]))
	}
	return change, err
}

// advancePrevious passes the archived entries below key, or all if that is nil, and returns the one with key, if any.
func (w *shardWriter) advancePrevious(key []byte) (replaced *archive.Entry, err error) {
	if !w.keepsPrevious {
		if w.previous.SeekGE(key) && bytes.Equal(w.previous.GetEntry().Key, key) {
			replaced = w.previous.GetEntry()
		}
		return replaced, w.previous.Err()
	}
	for entry := w.previous.GetEntry(); entry != nil && (key == nil || bytes.Compare(entry.Key, key) <= 0); entry = w.previous.GetEntry() {
		if w.previous.Next(); bytes.Equal(entry.Key, key) {
			replaced = entry
		} else if err := w.addEntry(archive.Entry{Key: entry.Key, Kind: entry.Kind, Value: entry.Value, Date: entry.Date}, entry); err != nil {
			return nil, err
		}
	}
	return replaced, w.previous.Err()
}

// addEntry adds entry, which has no body yet, unless no restore needs it. archived is the archive's entry with its key, or nil.
func (w *shardWriter) addEntry(entry archive.Entry, archived *archive.Entry) (err error) {
	hasFootprint := entry.Kind == archive.KindSet && metadata.GetEntryScope(entry.Key).IsCounted
	isOutcome := entry.Kind == archive.KindSetExpiring
	if hasFootprint {
		if isOutcome, err = metadata.ReadEntryFootprint(&w.footprint, w.shard.Map, entry.Key, entry.Value); err != nil {
			return err
		}
		entry.Bucket = w.footprint.Bucket
	}
	// A part of an omitted bucket replaces none, since a bucket that is included again is scanned.
	if !w.includesBucket(entry.Bucket) {
		return nil
	}
	if isOutcome && entry.Date < w.shard.ExpireBefore || !isOutcome && w.shard.Map.IsBucketDeleted(entry.Bucket) {
		entry = archive.Entry{Key: entry.Key, Kind: archive.KindDelete}
	}
	switch {
	case entry.Kind == archive.KindDelete && w.isOldest:
		return nil
	case !hasFootprint || isOutcome || len(w.footprint.Pieces) == 0:
		return w.output.addEntry(entry, nil)
	}
	return w.addBodyEntry(entry, archived)
}

// addBodyEntry adds the entry that w.footprint describes. It ships the body unless archived has it, in a pack that stays.
func (w *shardWriter) addBodyEntry(entry archive.Entry, archived *archive.Entry) error {
	if archived != nil && (len(archived.Body) > 0 || archived.IsLost) {
		if _, err := metadata.ReadEntryFootprint(&w.previousFootprint, w.shard.Map, archived.Key, archived.Value); err != nil {
			return err
		}
		// No address is ever written twice, so the same pieces have the same bytes.
		isMissing := slices.ContainsFunc(archived.Body, func(span archive.Span) bool { return w.missingFiles[span.File] })
		if !isMissing && slices.Equal(w.previousFootprint.Pieces, w.footprint.Pieces) {
			entry.Body, entry.IsLost = archived.Body, archived.IsLost
		}
	}
	if len(entry.Body) > 0 && !slices.ContainsFunc(entry.Body, func(span archive.Span) bool { return w.sparsePacks[span.File] }) {
		return w.output.addEntry(entry, nil)
	}
	return w.output.addEntry(entry, w.footprint.Pieces)
}
