package tcp

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
)

const (
	readBufferBytes = 64 << 10
	// minDirectBytes is the size from which the rest of a payload is read into its own buffer, with a system call in place of a copy.
	minDirectBytes = 8 << 10
	// After an attachment of largeAttachmentBytes, the next is probably large too. A read then ends after
	// shortReadBytes, so that little of that attachment passes through the connection's buffer.
	largeAttachmentBytes = 32 << 10
	shortReadBytes       = 2 << 10
)

// frameSource is the input of a connection.
type frameSource interface {
	io.Reader
	// IsDrained reports whether a Read is certain to wait.
	IsDrained() bool
}

type frameHandler interface {
	// handleFrame owns the attachment. The message is valid only until it returns.
	handleFrame(received frame) error
}

// frameReader parses the frames of one connection.
type frameReader struct {
	source             frameSource
	allocateAttachment func(size int) *buffer.Buffer
	// unread is the part of storage that has been read and not parsed.
	storage, unread []byte
	// shortReadCount is the number of further reads that end after shortReadBytes.
	shortReadCount int
	// activateVersion has succeeded for activeVersion.
	activateVersion func(clusterversion.Version) error
	activeVersion   clusterversion.Version
}

// readFrames passes each frame to handler. It returns nil once the source is drained between two frames.
func (r *frameReader) readFrames(handler frameHandler) error {
	// The connections of a loop get the same buffer from the pool, so it stays in the processor's cache.
	pooled := buffer.Allocate(readBufferBytes)
	defer func() {
		r.storage, r.unread = nil, nil
		pooled.Release()
	}()
	for r.storage = pooled.Bytes; len(r.unread) > 0 || !r.source.IsDrained(); {
		received, largeMessage, err := r.readFrame()
		if err == nil && received.clusterVersion > r.activeVersion {
			r.activeVersion, err = received.clusterVersion, r.activateVersion(received.clusterVersion) // R45
		}
		if err != nil {
			received.attachment.Release()
			return err
		}
		if err := handler.handleFrame(received); err != nil {
			return err
		}
		largeMessage.Release()
	}
	return nil
}

// readFrame returns the message's buffer as largeMessage, unless it fits into r.storage.
func (r *frameReader) readFrame() (received frame, largeMessage *buffer.Buffer, err error) {
	header, err := r.takeBytes(headerBytes)
	if err != nil {
		return received, nil, err
	}
	received.frameHeader = frameHeader{
		callID: binary.LittleEndian.Uint64(header), tag: binary.LittleEndian.Uint32(header[8:]), time: time.Duration(binary.LittleEndian.Uint64(header[20:])),
		clusterVersion: clusterversion.Version(binary.LittleEndian.Uint16(header[28:])),
	}
	attachmentLength, messageLength := binary.LittleEndian.Uint32(header[12:]), binary.LittleEndian.Uint32(header[16:])
	if messageLength > rpc.MaxPayloadBytes || (attachmentLength > rpc.MaxPayloadBytes && attachmentLength != noAttachment) {
		return received, nil, fmt.Errorf("%w: message_length=%d attachment_length=%d", errInvalidFrame, messageLength, attachmentLength)
	}
	if attachmentLength != noAttachment {
		if attachmentLength >= largeAttachmentBytes {
			r.shortReadCount = 2 // This frame's message, and the next frame's header.
		}
		received.attachment = r.allocateAttachment(int(attachmentLength))
		if err := r.readPayload(received.attachment.Bytes); err != nil {
			return received, nil, err
		}
	}
	if messageLength <= readBufferBytes {
		received.message, err = r.takeBytes(int(messageLength))
		return received, nil, err
	}
	largeMessage = buffer.Allocate(int(messageLength))
	received.message = largeMessage.Bytes
	return received, largeMessage, r.readPayload(received.message)
}

// takeBytes consumes size bytes without copying them. They are valid until the next read.
func (r *frameReader) takeBytes(size int) ([]byte, error) {
	if len(r.unread) < size {
		keptCount, limit := copy(r.storage, r.unread), len(r.storage)
		if r.shortReadCount > 0 {
			r.shortReadCount--
			limit = min(limit, size+shortReadBytes)
		}
		count, err := io.ReadAtLeast(r.source, r.storage[keptCount:limit], size-keptCount)
		if r.unread = r.storage[:keptCount+count]; err != nil {
			return nil, err
		}
	}
	taken := r.unread[:size]
	r.unread = r.unread[size:]
	return taken, nil
}

func (r *frameReader) readPayload(payload []byte) error {
	count := copy(payload, r.unread)
	if payload, r.unread = payload[count:], r.unread[count:]; len(payload) >= minDirectBytes {
		_, err := io.ReadFull(r.source, payload)
		return err
	}
	rest, err := r.takeBytes(len(payload))
	copy(payload, rest)
	return err
}
