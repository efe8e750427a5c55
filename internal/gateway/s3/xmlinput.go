package s3

import "bytes"

// maxAttributeCount bounds the equals signs of one tag. encoding/xml allocates all of a tag's attributes
// before it returns any, at 48 bytes for each 4 of input, which documentExpansionFactor does not cover.
const maxAttributeCount = 64

// attributeLimiter is the input of an xml.Decoder, which calls only ReadByte.
type attributeLimiter struct {
	*bytes.Reader
	text []byte
	// isTag and attributeCount describe the token that is being read.
	isTag          bool
	attributeCount int
}

// beginToken precedes the read of the token at offset in l.text.
func (l *attributeLimiter) beginToken(offset int64) {
	token := l.text[offset:]
	l.isTag, l.attributeCount = len(token) > 1 && token[0] == '<' && token[1] != '!' && token[1] != '?', 0
}

func (l *attributeLimiter) ReadByte() (byte, error) {
	value, err := l.Reader.ReadByte()
	if l.isTag && value == '=' {
		if l.attributeCount++; l.attributeCount > maxAttributeCount {
			return 0, newDocumentError("An XML element has more than %d attributes.", maxAttributeCount)
		}
	}
	return value, err
}
