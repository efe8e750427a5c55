// Package jsonpatch applies RFC 6902 JSON Patches to a document that stays in
// memory between them. A patch costs in proportion to the values that it
// touches, and is applied completely or not at all. The text of every other
// number, string and member name is kept, and so is the order of members.
// Whitespace between tokens is removed.
//
// jsontext reads and validates all JSON. This package adds the tree, since the
// patch libraries parse and encode the whole document for each patch. See journal/patches.md.
package jsonpatch

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tenure/internal/object"
)

// operationKind is the member "op" of an operation.
type operationKind string

const (
	kindAdd     operationKind = "add"
	kindRemove  operationKind = "remove"
	kindReplace operationKind = "replace"
	kindMove    operationKind = "move"
	kindCopy    operationKind = "copy"
	kindTest    operationKind = "test"
	// kindTestAbsent is an extension: RFC 6902 cannot test that a path has no value.
	kindTestAbsent operationKind = "test-absent"
)

// Refusal says why a patch or a document is refused.
type Refusal = object.DetailedError

func newRefusal(cause error, format string, arguments ...any) *Refusal {
	return &Refusal{Cause: cause, Message: fmt.Sprintf(format, arguments...)}
}

// Patch is a parsed JSON Patch.
type Patch struct{ operations []operation }

type operation struct {
	kind operationKind
	// pointer is the text of path, for messages.
	pointer    jsontext.Pointer
	path, from []string
	// pointerBytes is the encoded length of both pointers.
	pointerBytes int
	// text is the compact member "value".
	text []byte
}

// encodedOperation is an operation as it is sent. RFC 6902 ignores the members that an operation does not use, whatever their type.
type encodedOperation struct {
	Kind  operationKind  `json:"op"`
	Path  jsontext.Value `json:"path"`
	From  jsontext.Value `json:"from"`
	Value jsontext.Value `json:"value"`
}

// ParsePatch does not keep text.
func ParsePatch(text []byte) (*Patch, *Refusal) {
	if defect := findEncodingDefect(text); defect != "" {
		return nil, newRefusal(object.ErrMalformedPatch, "the patch %s", defect)
	} else if jsontext.Value(text).Kind() != '[' {
		return nil, newRefusal(object.ErrMalformedPatch, "the patch must be a JSON array of operations")
	}
	var encoded []encodedOperation
	if err := json.Unmarshal(text, &encoded); err != nil {
		return nil, newRefusal(object.ErrMalformedPatch, "the patch must be a JSON array of operations: %s", describeJSONError(err))
	}
	if len(encoded) > object.MaxPatchOperations {
		return nil, newRefusal(object.ErrPatchLimit, "the patch has %d operations; the limit is %d", len(encoded), object.MaxPatchOperations)
	}
	patch := &Patch{operations: make([]operation, len(encoded))}
	for index := range encoded {
		if err := patch.operations[index].decode(&encoded[index]); err != nil {
			return nil, newRefusal(object.ErrMalformedPatch, "operation %d: %v", index, err)
		}
	}
	return patch, nil
}

func (o *operation) decode(encoded *encodedOperation) (err error) {
	o.kind, o.pointerBytes = encoded.Kind, len(encoded.Path)+len(encoded.From)
	switch o.kind {
	case kindAdd, kindReplace, kindTest:
		if len(encoded.Value) == 0 {
			return fmt.Errorf(`%s needs the member "value"`, o.kind)
		}
		err = encoded.Value.Compact()
		o.text = encoded.Value
	case kindMove, kindCopy:
		_, o.from, err = decodePointer("from", encoded.From)
	case kindTestAbsent:
		// Ignoring the member would make a test for the absence of an array element always pass.
		if len(encoded.Value) > 0 {
			return fmt.Errorf(`%s tests a path, and takes no member "value"`, o.kind)
		}
	case kindRemove:
	default:
		return fmt.Errorf(`"op" is %.40q; it must be add, remove, replace, move, copy, test or test-absent`, o.kind)
	}
	if err == nil {
		o.pointer, o.path, err = decodePointer("path", encoded.Path)
	}
	switch {
	case err != nil:
		return err
	case o.kind == kindRemove && len(o.path) == 0:
		return errors.New("the whole document cannot be removed; delete the object instead")
	case o.kind == kindMove && len(o.from) < len(o.path) && slices.Equal(o.from, o.path[:len(o.from)]):
		return errors.New("a value cannot be moved into itself")
	}
	return nil
}

// decodePointer returns an RFC 6901 JSON Pointer and its tokens.
func decodePointer(member string, encoded jsontext.Value) (jsontext.Pointer, []string, error) {
	if encoded.Kind() != '"' {
		return "", nil, fmt.Errorf("the member %q must be a string", member)
	}
	pointer := jsontext.Pointer(unquote(encoded))
	if !pointer.IsValid() {
		return "", nil, fmt.Errorf("%q is %.100q, which is not a JSON Pointer", member, pointer)
	}
	return pointer, slices.Collect(pointer.Tokens()), nil
}

// unquote decodes a JSON string that is known to be valid.
func unquote(quoted []byte) string {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return string(quoted[1 : len(quoted)-1])
	}
	decoded, _ := jsontext.AppendUnquote(nil, quoted)
	return string(decoded)
}

// findEncodingDefect returns "" unless text starts like one of the encodings that tools apply to JSON without being asked.
func findEncodingDefect(text []byte) string {
	switch start := string(text[:min(len(text), 2)]); {
	case bytes.HasPrefix(text, []byte("\ufeff")):
		return "starts with a byte order mark, which JSON does not allow"
	case start == "\x1f\x8b":
		return "is compressed with gzip, and must be plain UTF-8"
	case start == "\xff\xfe" || start == "\xfe\xff" || len(start) == 2 && (start[0] == 0) != (start[1] == 0):
		return "is encoded as UTF-16 or UTF-32, and must be UTF-8"
	}
	return ""
}

// describeJSONError omits the Go types that the library's messages name.
func describeJSONError(err error) string {
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Sprintf("%.100v at byte %d", syntactic.Err, syntactic.ByteOffset)
	}
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		return fmt.Sprintf("the value at %.100q has the wrong type", semantic.JSONPointer)
	}
	return fmt.Sprintf("%.100v", err)
}
