package accesslog

import (
	"strconv"
	"time"
	"unicode/utf8"
)

// Entry describes one answered request. docs/access-log.md defines the members.
// It has no member for a query string or an arbitrary header, which could hold a secret.
type Entry struct {
	Time     time.Time
	Duration time.Duration
	// KeyID is empty unless it names an existing access key, since a client may send its secret as the ID.
	KeyID, Authentication string
	// Job is set if KeyID names a role.
	Job                       string
	Address                   string
	ForwardedFor              []byte
	Operation, Bucket, Key    string
	CopySource                []byte
	IfMatch, IfNoneMatch      []byte
	Status                    int
	ErrorCode                 string
	ETag                      []byte
	ByteCount                 int64
	RequestID, IdempotencyKey []byte
}

// maxValueBytes is the length at which a value is truncated. It admits a percent-encoded key of 1,024 bytes with its bucket.
const maxValueBytes = 3200

// AppendLine appends the entry as a JSON object and a line feed, and omits empty members.
// Unlike encoding/json and log/slog it does not allocate; see journal/access-log.md.
func (e *Entry) AppendLine(line []byte) []byte {
	line = e.Time.UTC().Truncate(time.Microsecond).AppendFormat(append(line, `{"time":"`...), time.RFC3339Nano)
	line = appendText(append(line, '"'), `,"key_id":"`, e.KeyID)
	line = appendText(line, `,"job":"`, e.Job)
	line = appendText(line, `,"authentication":"`, e.Authentication)
	line = appendText(line, `,"address":"`, e.Address)
	line = appendText(line, `,"forwarded_for":"`, e.ForwardedFor)
	line = appendText(line, `,"operation":"`, e.Operation)
	line = appendText(line, `,"bucket":"`, e.Bucket)
	line = appendText(line, `,"key":"`, e.Key)
	line = appendText(line, `,"copy_source":"`, e.CopySource)
	line = appendText(line, `,"if_match":"`, e.IfMatch)
	line = appendText(line, `,"if_none_match":"`, e.IfNoneMatch)
	line = strconv.AppendInt(append(line, `,"status":`...), int64(e.Status), 10)
	line = appendText(line, `,"error":"`, e.ErrorCode)
	line = appendText(line, `,"etag":"`, e.ETag)
	line = strconv.AppendInt(append(line, `,"bytes":`...), e.ByteCount, 10)
	line = strconv.AppendInt(append(line, `,"duration_us":`...), e.Duration.Microseconds(), 10)
	line = appendText(line, `,"request_id":"`, e.RequestID)
	line = appendText(line, `,"idempotency_key":"`, e.IdempotencyKey)
	return append(line, '}', '\n')
}

// isLiteral holds the bytes that a JSON string contains unchanged, whatever follows them.
var isLiteral = func() (table [256]bool) {
	for character := ' '; character <= '~'; character++ {
		table[character] = character != '"' && character != '\\'
	}
	return table
}()

// appendText appends prefix, the escaped value and a closing quote, unless value is empty.
// It escapes control characters, which terminals interpret, and replaces invalid UTF-8.
func appendText[Text string | []byte](line []byte, prefix string, value Text) []byte {
	if len(value) == 0 {
		return line
	}
	const digits = "0123456789abcdef"
	line, value = append(line, prefix...), value[:min(len(value), maxValueBytes)]
	start := 0
	for index := 0; index < len(value); {
		if isLiteral[value[index]] {
			index++
			continue
		}
		line = append(line, value[start:index]...)
		character, size := utf8.DecodeRuneInString(string(value[index:min(index+utf8.UTFMax, len(value))]))
		switch {
		case character == '"' || character == '\\':
			line = append(line, '\\', byte(character))
		case character < 0xa0:
			line = append(line, '\\', 'u', '0', '0', digits[character>>4], digits[character&15])
		default:
			line = utf8.AppendRune(line, character)
		}
		index += size
		start = index
	}
	return append(append(line, value[start:]...), '"')
}
