package jsonpatch

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"tenure/internal/object"
)

const (
	// childMemoryBytes bounds the memory of one expanded child, apart from its name.
	childMemoryBytes = 160
	// A document becomes plain text again once its memory exceeds rebuildFactor times EstimateMemory by rebuildSlackBytes.
	rebuildFactor     = 2
	rebuildSlackBytes = 64 << 10
)

// Document is a JSON value that patches change. It is not safe for concurrent use.
type Document struct {
	root *value
	// size is the length of the document's text.
	size int
	costs
	// rebuildBytes is the memoryBytes above which the tree is replaced by its text. isRebuilt is set until the next patch.
	rebuildBytes int64
	isRebuilt    bool

	// The remaining fields describe the patch that is being applied.
	rollback []func()
	// shrunk lists the containers that have lost a child.
	shrunk      []*container
	copiedBytes int
}

// ParseDocument takes over text.
func ParseDocument(text []byte) (*Document, *Refusal) {
	if defect := findEncodingDefect(text); defect != "" {
		return nil, newRefusal(object.ErrNotJSON, "the object %s", defect)
	}
	compact := jsontext.Value(text)
	if err := compact.Compact(jsontext.AllowDuplicateNames(false), jsontext.AllowInvalidUTF8(false)); err != nil {
		return nil, newRefusal(object.ErrNotJSON, "the object is not JSON: %s", describeJSONError(err))
	}
	if depth := measureDepth(compact); depth > object.MaxDocumentDepth {
		return nil, newRefusal(object.ErrPatchLimit, "the document is nested %d deep; the limit is %d", depth, object.MaxDocumentDepth)
	}
	document := &Document{}
	document.setText(compact)
	return document, nil
}

// setText frees the tree, and everything that earlier patches have left in it.
func (d *Document) setText(text []byte) {
	d.root, d.size, d.memoryBytes, d.isRebuilt = &value{text: text}, len(text), int64(cap(text)), true
	d.rebuildBytes = rebuildFactor*EstimateMemory(text) + rebuildSlackBytes
}

// GetMemoryBytes returns an upper bound of the memory that the document holds.
func (d *Document) GetMemoryBytes() int64 { return d.memoryBytes }

// EstimateMemory returns the memory of a Document with this text once all of its values are expanded, and of one encoding.
func EstimateMemory(text []byte) int64 {
	childCount := bytes.Count(text, []byte(",")) + bytes.Count(text, []byte("[")) + bytes.Count(text, []byte("{"))
	return min(int64(3*len(text)+childMemoryBytes*childCount), object.MaxPatchMemoryBytes)
}

// AppendText appends the document as compact JSON.
func (d *Document) AppendText(text []byte) []byte {
	return d.root.appendText(slices.Grow(text, d.size))
}

// GetSize returns the length of the document's text.
func (d *Document) GetSize() int { return d.size }

// Apply applies every operation of patch, or returns a refusal and leaves the document unchanged.
// A result of more than quotaBytes is refused with object.ErrQuotaExceeded, and memory that d.Meter denies with object.ErrOverloaded.
func (d *Document) Apply(patch *Patch, quotaBytes int) *Refusal {
	for {
		wasRebuilt := d.isRebuilt
		refusal := d.applyOnce(patch, quotaBytes)
		hasExceeded := d.exceeded != nil
		if d.exceeded, d.readBytes, d.enteredBytes, d.isRebuilt = nil, 0, 0, false; hasExceeded || d.memoryBytes > d.rebuildBytes {
			d.setText(d.AppendText(nil))
		}
		// What earlier patches have left is no reason to refuse this one.
		if !hasExceeded || wasRebuilt {
			return refusal
		}
	}
}

func (d *Document) applyOnce(patch *Patch, quotaBytes int) *Refusal {
	root, size := d.root, d.size
	defer func() { d.rollback, d.shrunk, d.copiedBytes = nil, nil, 0 }()
	if !d.chargeMemory(patch.getMemoryBytes()) {
		return d.exceeded
	}
	refusal := d.applyOperations(patch)
	if refusal == nil && d.size > quotaBytes {
		refusal = newRefusal(object.ErrQuotaExceeded, "the document would have %d bytes; the bucket's quota leaves room for %d", d.size, quotaBytes)
	}
	if refusal != nil {
		for _, undo := range slices.Backward(d.rollback) {
			undo()
		}
		d.root, d.size = root, size
		return refusal
	}
	for _, parent := range d.shrunk {
		parent.dropRemovedMembers()
	}
	return nil
}

func (d *Document) applyOperations(patch *Patch) *Refusal {
	for index := range patch.operations {
		current := &patch.operations[index]
		refusal := d.applyOperation(current)
		if d.exceeded != nil {
			refusal = d.exceeded
		}
		if refusal == nil && d.size > object.MaxDocumentBytes {
			refusal = newRefusal(object.ErrPatchLimit, "the document would have %d bytes; the limit is %d", d.size, object.MaxDocumentBytes)
		}
		if refusal != nil {
			return newRefusal(refusal.Cause, "operation %d (%s %.100q): %s", index, current.kind, current.pointer, refusal.Message)
		}
	}
	return nil
}

func (d *Document) applyOperation(o *operation) *Refusal {
	switch o.kind {
	case kindAdd:
		return d.addValue(o.path, o.text)
	case kindRemove:
		return d.removeValue(o.path)
	case kindReplace:
		return d.replaceValue(o.path, o.text)
	case kindTest:
		return d.testValue(o.path, o.text)
	case kindTestAbsent:
		if d.findValue(o.path) != nil {
			return newRefusal(object.ErrPreconditionFailed, `the document has a value at "path"`)
		}
		return nil
	default:
		return d.transferValue(o)
	}
}

func newPathRefusal(member string) *Refusal {
	return newRefusal(object.ErrPatchPathNotFound, "the document has no value at %q", member)
}

// findValue returns nil if the document has no value at path.
func (d *Document) findValue(path []string) *value {
	if len(path) == 0 {
		return d.root
	}
	if parent, index := d.findChild(path); parent != nil {
		return parent.getChild(index).value
	}
	return nil
}

// findParent returns the container that the last token of path refers into, or nil. path is not empty.
func (d *Document) findParent(path []string) *container {
	parent := d.root.expand(&d.costs)
	for _, token := range path[:len(path)-1] {
		if parent == nil {
			return nil
		}
		index, found := parent.findIndex(token)
		if !found {
			return nil
		}
		parent = parent.getChild(index).value.expand(&d.costs)
	}
	return parent
}

// findChild returns a nil parent if the document has no value at path, which is not empty.
func (d *Document) findChild(path []string) (parent *container, index int) {
	if parent = d.findParent(path); parent != nil {
		if index, found := parent.findIndex(path[len(path)-1]); found {
			return parent, index
		}
	}
	return nil, 0
}

func checkDepth(path []string, text []byte) *Refusal {
	if depth := len(path) + measureDepth(text); depth > object.MaxDocumentDepth {
		return newRefusal(object.ErrPatchLimit, "the document would be nested %d deep; the limit is %d", depth, object.MaxDocumentDepth)
	}
	return nil
}

// measureValue returns the length of target's text. It visits every expanded child for that.
func (d *Document) measureValue(target *value) int {
	size := target.getSize()
	if target.container != nil {
		d.chargeRead(size)
	}
	return size
}

func (d *Document) replaceValue(path []string, text []byte) *Refusal {
	target := d.findValue(path)
	if target == nil {
		return newPathRefusal("path")
	}
	if refusal := checkDepth(path, text); refusal != nil {
		return refusal
	}
	previous := *target
	d.rollback = append(d.rollback, func() { *target = previous })
	d.size += len(text) - d.measureValue(target)
	*target = value{text: text}
	return nil
}

func (d *Document) addValue(path []string, text []byte) *Refusal {
	if len(path) == 0 {
		return d.replaceValue(path, text)
	}
	parent, token := d.findParent(path), path[len(path)-1]
	if parent == nil {
		return newRefusal(object.ErrPatchPathNotFound, `the parent of "path" is not an object or an array of the document`)
	}
	index, entry := parent.getCount(), child{value: &value{text: text}}
	switch _, exists := parent.indexes[token]; {
	case exists:
		return d.replaceValue(path, text)
	case parent.isObject():
		entry.quotedName, _ = jsontext.AppendQuote(nil, token) // A valid pointer is valid UTF-8.
	case token != "-":
		var isIndex bool
		if index, isIndex = parseArrayIndex(token); !isIndex || index > parent.getCount() {
			return newRefusal(object.ErrPatchPathNotFound, `the index must be "-" or from 0 to %d`, parent.getCount())
		}
	}
	if refusal := checkDepth(path, text); refusal != nil {
		return refusal
	}
	d.size += parent.getFramingSize(entry, parent.getCount()) + len(text)
	if !parent.isObject() {
		parent.elements.insertElement(index, entry.value)
		d.rollback = append(d.rollback, func() { parent.elements.removeElement(index) })
		return nil
	}
	index = len(parent.children)
	parent.children, parent.indexes[token] = append(parent.children, entry), index
	d.rollback = append(d.rollback, func() {
		parent.children = slices.Delete(parent.children, index, index+1)
		delete(parent.indexes, token)
	})
	return nil
}

// removeValue requires that path is not empty.
func (d *Document) removeValue(path []string) *Refusal {
	parent, index := d.findChild(path)
	if parent == nil {
		return newPathRefusal("path")
	}
	entry, token := parent.getChild(index), path[len(path)-1]
	d.size -= parent.getFramingSize(entry, parent.getCount()-1) + d.measureValue(entry.value)
	if !parent.isObject() {
		parent.elements.removeElement(index)
		d.rollback = append(d.rollback, func() { parent.elements.insertElement(index, entry.value) })
		return nil
	}
	parent.children[index] = child{}
	delete(parent.indexes, token)
	d.shrunk = append(d.shrunk, parent)
	d.rollback = append(d.rollback, func() { parent.children[index], parent.indexes[token] = entry, index })
	return nil
}

func (d *Document) testValue(path []string, text []byte) *Refusal {
	switch actual := d.findValue(path); {
	case actual == nil:
		return newRefusal(object.ErrPreconditionFailed, `the document has no value at "path"`)
	case !isEqual(actual, &value{text: text}, &d.costs):
		return newRefusal(object.ErrPreconditionFailed, `the document's value differs from "value"`)
	}
	return nil
}

// transferValue applies a move or a copy.
func (d *Document) transferValue(o *operation) *Refusal {
	source := d.findValue(o.from)
	switch {
	case source == nil:
		return newPathRefusal("from")
	case o.kind == kindMove && slices.Equal(o.from, o.path):
		return nil
	}
	size := source.getSize()
	if d.copiedBytes += size; d.copiedBytes > object.MaxPatchCopiedBytes {
		return newRefusal(object.ErrPatchLimit, "the patch would move and copy %d bytes; the limit is %d", d.copiedBytes, object.MaxPatchCopiedBytes)
	}
	if !d.chargeRead(size) || !d.chargeMemory(getAllocatedBytes(size)) {
		return d.exceeded
	}
	text := source.appendText(make([]byte, 0, size))
	if o.kind == kindMove {
		if refusal := d.removeValue(o.from); refusal != nil {
			return refusal
		}
	}
	return d.addValue(o.path, text)
}
