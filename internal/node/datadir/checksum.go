package datadir

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
)

// checksumFormatVersion is the first format whose identity has a checksum. Other nodes act on what a disk records (R24, R32).
const checksumFormatVersion = 4

func (i *Identity) computeChecksum() string {
	unsummed := *i
	unsummed.Checksum = ""
	encoded, _ := json.Marshal(unsummed) //nolint:errchkjson // It has only strings, integers and booleans.
	return fmt.Sprintf("%08x", crc32.Checksum(encoded, crc32.MakeTable(crc32.Castagnoli)))
}

func (i *Identity) hasValidChecksum() bool {
	return i.Checksum == i.computeChecksum() || i.Checksum == "" && i.FormatVersion < checksumFormatVersion
}
