package metadatarpc

import (
	"crypto/sha256"
	"encoding/binary"

	"tenure/internal/object"
)

// PartsDigest identifies a sequence of stored parts by the requests that wrote them. So it changes if a
// part is uploaded again, even with the same MD5, and stays if a part is relocated (R31). Its zero value is that of no part.
type PartsDigest [sha256.Size]byte

// AddPart appends part to the sequence.
func (d *PartsDigest) AddPart(part *object.Part) {
	encoded := append(append(make([]byte, 0, 2*sha256.Size), d[:]...), part.Object.Creator.ID[:]...)
	encoded = binary.LittleEndian.AppendUint64(encoded, part.Object.Creator.Fingerprint)
	*d = sha256.Sum256(binary.LittleEndian.AppendUint32(encoded, uint32(part.Number)))
}
