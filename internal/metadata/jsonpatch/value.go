package jsonpatch

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// value is a JSON value. It stays text until an operation needs one of its children.
type value struct {
	// text is valid, compact and immutable JSON, or nil once the value is expanded.
	text      []byte
	container *container
}

// container is an expanded object or array.
type container struct {
	elements elementList
	// children holds an object's members in order. A removed member has a nil value.
	children []child
	// indexes is nil for an array. It maps each decoded member name to its index in children.
	indexes map[string]int
}

type child struct {
	// quotedName is nil in an array.
	quotedName []byte
	value      *value
}

// newDecoder reads text, which has been validated, without copying it.
func newDecoder(text []byte) *jsontext.Decoder {
	return jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
}

func isContainerText(text []byte) bool { return text[0] == '{' || text[0] == '[' }

// expand returns nil if v is neither an object nor an array, or if it exceeds a bound of budget.
func (v *value) expand(budget *costs) *container {
	if v.container != nil || !isContainerText(v.text) || !budget.chargeEntry(len(v.text)) || !budget.chargeMemory(containerMemoryBytes) {
		return v.container
	}
	expanded, decoder := &container{}, newDecoder(v.text)
	readText := func() []byte {
		text, err := decoder.ReadValue()
		if err != nil {
			panic(fmt.Sprintf("expand a validated JSON value: %v", err))
		}
		end := int(decoder.InputOffset())
		return v.text[end-len(text) : end : end]
	}
	if opening, _ := decoder.ReadToken(); opening.Kind() == '{' {
		expanded.indexes = map[string]int{}
	}
	for kind := decoder.PeekKind(); kind != '}' && kind != ']'; kind = decoder.PeekKind() {
		text, memoryBytes := readText(), elementMemoryBytes
		if expanded.isObject() {
			expanded.indexes[unquote(text)], memoryBytes = len(expanded.children), childMemoryBytes+getAllocatedBytes(len(text))
			expanded.children = append(expanded.children, child{quotedName: text, value: &value{text: readText()}})
		} else {
			expanded.elements.insertElement(expanded.elements.count, &value{text: text})
		}
		if !budget.chargeMemory(memoryBytes) {
			return nil
		}
	}
	v.text, v.container = nil, expanded
	return expanded
}

func (c *container) isObject() bool { return c.indexes != nil }

func (c *container) getCount() int {
	if c.isObject() {
		return len(c.indexes)
	}
	return c.elements.count
}

func (c *container) getChild(index int) child {
	if c.isObject() {
		return c.children[index]
	}
	return child{value: c.elements.getElement(index)}
}

// iterateChildren is an iterator over the elements, or over the members that are not removed.
func (c *container) iterateChildren(yield func(child) bool) {
	for _, entry := range c.children {
		if entry.value != nil && !yield(entry) {
			return
		}
	}
	for _, block := range c.elements.blocks {
		for _, element := range block {
			if !yield(child{value: element}) {
				return
			}
		}
	}
}

// findIndex returns the index for getChild that a pointer's token names.
func (c *container) findIndex(token string) (index int, found bool) {
	if c.isObject() {
		index, found = c.indexes[token]
		return index, found
	}
	index, found = parseArrayIndex(token)
	return index, found && index < c.elements.count
}

// parseArrayIndex accepts neither a sign nor a leading zero (RFC 6901).
func parseArrayIndex(token string) (int, bool) {
	index, err := strconv.ParseUint(token, 10, 31)
	return int(index), err == nil && (token[0] != '0' || len(token) == 1)
}

// getFramingSize returns the bytes that c needs for entry besides its value, if c holds otherCount more children.
func (c *container) getFramingSize(entry child, otherCount int) int {
	size := min(otherCount, 1) // The comma.
	if c.isObject() {
		size += len(entry.quotedName) + len(":")
	}
	return size
}

// getSize returns the length of v's text.
func (v *value) getSize() int {
	if v.container == nil {
		return len(v.text)
	}
	size, count := len("[]"), 0
	for entry := range v.container.iterateChildren {
		size += v.container.getFramingSize(entry, count) + entry.value.getSize()
		count++
	}
	return size
}

func (v *value) appendText(text []byte) []byte {
	if v.container == nil {
		return append(text, v.text...)
	}
	brackets := "[]"
	if v.container.isObject() {
		brackets = "{}"
	}
	text = append(text, brackets[0])
	start := len(text)
	for entry := range v.container.iterateChildren {
		if len(text) > start {
			text = append(text, ',')
		}
		if entry.quotedName != nil {
			text = append(append(text, entry.quotedName...), ':')
		}
		text = entry.value.appendText(text)
	}
	return append(text, brackets[1])
}

// dropRemovedMembers frees the children of an object once most of them are removed. It changes indexes, so no rollback may follow.
func (c *container) dropRemovedMembers() {
	if !c.isObject() || len(c.children) <= 2*len(c.indexes) {
		return
	}
	c.children = slices.DeleteFunc(c.children, func(entry child) bool { return entry.value == nil })
	for index, entry := range c.children {
		c.indexes[unquote(entry.quotedName)] = index
	}
}

// measureDepth returns the number of nested objects and arrays in valid text.
func measureDepth(text []byte) (depth int) {
	if !isContainerText(text) {
		return 0
	}
	decoder := newDecoder(text)
	for _, err := decoder.ReadToken(); err == nil; _, err = decoder.ReadToken() {
		depth = max(depth, decoder.StackDepth())
	}
	return depth
}
