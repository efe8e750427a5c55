package s3

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tenure/internal/object"
)

const (
	xmlDeclaration    = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
	ownerID           = "tenure"
	ownerElements     = "<ID>" + ownerID + "</ID><DisplayName>" + ownerID + "</DisplayName>"
	documentStepBytes = 16 << 10
)

var errDocumentTooLarge = newError(400, "MaxMessageLengthExceeded", "The XML body exceeds %d bytes.", maxDocumentBytes)

// namedEntities is indexed by character. Some clients would decode "&#38;amp;" twice, and take it for another key.
var namedEntities = [256]string{'&': "&amp;", '<': "&lt;", '>': "&gt;"}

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
		if character := value[index]; namedEntities[character] != "" {
			d.text = append(append(d.text, value[start:index]...), namedEntities[character]...)
			start = index + 1
		} else if character < ' ' {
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

// addChecksumKind describes a checksum without its value.
func (d *document) addChecksumKind(value object.Checksum) {
	if value.Algorithm != "" {
		d.addText("ChecksumAlgorithm", value.Algorithm)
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

func newDocumentError(format string, arguments ...any) error {
	return newError(400, "MalformedXML", format, arguments...)
}

// readDocument returns the verified XML body.
func readDocument(r *request, hasChecksum bool) ([]byte, error) {
	return readLimitedBody(r, hasChecksum, maxDocumentBytes, errDocumentTooLarge)
}

// readLimitedBody returns the verified body, or tooLarge once that is known to exceed maxBytes.
func readLimitedBody(r *request, hasChecksum bool, maxBytes int, tooLarge error) ([]byte, error) {
	body, err := openPayload(r, hasChecksum)
	if err != nil {
		return nil, err
	}
	if body.size > int64(maxBytes) {
		return nil, tooLarge
	}
	if err := r.api.Memory.Grow(firstBufferBytes); err != nil {
		return nil, err
	}
	if err := r.sendContinue(); err != nil {
		return nil, err
	}
	// Memory is charged as the bytes arrive, so that a slow client holds none for what it has yet to send.
	var text bytes.Buffer
	for {
		count, err := io.CopyN(&text, body, documentStepBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if text.Len() > maxBytes {
			return nil, tooLarge
		}
		if err := r.api.Memory.Grow(count * documentExpansionFactor); err != nil {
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
