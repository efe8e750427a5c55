package metadata

import (
	"fmt"
	"sync/atomic"

	"tenure/internal/metadata/jsonpatch"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// cachedDocument is the parsed body of one version of a key.
type cachedDocument struct {
	// version is zero while parsed holds patches that no record has staged.
	version metadatarpc.VersionID
	// parsed is nil if the body cannot be patched, and refusal then says why.
	parsed  *jsonpatch.Document
	refusal *jsonpatch.Refusal
	// memoryBytes is this document's share of *totalBytes.
	memoryBytes int64
	totalBytes  *atomic.Int64
}

func (d *cachedDocument) setMemoryBytes(memoryBytes int64) {
	d.totalBytes.Add(memoryBytes - d.memoryBytes)
	d.memoryBytes = memoryBytes
}

func (d *cachedDocument) drop() {
	d.setMemoryBytes(0)
	*d = cachedDocument{totalBytes: d.totalBytes}
}

// load makes d the body of version, unless it is that already. It fails if all documents together exceed maxTotalBytes.
func (d *cachedDocument) load(version *object.Object, readBody func(*object.Object) ([]byte, error), maxTotalBytes int64) error {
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
	if d.totalBytes.Load() > maxTotalBytes {
		return errOverloaded
	}
	d.setMemoryBytes(version.Size)
	text, err := readBody(version)
	if err != nil {
		return err
	}
	d.setMemoryBytes(jsonpatch.EstimateMemory(text))
	d.version = id
	d.parsed, d.refusal = jsonpatch.ParseDocument(text)
	return nil
}

// applyPatch returns nil if d now holds the result of text, and so no longer the body of a version.
func (d *cachedDocument) applyPatch(text []byte, quotaBytes int64) *jsonpatch.Refusal {
	patch, refusal := jsonpatch.ParsePatch(text)
	switch {
	case refusal != nil:
		return refusal
	case d.refusal != nil:
		return d.refusal
	}
	if refusal = d.parsed.Apply(patch, int(quotaBytes)); refusal == nil {
		d.version = metadatarpc.VersionID{}
	}
	return refusal
}

// encode returns the document's text in a new slice.
func (d *cachedDocument) encode() []byte {
	text := d.parsed.AppendText(nil)
	// The parsed values refer to the text that was loaded, however much the document has shrunk since.
	d.setMemoryBytes(max(d.memoryBytes, jsonpatch.EstimateMemory(text)))
	return text
}
