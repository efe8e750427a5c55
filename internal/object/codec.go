package object

import "github.com/tinylib/msgp/msgp"

// MarshalMsg implements msgp.Marshaler. Unlike a generated method, it omits the
// last array element if Parts is empty, so only multipart objects pay for it.
func (o *Object) MarshalMsg(encoded []byte) (_ []byte, err error) {
	elementCount := uint32(7)
	if len(o.Parts) > 0 {
		elementCount++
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
	if len(o.Parts) > 0 {
		encoded = msgp.AppendArrayHeader(encoded, uint32(len(o.Parts)))
	}
	for index := 0; err == nil && index < len(o.Parts); index++ {
		encoded, err = o.Parts[index].MarshalMsg(encoded)
	}
	return encoded, err
}
