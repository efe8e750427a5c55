package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"tenure/internal/archive/store"
)

const ownerPrefix = "owners/"

// getOwnerName returns the same name for each attempt of one cluster.
func (h *Header) getOwnerName() string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %x", h.ClusterID, h.CreationID, h.SecretCheck))
	return fmt.Sprintf("%s%x", ownerPrefix, digest[:8])
}

// ClaimOwnership precedes WriteHeader. It stores a copy of header under the cluster's own name, and fails if it then lists another cluster's.
// So at most one cluster writes a header, also on a service without conditional writes (R63).
func ClaimOwnership(target store.Store, clusterVersion uint32, header *Header) error {
	name, otherName := header.getOwnerName(), ""
	if err := writeRecord(target, name, clusterVersion, header); err != nil {
		return err
	}
	err := store.VisitFiles(target, ownerPrefix, func(file store.File) error {
		if file.Name != name {
			otherName = file.Name
		}
		return nil
	})
	if otherName != "" {
		err = fmt.Errorf("another cluster has claimed it with the file %q; choose an empty directory or prefix", otherName)
		return errors.Join(err, target.Delete(name))
	}
	return err
}

// ReadHeaderCopy returns the header that the archive's only owner has stored with its claim, or nil.
func ReadHeaderCopy(source store.Store) (*Header, error) {
	var names []string
	err := store.VisitFiles(source, ownerPrefix, func(file store.File) error {
		names = append(names, file.Name)
		return nil
	})
	if err != nil || len(names) != 1 {
		return nil, err
	}
	var header Header
	if _, err = readRecord(source, names[0], &header); IsDamage(err) {
		return nil, nil
	}
	return &header, err
}
