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
	manifestVersion = 2
	// oldestManifestVersion lacks VerifiedAt.
	oldestManifestVersion = 1
)

// manifest states that a sealed replica holds every acknowledged record of Volume within Ranges.
type manifest struct {
	Volume     clustermap.VolumeID
	AssignedAt clustermap.Version
	Ranges     []record.Range
	// VerifiedAt is when the records were written or last scrubbed, in Unix milliseconds, or 0 if that is unknown.
	VerifiedAt int64
}

func encodeManifest(contents *manifest) ([]byte, error) {
	payload, err := contents.MarshalMsg(nil)
	return envelope.Wrap(manifestVersion, payload), err
}

// decodeManifest returns a manifest whose Ranges form a record.Set.
func decodeManifest(encoded []byte) (*manifest, error) {
	payload, err := envelope.Unwrap(manifestVersion, encoded)
	if errors.Is(err, envelope.ErrUnsupportedVersion) && encoded[0] == oldestManifestVersion {
		payload, err = envelope.Unwrap(oldestManifestVersion, encoded)
	}
	if err != nil {
		return nil, err
	}
	contents := &manifest{}
	if _, err := contents.UnmarshalMsg(payload); err != nil {
		return nil, err
	}
	contents.Ranges, err = record.NewSet(contents.Ranges)
	return contents, err
}
