package tcp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
)

const (
	headerBytes = 30
	// noAttachment is the attachment length that distinguishes a nil attachment from an empty one.
	noAttachment = ^uint32(0)
)

// The tags of reply frames.
const (
	tagSuccess uint32 = iota
	tagError
	// tagExpired answers a request that was dropped because of its deadline.
	tagExpired
)

// tagClock marks a frame of the dialing side that has its clock as time, and its lane as callID. The tag of any other frame of that side is a method.
const tagClock uint32 = 0

var errInvalidFrame = errors.New("invalid frame")

type frameHeader struct {
	callID uint64
	tag    uint32
	// time is a request's deadline on the sender's clock.
	time time.Duration
	// clusterVersion is the sender's active one, or 0.
	clusterVersion clusterversion.Version
}

// frame is one received request or reply.
type frame struct {
	frameHeader
	message    []byte
	attachment *buffer.Buffer
}

// appendFrame appends a header and message to data. The attachment's bytes belong between the two.
func appendFrame(data []byte, header frameHeader, message msgp.Marshaler, attachment *buffer.Buffer) ([]byte, error) {
	start := len(data)
	attachmentLength := noAttachment
	if attachment != nil {
		attachmentLength = uint32(len(attachment.Bytes))
	}
	data = binary.LittleEndian.AppendUint64(data, header.callID)
	data = binary.LittleEndian.AppendUint32(data, header.tag)
	data = binary.LittleEndian.AppendUint32(data, attachmentLength)
	data = binary.LittleEndian.AppendUint32(data, 0)
	data = binary.LittleEndian.AppendUint64(data, uint64(header.time))
	data = binary.LittleEndian.AppendUint16(data, uint16(header.clusterVersion))
	if message != nil {
		var err error
		if data, err = message.MarshalMsg(data); err != nil {
			return nil, fmt.Errorf("encode %T: %w", message, err)
		}
	}
	messageLength := len(data) - start - headerBytes
	if size := max(messageLength, len(attachment.GetBytes())); size > rpc.MaxPayloadBytes {
		return nil, fmt.Errorf("encode %T: payload of %d bytes exceeds the limit of %d", message, size, rpc.MaxPayloadBytes)
	}
	binary.LittleEndian.PutUint32(data[start+16:], uint32(messageLength))
	return data, nil
}

// errorMessage is the message of a frame with tagError.
type errorMessage rpc.Error

func (e *errorMessage) MarshalMsg(data []byte) ([]byte, error) {
	return msgp.AppendString(msgp.AppendString(data, e.Code), e.Message), nil
}

func decodeError(message []byte) error {
	code, rest, codeErr := msgp.ReadStringBytes(message)
	text, _, textErr := msgp.ReadStringBytes(rest)
	if err := errors.Join(codeErr, textErr); err != nil {
		return fmt.Errorf("%w: decode error reply: %w", errInvalidFrame, err)
	}
	return rpc.NewError(code, text)
}
