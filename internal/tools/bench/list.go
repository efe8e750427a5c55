package bench

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"

	"tenure/internal/tools/s3client"
)

// pagesPerListing is the number of consecutive pages that one list operation reads.
const pagesPerListing = 4

// lister reads pages from random positions, and checks that they omit no known artifact.
type lister struct {
	source *artifactSource
	// positions holds the first 64 bits of each acknowledged key, in ascending order.
	positions []uint64
}

func newLister(set ArtifactSet) *lister {
	l := &lister{source: newArtifactSource(set), positions: make([]uint64, 0, set.KeyCount)}
	l.source.visitPositions(func(position uint64) { l.positions = append(l.positions, position) })
	slices.Sort(l.positions)
	return l
}

// visitPositions calls visit with the first 64 bits of each acknowledged key.
func (s *artifactSource) visitPositions(visit func(position uint64)) {
	encoded := make([]byte, 16)
	for number := range s.KeyCount {
		if s.isAcknowledged(number) {
			s.generator.encodeID(encoded, s.getID(number))
			visit(binary.BigEndian.Uint64(encoded))
		}
	}
}

func (l *lister) listPages(w *worker) {
	position := w.random.Uint64()
	input := s3client.ListInput{Prefix: artifactPrefix, StartAfter: fmt.Sprintf("%s%016x", artifactPrefix, position)}
	cursor := listCursor{previousKey: input.StartAfter}
	cursor.nextIndex, _ = slices.BinarySearch(l.positions, position)
	operation := operationList
	for range pagesPerListing {
		if !w.sendRequest(operation, input.BuildRequest()) {
			return
		}
		page, err := s3client.ParseListPage(&w.response)
		if err == nil {
			err = l.checkPage(page, &cursor)
		}
		if !w.finishRequest(err) || page.ContinuationToken == "" {
			return
		}
		operation, input.ContinuationToken = operationListNext, page.ContinuationToken
	}
}

// listCursor is the last listed key, and the index in positions of the next expected artifact.
type listCursor struct {
	previousKey string
	nextIndex   int
}

func (l *lister) checkPage(page s3client.ListPage, cursor *listCursor) error {
	for _, entry := range page.Entries {
		if entry.Key <= cursor.previousKey {
			return fmt.Errorf("a listing returned key %q after %q", entry.Key, cursor.previousKey)
		}
		cursor.previousKey = entry.Key
		id, isValid := l.source.generator.parseKey(entry.Key)
		if !isValid {
			continue
		}
		position, _ := strconv.ParseUint(entry.Key[len(artifactPrefix):][:16], 16, 64)
		if err := l.checkNoneBefore(position, cursor); err != nil {
			return err
		}
		if id == l.source.getID(id.number) && l.source.isAcknowledged(id.number) {
			cursor.nextIndex++
			if expectedSize := l.source.getSize(id.number); entry.Size != int64(expectedSize) {
				return fmt.Errorf("a listing returned size %d for key %q, expected %d", entry.Size, entry.Key, expectedSize)
			}
		}
	}
	if page.ContinuationToken == "" {
		return l.checkNoneBefore(math.MaxUint64, cursor)
	}
	return nil
}

func (l *lister) checkNoneBefore(position uint64, cursor *listCursor) error {
	if cursor.nextIndex < len(l.positions) && l.positions[cursor.nextIndex] < position {
		return fmt.Errorf("a listing omitted the acknowledged key with prefix %s%016x", artifactPrefix, l.positions[cursor.nextIndex])
	}
	return nil
}
