package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// witnessFileName holds a storage server's observations of the backend (R32).
const witnessFileName = "backend-observations"

func (d *Directory) getWitnessPath() string {
	return filepath.Join(filepath.Dir(d.identityPath), witnessFileName)
}

// LoadWitnessRecord implements witness.Store.
func (d *Directory) LoadWitnessRecord() ([]byte, error) {
	encoded, err := os.ReadFile(d.getWitnessPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return encoded, err
}

// SaveWitnessRecord implements witness.Store.
func (d *Directory) SaveWitnessRecord(encoded []byte) error {
	return WriteFile(d.getWitnessPath(), encoded)
}
