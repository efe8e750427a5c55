package checksum

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/minio/crc64nvme"

	"tenure/internal/object"
)

// getPolynomial returns the bit-reflected generator polynomial, or 0 if algorithm is not a CRC.
func getPolynomial(algorithm string) uint64 {
	switch algorithm {
	case CRC32:
		return crc32.IEEE
	case CRC32C:
		return crc32.Castagnoli
	case CRC64NVME:
		return crc64nvme.NVME
	}
	return 0
}

// crcField is arithmetic on bit-reflected polynomials over GF(2), modulo a CRC's generator.
type crcField struct {
	polynomial uint64
	byteCount  int
}

// concatenateParts applies crc(A || B) = crc(A) * x^(8 * len(B)) + crc(B), which
// holds for every CRC whose initial value equals its final XOR mask.
func (f crcField) concatenateParts(parts []object.Part) []byte {
	var total uint64
	shift, shiftSize := f.computeShift(0), int64(0)
	for index := range parts {
		part := &parts[index].Object
		if part.Size != shiftSize {
			shift, shiftSize = f.computeShift(part.Size), part.Size
		}
		var padded [8]byte
		copy(padded[8-f.byteCount:], part.Attributes.Checksum.Value)
		total = f.multiplyPolynomials(total, shift) ^ binary.BigEndian.Uint64(padded[:])
	}
	return binary.BigEndian.AppendUint64(nil, total)[8-f.byteCount:]
}

// computeShift returns x^(8 * size).
func (f crcField) computeShift(size int64) uint64 {
	result := f.getIdentity()
	for power := result >> 8; size > 0; size >>= 1 {
		if size&1 != 0 {
			result = f.multiplyPolynomials(result, power)
		}
		power = f.multiplyPolynomials(power, power)
	}
	return result
}

func (f crcField) getIdentity() uint64 { return 1 << (8*f.byteCount - 1) }

func (f crcField) multiplyPolynomials(left, right uint64) uint64 {
	var product uint64
	for mask := f.getIdentity(); mask != 0; mask >>= 1 {
		if left&mask != 0 {
			product ^= right
		}
		right = right>>1 ^ (right&1)*f.polynomial
	}
	return product
}
