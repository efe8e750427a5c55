package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

// witnessFileName holds a storage server's observations of the backend (R32). Each commit waits for a save, so two files
// are overwritten in turn, which needs one sync and no change of the file system's metadata. A torn one fails its checksum.
const witnessFileName = "backend-observations"

const (
	witnessFileCount = 2
	// witnessHeaderBytes holds a checksum of the rest, the number of the save, and the length of the record.
	witnessHeaderBytes = 20
)

func (d *Directory) getWitnessPath(saveNumber uint64) string {
	return filepath.Join(filepath.Dir(d.identityPath), witnessFileName+[witnessFileCount]string{"", ".odd"}[saveNumber%witnessFileCount])
}

// LoadWitnessRecord implements witness.Store.
func (d *Directory) LoadWitnessRecord() (encoded []byte, err error) {
	for index := range uint64(witnessFileCount) {
		content, readErr := os.ReadFile(d.getWitnessPath(index))
		if errors.Is(readErr, fs.ErrNotExist) {
			continue
		}
		if saveNumber, record, isValid := parseWitnessFile(content); !isValid {
			err = errors.Join(fmt.Errorf("%s is corrupt", d.getWitnessPath(index)), readErr)
		} else if encoded == nil || saveNumber > d.witnessSaveNumber {
			d.witnessSaveNumber, encoded = saveNumber, record
		}
	}
	if encoded != nil {
		return encoded, nil
	}
	return nil, err
}

func parseWitnessFile(content []byte) (saveNumber uint64, record []byte, isValid bool) {
	if _, err := envelope.Unwrap(1, content); err == nil { // Format 4 has one file, without the header.
		return 0, content, true
	}
	if len(content) < witnessHeaderBytes {
		return 0, nil, false
	}
	end := witnessHeaderBytes + int(binary.LittleEndian.Uint32(content[16:]))
	if end > len(content) || binary.LittleEndian.Uint64(content) != xxh3.Hash(content[8:end]) {
		return 0, nil, false
	}
	return binary.LittleEndian.Uint64(content[8:]), content[witnessHeaderBytes:end], true
}

// SaveWitnessRecord implements witness.Store.
func (d *Directory) SaveWitnessRecord(encoded []byte) error {
	saveNumber := d.witnessSaveNumber + 1
	content := make([]byte, witnessHeaderBytes+len(encoded))
	fillWitnessFile(content, saveNumber, encoded)
	err := WriteFile(d.getWitnessPath(saveNumber), content)
	if err == nil {
		d.witnessSaveNumber = saveNumber
	}
	return err
}

func fillWitnessFile(content []byte, saveNumber uint64, encoded []byte) {
	end := witnessHeaderBytes + copy(content[witnessHeaderBytes:], encoded)
	clear(content[end:])
	binary.LittleEndian.PutUint64(content[8:], saveNumber)
	binary.LittleEndian.PutUint32(content[16:], uint32(len(encoded)))
	binary.LittleEndian.PutUint64(content, xxh3.Hash(content[8:end]))
}

// WitnessStore is a witness.Store for the tasks of an event loop. It keeps both files open, and overwrites their blocks through Queue.
type WitnessStore struct {
	*Directory
	Runtime sched.Runtime
	Queue   *diskio.Queue
	files   [witnessFileCount]*diskio.File
}

// SaveWitnessRecord implements witness.Store.
func (s *WitnessStore) SaveWitnessRecord(encoded []byte) error {
	saveNumber := s.witnessSaveNumber + 1
	file := &s.files[saveNumber%witnessFileCount]
	if *file == nil {
		return sched.RunInGoroutine(s.Runtime, func() (err error) {
			if err = s.Directory.SaveWitnessRecord(encoded); err == nil {
				*file, err = s.Queue.OpenFile(s.getWitnessPath(saveNumber), 0)
			}
			return err
		})
	}
	content := buffer.Allocate((witnessHeaderBytes + len(encoded) + buffer.Alignment - 1) / buffer.Alignment * buffer.Alignment)
	defer content.Release()
	fillWitnessFile(content.Bytes, saveNumber, encoded)
	err := (*file).Write(0, content.Bytes)
	if err == nil {
		s.witnessSaveNumber = saveNumber
	}
	return err
}
