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
	catalogVersion = 2
	// oldestCatalogVersion lacks VerifiedAt.
	oldestCatalogVersion = 1
)

// catalog states that a sealed replica holds every acknowledged record of Volume within Ranges.
type catalog struct {
	Volume     clustermap.VolumeID
	AssignedAt clustermap.Version
	Ranges     []record.Range
	// VerifiedAt is when the records were written or last scrubbed, in Unix milliseconds, or 0 if that is unknown.
	VerifiedAt int64
}

func encodeCatalog(contents *catalog) ([]byte, error) {
	payload, err := contents.MarshalMsg(nil)
	return envelope.Wrap(catalogVersion, payload), err
}

// decodeCatalog returns a catalog whose Ranges form a record.Set.
func decodeCatalog(encoded []byte) (*catalog, error) {
	payload, err := envelope.Unwrap(catalogVersion, encoded)
	if errors.Is(err, envelope.ErrUnsupportedVersion) && encoded[0] == oldestCatalogVersion {
		payload, err = envelope.Unwrap(oldestCatalogVersion, encoded)
	}
	if err != nil {
		return nil, err
	}
	contents := &catalog{}
	if _, err := contents.UnmarshalMsg(payload); err != nil {
		return nil, err
	}
	contents.Ranges, err = record.NewSet(contents.Ranges)
	return contents, err
}
