package storage

import (
	"errors"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/storage/record"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:replace clustermap.VolumeID with:uint32
//msgp:replace clustermap.Version with:uint64
//msgp:limit arrays:1048576

const (
	catalogVersion = 3
	// oldestCatalogVersion lacks VerifiedAt. It and version 2 lack Damaged.
	oldestCatalogVersion = 1
)

// catalog states that Ranges includes every acknowledged record of Volume, and that a sealed replica holds those outside Damaged.
type catalog struct {
	Volume     clustermap.VolumeID
	AssignedAt clustermap.Version
	Ranges     []record.Range
	Damaged    []record.Range
	// VerifiedAt is when the records were written or last scrubbed, in Unix milliseconds, or 0 if that is unknown.
	VerifiedAt int64
}

func encodeCatalog(contents *catalog) ([]byte, error) {
	payload, err := contents.MarshalMsg(nil)
	return envelope.Wrap(catalogVersion, payload), err
}

// decodeCatalog returns a catalog whose Ranges and Damaged each form a record.Set.
func decodeCatalog(encoded []byte) (*catalog, error) {
	payload, err := envelope.Unwrap(catalogVersion, encoded)
	if errors.Is(err, envelope.ErrUnsupportedVersion) && oldestCatalogVersion <= encoded[0] && encoded[0] < catalogVersion {
		payload, err = envelope.Unwrap(encoded[0], encoded)
	}
	if err != nil {
		return nil, err
	}
	contents := &catalog{}
	if _, err := contents.UnmarshalMsg(payload); err != nil {
		return nil, err
	}
	if contents.Ranges, err = record.NewSet(contents.Ranges); err != nil {
		return nil, err
	}
	contents.Damaged, err = record.NewSet(contents.Damaged)
	return contents, err
}
