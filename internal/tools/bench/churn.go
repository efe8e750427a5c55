package bench

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"

	"tenure/internal/tools/s3client"
)

const (
	churnPrefix = "churn/"
	// The shares of operations on a live object. The remainder reads it.
	churnDeleteRatio    = 0.4
	churnOverwriteRatio = 0.4
)

// churnSlot holds at most one live object. Each create uses a new key, so deleted keys accumulate.
type churnSlot struct {
	mutex sync.Mutex
	// generation selects the key, and nonce the body.
	generation uint64
	nonce      uint64
	// etag is empty while the key is absent.
	etag string
	// isUnknown means that a write had no definite outcome. The slot's next operation deletes the key.
	isUnknown bool
}

// churnTable creates, overwrites and deletes objects, with one operation in flight for each slot.
type churnTable struct {
	source *artifactSource
	slots  []churnSlot
}

func newChurnTable(options *Options) *churnTable {
	set := ArtifactSet{Seed: options.Seed, ClientIndex: uint64(options.ClientIndex), Sizes: options.Sizes}
	return &churnTable{source: newArtifactSource(set), slots: make([]churnSlot, options.KeyCount)}
}

func (t *churnTable) getKey(index uint64) string {
	return t.source.generator.formatKey(churnPrefix, t.source.getID(t.slots[index].generation*uint64(len(t.slots))+index))
}

func (t *churnTable) mutateSlot(w *worker) {
	index := w.random.Uint64N(uint64(len(t.slots)))
	slot := &t.slots[index]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	switch choice := w.random.Float64(); {
	case slot.isUnknown, slot.etag != "" && choice < churnDeleteRatio:
		t.deleteObject(w, index)
	case choice >= churnDeleteRatio+churnOverwriteRatio:
		t.checkSlot(w, index)
	default:
		t.putObject(w, index)
	}
}

func (t *churnTable) putObject(w *worker, index uint64) {
	slot, operation := &t.slots[index], operationReplace
	if slot.etag == "" {
		slot.generation++
		operation = operationCreate
	}
	slot.nonce = w.random.Uint64()
	w.body = t.source.fillBody(w.body, slot.nonce, 0)
	request := &s3client.Request{Method: http.MethodPut, Key: t.getKey(index), IfAbsent: slot.etag == "", IfMatch: slot.etag, Body: w.body}
	slot.isUnknown = !w.sendRequest(operation, request) || !w.finishRequest(w.checkPut(request))
	slot.etag = w.response.ETag
}

func (t *churnTable) deleteObject(w *worker, index uint64) {
	slot := &t.slots[index]
	wasUnknown := slot.isUnknown
	slot.isUnknown, slot.etag = true, ""
	if !w.sendRequest(operationDelete, &s3client.Request{Method: http.MethodDelete, Key: t.getKey(index)}) {
		return
	}
	var violation error
	if w.response.Status != http.StatusNoContent {
		violation = fmt.Errorf("DELETE of key %q returned status %d", t.getKey(index), w.response.Status)
	}
	slot.isUnknown = !w.finishRequest(violation)
	if wasUnknown && !slot.isUnknown {
		// The earlier write may still take effect, so nothing more is asserted about its key.
		slot.generation++
	}
}

// checkSlot reads the slot's key. The caller has exclusive use of the slot.
func (t *churnTable) checkSlot(w *worker, index uint64) {
	slot, key := &t.slots[index], t.getKey(index)
	switch {
	case slot.isUnknown:
	case slot.etag == "":
		w.checkAbsent(http.MethodGet, key)
	case w.sendRequest(operationGet, &s3client.Request{Method: http.MethodGet, Key: key}):
		var violation error
		if w.body = t.source.fillBody(w.body, slot.nonce, 0); w.response.ETag != slot.etag || !bytes.Equal(w.body, w.response.Body) {
			violation = fmt.Errorf("GET of key %q returned status %d, ETag %q and %d bytes, expected ETag %q and %d bytes",
				key, w.response.Status, w.response.ETag, len(w.response.Body), slot.etag, len(w.body))
		}
		w.finishRequest(violation)
	}
}
