package metadata

import (
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"tenure/internal/metadata/index"
	"tenure/internal/object"
)

// writerTable caches a shard's entries in rangeWriter. Each gives a number to
// the ID of an access key or role that has written in the shard, so that a version names
// its writer in a few bytes. The entries are never deleted, so they outlast the
// access keys. The shard's mutex protects the table.
type writerTable struct {
	// numbers holds the IDs whose entries are known to be in the index.
	numbers map[string]object.WriterNumber
	// ids also holds the numbers that a decision has only staged. Decisions on
	// different keys share this range, so a prefetched absence does not prove that a number is free.
	ids map[object.WriterNumber]string
}

// computeWriterNumber returns the number to try for id after attempt collisions. The first fits in 16 bits.
func computeWriterNumber(id string, attempt uint64) object.WriterNumber {
	limit := uint64(math.MaxUint32)
	if attempt == 0 {
		limit = math.MaxUint16
	}
	return object.WriterNumber(1 + xxh3.HashStringSeed(id, attempt)%limit)
}

// internWriter returns the number of the access key id, and stages its entry if the shard has none.
func (t *transaction) internWriter(id string) (object.WriterNumber, error) {
	table := &t.shard.writers
	if number, isStored := table.numbers[id]; isStored || id == "" {
		return number, nil
	}
	for attempt := uint64(0); ; attempt++ {
		number := computeWriterNumber(id, attempt)
		if claimant, isClaimed := table.ids[number]; isClaimed && claimant != id {
			continue
		}
		indexKey := getWriterKey(number)
		stored, err := t.getValue(indexKey)
		if err != nil {
			return 0, err
		}
		if stored == nil {
			table.ids[number] = id
			t.record = appendMutation(t.record, index.KindSet, indexKey, []byte(id))
			return number, nil
		}
		if table.ids[number] = string(stored); string(stored) == id {
			table.numbers[id] = number
			return number, nil
		}
	}
}

// findCachedWriter returns the access key ID of number, a number that a version in the index holds.
func (s *shard) findCachedWriter(number object.WriterNumber) (id string, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id, found = s.writers.ids[number]
	return id, found || number == 0
}

// readWriter is the blocking form of findCachedWriter.
func (s *shard) readWriter(number object.WriterNumber) (string, error) {
	stored, found, err := s.index.Get(getWriterKey(number))
	if err != nil {
		return "", err
	}
	if !found {
		return "", fmt.Errorf("shard %d has no entry for writer number %d", s.id, number)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writers.ids[number] = string(stored)
	return string(stored), nil
}
