package checksum

import (
	"hash"

	"tenure/internal/object"
)

// crcAlgorithms is in the order of an encoded CRCSet, which is stored.
var crcAlgorithms = [...]string{CRC32, CRC32C, CRC64NVME}

// CRCSet computes every CRC at once. It is for a part whose upload names no algorithm, so that its completion may name any.
type CRCSet [len(crcAlgorithms)]hash.Hash

// NewCRCSet returns the CRCSet of no bytes.
func NewCRCSet() *CRCSet {
	set := new(CRCSet)
	for index, algorithm := range crcAlgorithms {
		set[index], _ = New(algorithm)
	}
	return set
}

// Write implements io.Writer. It never fails.
func (s *CRCSet) Write(data []byte) (int, error) {
	for _, hasher := range s {
		hasher.Write(data)
	}
	return len(data), nil
}

// Encode returns the concatenation of the CRCs.
func (s *CRCSet) Encode() (encoded []byte) {
	for _, hasher := range s {
		encoded = hasher.Sum(encoded)
	}
	return encoded
}

// FindCRC returns false unless encoded, which is empty or a result of CRCSet.Encode, has a checksum of algorithm.
func FindCRC(encoded []byte, algorithm string) (object.Checksum, bool) {
	for _, candidate := range crcAlgorithms {
		hasher, _ := New(candidate)
		if len(encoded) < hasher.Size() {
			break
		}
		if candidate == algorithm {
			return object.Checksum{Algorithm: algorithm, Value: encoded[:hasher.Size()]}, true
		}
		encoded = encoded[hasher.Size():]
	}
	return object.Checksum{}, false
}
