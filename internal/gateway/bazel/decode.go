package bazel

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tenure/internal/gateway/admission"
)

// fieldBytes estimates the memory of a decoded message or string beside its bytes. Its encoding may have as few as two.
const fieldBytes = 128

// DecodeMessage charges the decoded size of encoded to memory before it decodes it. A malformed encoding gets ErrInvalid.
func DecodeMessage(memory *admission.Reservation, encoded []byte, message proto.Message) error {
	descriptor := message.ProtoReflect().Descriptor()
	if err := memory.Grow(int64(len(encoded)) + fieldBytes*countFields(descriptor, encoded)); err != nil {
		return err
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return NewInvalidError("decode the %s: %v", descriptor.Name(), err)
	}
	return nil
}

// visitFields calls visit with the number and the value of each field of encoded that has a length, until that fails. It allocates nothing.
func visitFields(encoded []byte, visit func(number protowire.Number, value []byte) error) error {
	for len(encoded) > 0 {
		number, kind, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return NewInvalidError("decode a message: %v", protowire.ParseError(length))
		}
		if kind == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagLength:])
			if err := visit(number, value); err != nil {
				return err
			}
		}
		encoded = encoded[length:]
	}
	return nil
}

// countFields counts the messages and strings in encoded, up to its first error. No message of the cache's protocol contains itself.
func countFields(descriptor protoreflect.MessageDescriptor, encoded []byte) (count int64) {
	fields := descriptor.Fields()
	_ = visitFields(encoded, func(number protowire.Number, value []byte) error {
		count++
		if field := fields.ByNumber(number); field != nil && field.Message() != nil {
			count += countFields(field.Message(), value)
		}
		return nil
	})
	return count
}
