package index

import (
	"bytes"
	"fmt"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// Importer writes entries that arrive in ascending order as one run, without a memtable. It is not safe for concurrent use.
type Importer struct{ writer runWriter }

// NewImporter returns an Importer of the oldest run of x. x then serves only for further flushes and its manifest: the run keeps no summary in memory.
func (x *Index) NewImporter() *Importer {
	return &Importer{runWriter{
		index: x, beforePut: func(int) error { return x.checkOpen() }, isUrgent: func() bool { return true }, record: runRecord{Name: x.beginWrite(runNamePrefix)},
	}}
}

// AddEntry copies an entry of KindSet or KindSetExpiring. date is what Flush would have dated it with.
func (i *Importer) AddEntry(key, value []byte, kind Kind, date clustermap.ClusterTime) error {
	w := &i.writer
	if kind >= KindDelete || bytes.Compare(key, w.record.LastKey) <= 0 {
		return fmt.Errorf("%w: the imported key=%q has kind=%d, and follows key=%q", ErrMalformed, key, kind, w.record.LastKey)
	}
	err := w.addEntry(&entry{key: key, value: value, kind: kind, date: date}, hashKey(key))
	if lastIndex := len(w.summaries) - 1; lastIndex >= 0 {
		w.summaries[lastIndex] = nil
	}
	return err
}

// Finish adds the run to the Index.
func (i *Importer) Finish() error {
	x := i.writer.index
	runs, err := i.writer.finishRun()
	if err != nil {
		return fmt.Errorf("import into the index of shard=%s: %w", x.partition.Name, err)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.inventory.finishWrite(i.writer.record.Name, i.writer.valueCount)
	runs = slices.Concat(x.state.runs, runs)
	x.state = &state{active: x.state.active, runs: runs, segments: newSegmentTable(runs)}
	return nil
}
