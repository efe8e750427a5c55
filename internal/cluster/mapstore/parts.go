package mapstore

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
)

const (
	// partListVersion is the envelope version of a value that names the parts of a value above backend.MaxValueBytes.
	partListVersion = 3
	partPrefix      = "part/"
	partBytes       = 4 << 20
	partCountBytes  = 4
)

// prepareValue returns what to put under a key of version. If the encoding of value exceeds
// backend.MaxValueBytes, it stores that in parts, and returns a value that names them.
// It first decodes the encoding into decoded, since one value that readers refuse would stop every process.
func prepareValue(store backend.Backend, version clustermap.Version, value msgp.Marshaler, decoded msgp.Unmarshaler) ([]byte, error) {
	encoded, err := encodeValue(value)
	if err == nil {
		err = decodeValue(encoded, decoded)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: version=%d: %w", ErrUndecodable, version, err)
	}
	if len(encoded) <= backend.MaxValueBytes {
		return encoded, nil
	}
	// The hash separates the proposals of different ballots for one version, so that each key has one value.
	keyPrefix := fmt.Sprintf("%s/%x/", formatVersionKey(partPrefix, version), sha256.Sum256(encoded))
	partCount := 0
	for part := range slices.Chunk(encoded, partBytes) {
		if err := putWithRetries(store, keyPrefix+strconv.Itoa(partCount), part); err != nil {
			return nil, err
		}
		partCount++
	}
	return envelope.Wrap(partListVersion, binary.BigEndian.AppendUint32(nil, uint32(partCount)), []byte(keyPrefix)), nil
}

// readEncodedValue returns the encoding of the value for which prepareValue's result was put under key.
func readEncodedValue(store backend.Backend, key string) ([]byte, error) {
	stored, err := backend.GetReferenced(store, getPartition(), key, false)
	if err != nil {
		return nil, err
	}
	partList, err := envelope.Unwrap(partListVersion, stored)
	if err != nil || len(partList) < partCountBytes {
		return stored, nil //nolint:nilerr // It is no part list, and decodeValue reports any damage.
	}
	var encoded []byte
	for partIndex := range binary.BigEndian.Uint32(partList) {
		part, err := backend.GetReferenced(store, getPartition(), fmt.Sprintf("%s%d", partList[partCountBytes:], partIndex), false)
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, part...)
	}
	return encoded, nil
}

// deleteOldParts deletes the parts of the versions below oldestRetained.
func deleteOldParts(store backend.Backend, oldestRetained clustermap.Version) error {
	// "0" follows the "/" that continues each key of oldestRetained.
	return backend.DeleteAll(store, getPartition(), partPrefix, formatVersionKey(partPrefix, oldestRetained)+"0")
}
