package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	xmlDeclaration   = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
	ownerElements    = "<ID>tenure</ID><DisplayName>tenure</DisplayName>"
	maxDocumentDepth = 8
	// maxElementCount admits a CompleteMultipartUpload with 10,000 parts and all of their checksums.
	maxElementCount   = 100_000
	documentStepBytes = 16 << 10
)

var errDocumentTooLarge = newError(400, "MaxMessageLengthExceeded", "The XML body exceeds %d bytes.", maxDocumentBytes)

// document builds an XML response. Unlike encoding/xml it uses no reflection,
// and it writes a key's control characters as references, as S3 does, instead of replacing them.
type document struct {
	text []byte
}

func (d *document) openElement(name string) {
	d.text = append(append(append(d.text, '<'), name...), '>')
}

func (d *document) closeElement(name string) {
	d.text = append(append(append(d.text, '<', '/'), name...), '>')
}

func (d *document) addText(name, value string) {
	if !utf8.ValidString(value) { // A key is always valid, but an echoed parameter may not be.
		value = strings.ToValidUTF8(value, string(utf8.RuneError))
	}
	d.openElement(name)
	start := 0
	for index := range len(value) {
		if character := value[index]; character < ' ' || character == '&' || character == '<' || character == '>' {
			d.text = append(append(d.text, value[start:index]...), '&', '#')
			d.text = append(strconv.AppendUint(d.text, uint64(character), 10), ';')
			start = index + 1
		}
	}
	d.text = append(d.text, value[start:]...)
	d.closeElement(name)
}

func (d *document) addOptionalText(name, value string) {
	if value != "" {
		d.addText(name, value)
	}
}

func (d *document) addInteger(name string, value int64) {
	d.openElement(name)
	d.text = strconv.AppendInt(d.text, value, 10)
	d.closeElement(name)
}

func (d *document) addBoolean(name string, value bool) { d.addText(name, strconv.FormatBool(value)) }

// addTime truncates to seconds, so that listings agree with the Last-Modified header.
func (d *document) addTime(name string, unixMilliseconds int64) {
	d.openElement(name)
	d.text = time.UnixMilli(unixMilliseconds).UTC().AppendFormat(d.text, time.RFC3339)
	d.text = append(d.text[:len(d.text)-1], ".000Z"...)
	d.closeElement(name)
}

func (d *document) addETag(tag object.ETag) {
	d.openElement("ETag")
	d.text = appendETag(d.text, tag)
	d.closeElement("ETag")
}

func (d *document) addChecksum(value object.Checksum, partCount uint16) {
	if value.Algorithm != "" {
		d.addText("Checksum"+value.Algorithm, string(appendChecksum(nil, value, partCount)))
	}
}

// addChecksumWithType is addChecksum for the checksum of a whole object.
func (d *document) addChecksumWithType(value object.Checksum, partCount uint16) {
	if value.Algorithm != "" {
		d.addChecksum(value, partCount)
		d.addText("ChecksumType", getChecksumType(value))
	}
}

func (d *document) addError(failure *apiError) {
	d.addText("Code", failure.code)
	d.addText("Message", failure.message)
}

// addOwner names the only account.
func (d *document) addOwner(name string) {
	d.openElement(name)
	d.text = append(d.text, ownerElements...)
	d.closeElement(name)
}

// unknownElement collects, with the tag ",any", elements that the server does not implement.
type unknownElement struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// leafElement is an element that holds only text, and occurs at most once. For a string,
// encoding/xml would keep the last occurrence and skip child elements, and so select other objects.
type leafElement struct {
	text      string
	isPresent bool
}

// UnmarshalXML implements xml.Unmarshaler.
func (l *leafElement) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	var content struct {
		Text     string           `xml:",chardata"`
		Children []unknownElement `xml:",any"`
	}
	if err := decoder.DecodeElement(&content, &start); err != nil {
		return err
	}
	if l.isPresent || len(content.Children) > 0 {
		return fmt.Errorf("the element %s must occur once, and hold only text", start.Name.Local)
	}
	*l = leafElement{text: content.Text, isPresent: true}
	return nil
}

func rejectUnknownElements(elements []unknownElement) error {
	if len(elements) > 0 {
		return newUnimplementedError("The XML element %.100q is not implemented.", elements[0].XMLName.Local)
	}
	return nil
}

func newDocumentError(format string, arguments ...any) error {
	return newError(400, "MalformedXML", format, arguments...)
}

// decodeDocument unmarshals text into target, within the limits on depth and element count.
// It does so in a goroutine, since a large document would stall the event loop for about 100 ms.
func decodeDocument(runtime sched.Runtime, text []byte, target any) error {
	decoder := xml.NewTokenDecoder(&boundedTokenReader{decoder: xml.NewDecoder(bytes.NewReader(text))})
	if err := sched.RunInGoroutine(runtime, func() error { return decoder.Decode(target) }); err != nil {
		return newDocumentError("The XML body is not valid: %.200q.", err.Error())
	}
	return nil
}

type boundedTokenReader struct {
	decoder             *xml.Decoder
	depth, elementCount int
}

func (b *boundedTokenReader) Token() (xml.Token, error) {
	token, err := b.decoder.RawToken()
	switch token.(type) {
	case xml.StartElement:
		b.depth++
		b.elementCount++
	case xml.EndElement:
		b.depth--
	}
	if b.depth > maxDocumentDepth || b.elementCount > maxElementCount {
		return nil, fmt.Errorf("it exceeds %d levels or %d elements", maxDocumentDepth, maxElementCount)
	}
	return token, err
}

// readDocument returns the verified XML body.
func readDocument(r *request, hasChecksum bool) ([]byte, error) {
	body, err := openPayload(r, hasChecksum)
	if err != nil {
		return nil, err
	}
	if body.size > maxDocumentBytes {
		return nil, errDocumentTooLarge
	}
	// Memory is charged as the bytes arrive, so that a slow client holds none for what it has yet to send.
	var text bytes.Buffer
	for {
		count, err := io.CopyN(&text, body, documentStepBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if text.Len() > maxDocumentBytes {
			return nil, errDocumentTooLarge
		}
		if err := r.memory.grow(count * documentExpansionFactor); err != nil {
			return nil, err
		}
		if count < documentStepBytes {
			return text.Bytes(), nil
		}
	}
}

// decodeBody unmarshals the verified XML body into target.
func decodeBody(r *request, hasChecksum bool, target any) error {
	text, err := readDocument(r, hasChecksum)
	if err != nil {
		return err
	}
	return decodeDocument(r.server.loops, text, target)
}
