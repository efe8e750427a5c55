package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
)

// This file opens an index that precedes an accepted loss, and may therefore lack any value (R32).

// The first flush of an empty Index writes the names with these sequence numbers.
const (
	firstRunSequence      = 1
	firstManifestSequence = 2
)

// Salvage describes what OpenIncomplete has found.
type Salvage struct {
	// Manifest is the one that was opened, or "".
	Manifest string
	// IsNewer means that Manifest follows the requested one, so the decisions of that one's log would overwrite later ones.
	IsNewer bool
	// RewrittenRunCount runs lacked values, and were replaced by their remaining entries.
	RewrittenRunCount int
}

// CompareManifest is negative if the manifest named name precedes the opened one, and positive if it follows it.
func (s Salvage) CompareManifest(name string) int { return compareNames(name, s.Manifest) }

// inventoryListing holds the number of stored values of each name of a shard.
type inventoryListing map[string]uint32

func (l inventoryListing) hasRun(record *runRecord) bool {
	return l[record.Name] == record.getValueCount()
}

// OpenIncomplete is Open with the first of these that has all of its values: manifest, and then each other one of the shard, newest first.
// If none has, it opens what remains of the newest.
func (s *Store) OpenIncomplete(shard clustermap.ShardID, epoch clustermap.Version, manifest string) (*Index, Salvage, error) {
	keys, err := backend.ListAll(s.backend, getPartition(shard), "", "")
	if err != nil {
		return nil, Salvage{}, err
	}
	listing := inventoryListing{}
	var candidates []string
	for _, key := range keys {
		if name, _, isValid := parseValueKey(key); isValid {
			if listing[name]++; strings.HasPrefix(name, manifestNamePrefix) {
				candidates = append(candidates, name)
			}
		}
	}
	slices.SortFunc(candidates, func(left, right string) int { return compareNames(right, left) })
	x, chosen, err := s.openFirstComplete(shard, epoch, listing, slices.Concat([]string{manifest}, candidates))
	if x == nil && err == nil {
		if len(candidates) > 0 {
			chosen = candidates[0]
		} else if err := checkNoLaterRun(keys, manifest); err != nil {
			return nil, Salvage{}, err
		}
		x, err = s.Open(shard, epoch, chosen)
	}
	if err != nil {
		return nil, Salvage{}, err
	}
	salvage := Salvage{Manifest: chosen, IsNewer: compareNames(chosen, manifest) > 0}
	if manifest == "" { // A first manifest may be one whose checkpoint was never committed, and precedes the rest of the log.
		salvage.IsNewer = getSequence(chosen) > firstManifestSequence
	}
	for _, source := range x.getState().runs {
		if !listing.hasRun(&source.runRecord) {
			if err := x.rewriteRemainingEntries(source); err != nil {
				return nil, Salvage{}, fmt.Errorf("rewrite run=%q of shard=%d: %w", source.Name, shard, err)
			}
			salvage.RewrittenRunCount++
		}
	}
	return x, salvage, nil
}

// openFirstComplete returns a nil Index if each of manifests lacks a value.
func (s *Store) openFirstComplete(shard clustermap.ShardID, epoch clustermap.Version, listing inventoryListing, manifests []string) (*Index, string, error) {
	for _, manifest := range manifests {
		if listing[manifest] == 0 {
			continue
		}
		x, err := s.Open(shard, epoch, manifest)
		if err != nil || !slices.ContainsFunc(x.state.runs, func(source *run) bool { return !listing.hasRun(&source.runRecord) }) {
			return x, manifest, err
		}
	}
	return nil, "", nil
}

// checkNoLaterRun fails if runs remain of an index whose manifests are all gone. An empty index would delete them as garbage.
func checkNoLaterRun(keys []string, manifest string) error {
	for _, key := range keys {
		if name, _, isValid := parseValueKey(key); isValid && manifest != "" && getSequence(name) > firstRunSequence {
			return fmt.Errorf("run=%q remains, but no manifest that gives the order of the runs; restore a backup: %w", name, backend.ErrMissing)
		}
	}
	return nil
}

// compareNames orders names by epoch and sequence number. "" is the lowest.
func compareNames(left, right string) int {
	_, leftEpoch, _ := parseValueKey(getValueKey(left, 0))
	_, rightEpoch, _ := parseValueKey(getValueKey(right, 0))
	return cmp.Or(cmp.Compare(leftEpoch, rightEpoch), cmp.Compare(getSequence(left), getSequence(right)))
}

// getSequence returns 0 for "".
func getSequence(name string) uint64 {
	sequence, _ := strconv.ParseUint(name[strings.LastIndexByte(name, '-')+1:], 16, 32)
	return sequence
}

// rewriteRemainingEntries replaces source by a run of the entries in its chunks that remain.
func (x *Index) rewriteRemainingEntries(source *run) error {
	runs := x.getState().runs
	position := slices.Index(runs, source)
	_, err := x.executeRewrite(&rewrite{
		sources: []cursor{&remainingCursor{runCursor: runCursor{run: source, background: true}}}, olderRuns: runs[position+1:],
		updateEntry: func(*entry) {}, beforePut: func(int) error { return nil },
		replaceSources: func(current state, output []*run) *state {
			current.runs = slices.Concat(runs[:position], output, runs[position+1:])
			return &current
		},
	})
	return err
}

// remainingCursor reads a run from its start, and skips each chunk and segment whose value is missing. Its window has the unread blocks of one chunk.
type remainingCursor struct{ runCursor }

func (c *remainingCursor) seekEntry([]byte, bool) (*entry, error) { return c.readEntry() }

func (c *remainingCursor) readEntry() (*entry, error) {
	for {
		if item, err := c.reader.readEntry(); item != nil || err != nil {
			return item, err
		}
		if len(c.window) > 0 {
			c.reader.resetBlock(c.window[0])
			c.window = c.window[1:]
		} else if c.segmentIndex == len(c.run.segments) {
			return nil, nil
		} else if err := c.readNextChunk(); err != nil && !errors.Is(err, backend.ErrMissing) {
			return nil, err
		}
	}
}

// readNextChunk advances also if the chunk or its summary is missing.
func (c *remainingCursor) readNextChunk() error {
	part := &c.run.segments[c.segmentIndex]
	layout, err := c.run.loadSummary(part, true)
	if err != nil || c.blockIndex == layout.getBlockCount() {
		c.segmentIndex, c.blockIndex = c.segmentIndex+1, 0
		return err
	}
	firstBlock := c.blockIndex
	_, _, c.blockIndex = layout.findChunk(firstBlock)
	blocks, err := c.run.readBlocks(part, firstBlock, c.blockIndex, backend.GetOptions{Background: true})
	if err == nil {
		c.window = blocks
	}
	return err
}
