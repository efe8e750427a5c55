package archive

import (
	"errors"
	"fmt"

	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/clusterversion"
)

// ClaimVersion is the cluster version from which a cluster claims an empty archive and each restore point (R63), and records its settings there.
const ClaimVersion clusterversion.Version = 13

// ErrForeignPoint means that another cluster than the archive's has written a restore point. It is wrapped with the name of the file.
var ErrForeignPoint = errors.New("the restore point belongs to another cluster")

// Chain is what a cluster's map says about the restore points that this cluster has published.
type Chain struct {
	CreationID clustermap.CreationID
	// LastRound is that of the newest restore point. Before the first one since the operator chose the archive, it precedes that choice.
	LastRound clustermap.Version
	// Head is the only record that may be published as a later point.
	Head FileID
}

// GetChain returns the chain of current, which has a backup.
func GetChain(current *clustermap.Map) Chain {
	progress := &current.Backup.Progress
	return Chain{
		CreationID: current.CreationID, LastRound: max(progress.PointRound, max(current.Backup.ChosenAt, current.LossAcceptedAt, 1)-1),
		Head: FileID{Kind: FileHead, Round: progress.HeadRound, Nonce: progress.HeadNonce},
	}
}

// Excludes reports whether another writer has published id. The map of c must have been current after id was listed.
func (c Chain) Excludes(id PointID) bool { return id.Round > c.LastRound && id.Round != c.Head.Round }

// GetClaim returns the empty file which announces that Head becomes the successor of LastRound.
func (c Chain) GetClaim() FileID {
	return FileID{Kind: FileClaim, Round: c.LastRound, Nonce: c.Head.Nonce}
}

// ClaimSuccessor stores the claim of c, and then looks for another one on the same point. Of two writers, at least one finds the other's (R63).
func (c Chain) ClaimSuccessor(target store.Store) (isContested bool, err error) {
	claim := c.GetClaim()
	if err := target.Put(claim.GetName()); err != nil {
		return false, err
	}
	err = store.VisitFiles(target, claim.getDirectory(), func(file store.File) error {
		other, isValid := parseFileName(FileClaim, file.Name)
		isContested = isContested || isValid && other.Round == claim.Round && other != claim
		return nil
	})
	return isContested, err
}

// GetConflict returns the empty file which records that another writer has continued LastRound.
func (c Chain) GetConflict() FileID { return FileID{Kind: FileConflict, Round: c.LastRound} }

// FindConflict returns the earliest recorded conflict, or nil. The restore points after its Round may be those of either writer.
func FindConflict(source store.Store) (earliest *FileID, err error) {
	err = store.VisitFiles(source, filePrefixes[FileConflict], func(file store.File) error {
		if id, isValid := parseFileName(FileConflict, file.Name); isValid && (earliest == nil || id.Round < earliest.Round) {
			earliest = &id
		}
		return nil
	})
	return earliest, err
}

// CheckCluster returns ErrForeignPoint unless the cluster with creationID has written p.
func (p *Point) CheckCluster(creationID clustermap.CreationID) error {
	if p.Map.CreationID != creationID {
		return fmt.Errorf("read %s: %w: it has creation ID=%016x, expected %016x", p.GetID().GetName(), ErrForeignPoint, p.Map.CreationID, creationID)
	}
	return nil
}
