package s3

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"

	"tenure/internal/platform/sched"
)

const (
	// maxElementCount admits a CompleteMultipartUpload with 10,000 parts and all of their checksums.
	maxElementCount = 100_000
	// maxChildNameCount bounds the search for a repeated element.
	maxChildNameCount = 32
	byteOrderMark     = "\ufeff"
)

// unimplementedElement is the type of a field for an element that S3 defines, and that this server refuses with 501.
type unimplementedElement struct{}

// otherElement collects, with the tag ",any", text elements of any name.
type otherElement struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// elementSchema describes what an element of a request may hold.
type elementSchema struct {
	// children is nil for an element that holds text. The key "" stands for any other name.
	children                    map[string]*elementSchema
	isRepeated, isUnimplemented bool
}

// deriveSchema returns the schema of the element that encoding/xml decodes into a value of type target.
func deriveSchema(target reflect.Type) *elementSchema {
	switch {
	case target == reflect.TypeFor[unimplementedElement]():
		return &elementSchema{isUnimplemented: true}
	case target == reflect.TypeFor[[]otherElement]():
		return &elementSchema{}
	case target.Kind() == reflect.Pointer || target.Kind() == reflect.Slice:
		schema := deriveSchema(target.Elem())
		schema.isRepeated = target.Kind() == reflect.Slice
		return schema
	case target.Kind() != reflect.Struct:
		return &elementSchema{}
	}
	schema := &elementSchema{children: map[string]*elementSchema{}}
	for field := range target.Fields() {
		if field.IsExported() && field.Name != "XMLName" {
			schema.children[strings.TrimSuffix(cmp.Or(field.Tag.Get("xml"), field.Name), ",any")] = deriveSchema(field.Type)
		}
	}
	return schema
}

// openElement is an element whose end has not been read. The first one stands for the document.
type openElement struct {
	name       string
	schema     *elementSchema
	childNames []string
}

// validatingTokenReader fails for all input that encoding/xml would skip or overwrite: an attribute, an unknown or
// repeated element, and text or elements where the other belongs. A skipped filter or condition would select other objects.
type validatingTokenReader struct {
	decoder      *xml.Decoder
	input        *attributeLimiter
	escaper      restrictedEscaper
	stack        []openElement
	elementCount int
}

func (v *validatingTokenReader) Token() (xml.Token, error) {
	v.input.beginToken(v.decoder.InputOffset())
	token, err := v.decoder.RawToken()
	parent := &v.stack[len(v.stack)-1]
	switch token := token.(type) {
	case xml.StartElement:
		err = v.enterElement(parent, &token)
	case xml.EndElement:
		v.stack = v.stack[:max(len(v.stack)-1, 1)]
	case xml.CharData:
		if text := bytes.TrimSpace(token); parent.schema.children != nil && len(text) > 0 {
			err = newDocumentError("%s holds the text %.100q, and may hold only elements.", parent.name, v.escaper.unescapeText(text))
		} else if bytes.Contains(token, []byte(v.escaper.marker)) {
			return v.restoreKey(parent, token)
		}
	case xml.Directive:
		err = newDocumentError("The XML body has a directive, such as DOCTYPE.")
	}
	if err != nil {
		return nil, err
	}
	return token, nil
}

// restoreKey returns text with the characters that the escaper has replaced. Only a key may hold them.
func (v *validatingTokenReader) restoreKey(parent *openElement, text []byte) (xml.Token, error) {
	if parent.name != "Key" {
		return nil, newDocumentError("The element %.100q holds a character that XML does not allow.", parent.name)
	}
	return xml.CharData(v.escaper.unescapeText(text)), nil
}

func (v *validatingTokenReader) enterElement(parent *openElement, start *xml.StartElement) error {
	name := start.Name.Local
	schema := cmp.Or(parent.schema.children[name], parent.schema.children[""])
	switch v.elementCount++; {
	case v.elementCount > maxElementCount:
		return newDocumentError("The XML body has more than %d elements.", maxElementCount)
	case schema == nil || len(v.stack) == 1 && v.elementCount > 1:
		return newDocumentError("%s cannot hold the element %.100q.", parent.name, name)
	case schema.isUnimplemented:
		return newUnimplementedError("The XML element %s in %s is not implemented.", name, parent.name)
	case schema.isRepeated:
	case slices.Contains(parent.childNames, name):
		return newDocumentError("%s holds the element %.100q twice.", parent.name, name)
	case len(parent.childNames) == maxChildNameCount:
		return newDocumentError("%s holds more than %d different elements.", parent.name, maxChildNameCount)
	default:
		parent.childNames = append(parent.childNames, name)
	}
	for _, attribute := range start.Attr {
		if attribute.Name.Space != "xmlns" && attribute.Name != (xml.Name{Local: "xmlns"}) {
			return newDocumentError("The element %.100q has the attribute %.100q; S3 takes values as child elements.", name, attribute.Name.Local)
		}
	}
	v.stack = append(v.stack, openElement{name: name, schema: schema})
	return nil
}

// decodeDocument unmarshals text into target, whose type is the schema of the document.
// It does so in a goroutine, since a large document would stall the event loop for about 100 ms.
func decodeDocument(runtime sched.Runtime, text []byte, target any) error {
	root := &elementSchema{children: map[string]*elementSchema{"": deriveSchema(reflect.TypeOf(target))}}
	if len(bytes.TrimSpace(text)) == 0 {
		return newDocumentError("The request needs an XML body, and has none.")
	}
	err := sched.RunInGoroutine(runtime, func() (err error) {
		escaper := newRestrictedEscaper()
		escaped := escaper.escapeDocument(bytes.TrimPrefix(text, []byte(byteOrderMark)))
		input := &attributeLimiter{Reader: bytes.NewReader(escaped), text: escaped}
		decoder := xml.NewTokenDecoder(&validatingTokenReader{
			decoder: xml.NewDecoder(input), input: input, escaper: escaper, stack: []openElement{{name: "The XML body", schema: root}},
		})
		if err = decoder.Decode(target); err != nil {
			return err
		}
		for err == nil {
			_, err = decoder.Token()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	if _, isResponse := errors.AsType[*apiError](err); err == nil || isResponse {
		return err
	}
	return newDocumentError("The XML body is not valid: %.200q.", err.Error())
}
