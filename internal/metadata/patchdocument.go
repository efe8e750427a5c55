package metadata

import (
	"fmt"
	"time"

	"tenure/internal/metadata/jsonpatch"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// documentOverheadBytes estimates the memory of a cachedDocument besides its values.
const documentOverheadBytes = 2 << 10

// cachedDocument is the parsed body of one version of a key.
type cachedDocument struct {
	cache  *documentCache
	target patchTarget
	// memoryBytes is the document's part of cache.parsed.
	memoryBytes int64
	usedAt      time.Duration

	// version is zero while parsed holds patches that no record has staged.
	version metadatarpc.VersionID
	// text is the body from load until the first patch parses it.
	text []byte
	// parsed is nil if the body cannot be patched, and refusal then says why.
	parsed  *jsonpatch.Document
	refusal *jsonpatch.Refusal
}

func (d *cachedDocument) drop() {
	d.cache.releaseMemory(&d.cache.parsed, d.memoryBytes)
	*d = cachedDocument{cache: d.cache, target: d.target}
}

// load makes d the body of version, unless it is that already. The caller holds
// one of o.computationSlots, which load gives up while it waits for memory and for storage.
func (d *cachedDocument) load(version *object.Object, o *owner) error {
	id := metadatarpc.GetVersionID(version)
	if d.version == id {
		return nil
	}
	d.drop()
	if version.Size > object.MaxDocumentBytes {
		message := fmt.Sprintf("the object has %d bytes; the limit for a patch is %d", version.Size, object.MaxDocumentBytes)
		d.version, d.refusal = id, &jsonpatch.Refusal{Cause: object.ErrPatchLimit, Message: message}
		return nil
	}
	o.computationSlots.Release(1)
	defer o.computationSlots.Acquire(1, sched.Forever)
	if err := d.cache.waitForMemory(&d.cache.loading, version.Size); err != nil {
		return err
	}
	defer d.cache.releaseMemory(&d.cache.loading, version.Size)
	text, err := o.readBody(version)
	if err != nil {
		return err
	}
	memoryBytes := documentOverheadBytes + jsonpatch.EstimateMemory(text)
	if err := d.cache.waitForMemory(&d.cache.parsed, memoryBytes); err != nil {
		return err
	}
	d.version, d.text, d.memoryBytes = id, text, memoryBytes
	return nil
}

// applyPatch returns nil if d now holds the result of text, and so no longer the body of a version.
func (d *cachedDocument) applyPatch(text []byte, quotaBytes int64, meter *patchMeter) *jsonpatch.Refusal {
	meter.AddWork(parsingWorkFactor * len(text))
	patch, refusal := jsonpatch.ParsePatch(text)
	if refusal != nil {
		return refusal
	}
	if d.parsed == nil && d.refusal == nil {
		d.parsed, d.refusal = jsonpatch.ParseDocument(d.text)
		d.text = nil
	}
	if d.refusal != nil {
		return d.refusal
	}
	reservedBytes := d.memoryBytes
	d.parsed.Meter = meter
	if refusal = d.parsed.Apply(patch, int(quotaBytes)); refusal == nil {
		d.version = metadatarpc.VersionID{}
	}
	// A rebuilt document returns the memory that the patch has reserved.
	if keptBytes := max(reservedBytes, d.addOverhead(d.parsed.GetMemoryBytes())); 2*keptBytes < d.memoryBytes {
		d.cache.releaseMemory(&d.cache.parsed, d.memoryBytes-keptBytes)
		d.memoryBytes = keptBytes
	}
	return refusal
}

// addOverhead returns the memory of d and of one encoding, if d.parsed holds parsedBytes.
func (d *cachedDocument) addOverhead(parsedBytes int64) int64 {
	return documentOverheadBytes + parsedBytes + int64(d.parsed.GetSize())
}

// encode returns the document's text in a new slice. It drops a document that has outgrown the free memory.
func (d *cachedDocument) encode() ([]byte, error) {
	text := d.parsed.AppendText(nil)
	if err := d.cache.growDocument(d, documentOverheadBytes+jsonpatch.EstimateMemory(text)); err != nil {
		d.drop()
		return nil, err
	}
	return text, nil
}
