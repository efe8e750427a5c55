package object

import "github.com/tinylib/msgp/msgp"

// MarshalMsg implements msgp.Marshaler. Unlike a generated method, it omits the
// optional array elements at the end, from Parts on, that are empty.
func (o *Object) MarshalMsg(encoded []byte) (_ []byte, err error) {
	elementCount := uint32(7)
	switch {
	case o.ContentDigest.IsKnown():
		elementCount = 12
	case o.ContentCheck != ContentUnchecked:
		elementCount = 11
	case o.WriterJob != "":
		elementCount = 10
	case o.WriterNumber != 0:
		elementCount = 9
	case len(o.Parts) > 0:
		elementCount = 8
	}
	encoded = msgp.AppendArrayHeader(msgp.Require(encoded, o.Msgsize()), elementCount)
	encoded = msgp.AppendInt64(encoded, o.Size)
	encoded = msgp.AppendUint16(msgp.AppendBytes(msgp.AppendArrayHeader(encoded, 2), o.ETag.Digest[:]), o.ETag.Suffix)
	encoded = msgp.AppendInt64(msgp.AppendInt64(encoded, o.ModifiedAt), int64(o.WrittenAt))
	encoded = msgp.AppendUint64(msgp.AppendBytes(msgp.AppendArrayHeader(encoded, 2), o.Creator.ID[:]), o.Creator.Fingerprint)
	encoded, err = o.Attributes.MarshalMsg(encoded)
	encoded = msgp.AppendArrayHeader(encoded, uint32(len(o.Pieces)))
	for index := 0; err == nil && index < len(o.Pieces); index++ {
		encoded, err = o.Pieces[index].MarshalMsg(encoded)
	}
	if elementCount >= 8 {
		encoded = msgp.AppendArrayHeader(encoded, uint32(len(o.Parts)))
	}
	for index := 0; err == nil && index < len(o.Parts); index++ {
		encoded, err = o.Parts[index].MarshalMsg(encoded)
	}
	if elementCount >= 9 {
		encoded = msgp.AppendUint32(encoded, uint32(o.WriterNumber))
	}
	if elementCount >= 10 {
		encoded = msgp.AppendString(encoded, o.WriterJob)
	}
	if elementCount >= 11 {
		encoded = msgp.AppendUint8(encoded, uint8(o.ContentCheck))
	}
	if elementCount >= 12 {
		encoded = msgp.AppendBytes(encoded, o.ContentDigest[:])
	}
	return encoded, err
}
