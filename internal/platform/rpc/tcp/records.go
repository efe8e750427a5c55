package tcp

import (
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"tenure/internal/platform/buffer"
)

// The constants of TLS 1.3 records (RFC 8446, section 5).
const (
	recordHeaderBytes      = 5
	recordPayloadBytes     = 16 << 10
	maxCiphertextBytes     = recordPayloadBytes + 256
	maxRecordBytes         = recordHeaderBytes + maxCiphertextBytes
	legacyRecordVersion    = 0x0303
	recordNonceBytes       = 12
	alertBytes             = 2
	contentAlert           = 21
	contentApplicationData = 23
)

// maxRecordBatchBytes limits the records of one system call.
const maxRecordBatchBytes = 256 << 10

var errInvalidRecord = errors.New("invalid TLS record")

// recordCipher protects the records of one direction.
type recordCipher struct {
	aead      cipher.AEAD
	iv, nonce [recordNonceBytes]byte
	sequence  uint64
}

// takeNonce returns the nonce of the next record.
func (c *recordCipher) takeNonce() []byte {
	const offset = recordNonceBytes - 8
	c.nonce = c.iv
	binary.BigEndian.PutUint64(c.nonce[offset:], binary.BigEndian.Uint64(c.iv[offset:])^c.sequence)
	c.sequence++
	return c.nonce[:]
}

// recordWriter sends the application data of a TLS 1.3 session whose handshake has ended. See journal/node-tls.md.
type recordWriter struct {
	recordCipher
	destination io.Writer
}

func (w *recordWriter) Write(data []byte) (int, error) {
	if err := w.writeSegments([][]byte{data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// writeSegments sends the concatenation of segments. It modifies their elements.
func (w *recordWriter) writeSegments(segments [][]byte) error {
	// The connections of a loop get the same buffer from the pool, so it stays in the processor's cache.
	pooled := buffer.Allocate(maxRecordBatchBytes)
	defer pooled.Release()
	for len(segments) > 0 {
		records := pooled.Bytes[:0]
		for len(segments) > 0 && len(records)+maxRecordBytes <= maxRecordBatchBytes {
			records, segments = w.appendRecord(records, segments)
		}
		if _, err := w.destination.Write(records); err != nil {
			return err
		}
	}
	return nil
}

// appendRecord moves the start of segments into one record, for which records must have the capacity.
// A large attachment starts a record, so that the receiver decrypts it straight into its buffer.
func (w *recordWriter) appendRecord(records []byte, segments [][]byte) (extended []byte, remaining [][]byte) {
	header, plaintext := records[len(records):][:recordHeaderBytes], records[len(records):cap(records)][recordHeaderBytes:][:0]
	for len(segments) > 0 && len(plaintext) < recordPayloadBytes && (len(plaintext) == 0 || len(segments[0]) < largeAttachmentBytes) {
		count := min(len(segments[0]), recordPayloadBytes-len(plaintext))
		plaintext = append(plaintext, segments[0][:count]...)
		if segments[0] = segments[0][count:]; len(segments[0]) == 0 {
			segments[0], segments = nil, segments[1:]
		}
	}
	if len(plaintext) == 0 {
		return records, segments
	}
	plaintext = append(plaintext, contentApplicationData)
	header[0] = contentApplicationData
	binary.BigEndian.PutUint16(header[1:], legacyRecordVersion)
	binary.BigEndian.PutUint16(header[3:], uint16(len(plaintext)+w.aead.Overhead()))
	ciphertext := w.aead.Seal(plaintext[:0], w.takeNonce(), plaintext, header)
	return records[:len(records)+recordHeaderBytes+len(ciphertext)], segments
}

// recordReader receives the application data of a TLS 1.3 session whose handshake has ended. Nodes send no
// ticket or key update, so any other content ends the connection.
type recordReader struct {
	recordCipher
	source frameSource
	// storage is nil while it would be empty. unread is its part that holds encrypted records, and plaintext the rest of one that was decrypted in place.
	storage           *buffer.Buffer
	unread, plaintext []byte
}

// IsDrained implements frameSource.
func (r *recordReader) IsDrained() bool { return r.storage == nil && r.source.IsDrained() }

func (r *recordReader) releaseEmptyStorage() {
	if len(r.unread) == 0 && len(r.plaintext) == 0 {
		r.storage.Release()
		r.storage, r.unread, r.plaintext = nil, nil, nil
	}
}

// Read returns data of at most one record. It may overwrite all of data.
func (r *recordReader) Read(data []byte) (int, error) {
	defer r.releaseEmptyStorage()
	for len(r.plaintext) == 0 {
		record, err := r.takeRecord()
		if err != nil {
			return 0, err
		}
		header, ciphertext := record[:recordHeaderBytes], record[recordHeaderBytes:]
		if len(ciphertext)-r.aead.Overhead() > len(data) {
			r.plaintext, err = r.decryptRecord(ciphertext, header, ciphertext)
		} else if content, openErr := r.decryptRecord(data, header, ciphertext); len(content) > 0 {
			return len(content), nil
		} else {
			err = openErr
		}
		if err != nil {
			return 0, err
		}
	}
	count := copy(data, r.plaintext)
	r.plaintext = r.plaintext[count:]
	return count, nil
}

// decryptRecord returns a prefix of destination.
func (r *recordReader) decryptRecord(destination, header, ciphertext []byte) (content []byte, err error) {
	if content, err = r.aead.Open(destination[:0], r.takeNonce(), ciphertext, header); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidRecord, err)
	}
	last := len(content) - 1
	for last >= 0 && content[last] == 0 { // Padding follows the content type.
		last--
	}
	switch {
	case last == alertBytes && content[last] == contentAlert: // Such as the server's refusal of the client's certificate.
		return nil, fmt.Errorf("the peer sent an alert: %w", tls.AlertError(content[1]))
	case last < 0 || last > recordPayloadBytes || content[last] != contentApplicationData:
		return nil, fmt.Errorf("%w: its %d bytes are no application data", errInvalidRecord, len(content))
	}
	return content[:last], nil
}

// takeRecord consumes a record with its header. It is valid until the next call.
func (r *recordReader) takeRecord() ([]byte, error) {
	if err := r.fillStorage(recordHeaderBytes); err != nil {
		return nil, err
	}
	size := recordHeaderBytes + int(binary.BigEndian.Uint16(r.unread[3:]))
	if size > maxRecordBytes {
		return nil, fmt.Errorf("%w: size=%d exceeds %d", errInvalidRecord, size, maxRecordBytes)
	}
	if err := r.fillStorage(size); err != nil {
		return nil, err
	}
	record := r.unread[:size]
	r.unread = r.unread[size:]
	return record, nil
}

// fillStorage reads until r.unread has size bytes.
func (r *recordReader) fillStorage(size int) error {
	if len(r.unread) >= size {
		return nil
	}
	if r.storage == nil {
		r.storage = buffer.Allocate(readBufferBytes)
	}
	keptCount := copy(r.storage.Bytes, r.unread)
	count, err := io.ReadAtLeast(r.source, r.storage.Bytes[keptCount:], size-keptCount)
	r.unread = r.storage.Bytes[:keptCount+count]
	return err
}
