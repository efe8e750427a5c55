package archiver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
)

var errConflict = errors.New("a second cluster, such as a clone of this one's disks, writes to the archive")

// usesClaims reports whether the cluster may store the files and fields of archive.ClaimVersion.
func (e *environment) usesClaims() bool { return e.getClusterVersion() >= uint32(archive.ClaimVersion) }

// claimSuccessor fails unless chain.Head is the only record that any cluster may publish after the newest restore point (R63).
func (c *coordinator) claimSuccessor(target store.Store, chain archive.Chain) error {
	if c.usesClaims() {
		if isContested, err := chain.ClaimSuccessor(target); err != nil {
			return err
		} else if isContested {
			return c.recordConflict(target, chain)
		}
		// Pruning deletes a point before the claims on it. A writer of an earlier release makes none, and predates this process's last point.
		if c.lastPublished.Round == chain.LastRound {
			if _, err := target.Get(c.lastPublished.GetName(), 0, 1); !archive.IsDamage(err) {
				return err
			}
		}
	}
	_, err := c.listOwnPoints(target, chain)
	return err
}

// listOwnPoints fails if the archive has a restore point that chain excludes.
func (c *coordinator) listOwnPoints(target store.Store, chain archive.Chain) ([]archive.PointID, error) {
	ids, err := archive.ListPoints(target)
	if err == nil && slices.ContainsFunc(ids, chain.Excludes) {
		err = c.recordConflict(target, chain)
	}
	return ids, err
}

// recordConflict follows the discovery of a file that chain does not explain. It stops the other writer's pruning, unless chain was only outdated.
func (c *coordinator) recordConflict(target store.Store, chain archive.Chain) error {
	current, err := c.Watcher.Refresh()
	if err != nil || !c.isCoordinator(current) || archive.GetChain(current) != chain {
		return transientError{cmp.Or(err, errSuperseded)}
	}
	if c.usesClaims() {
		err = target.Put(chain.GetConflict().GetName())
	}
	return errors.Join(fmt.Errorf("%w, so this one neither adds nor prunes restore points; start the backup into a new archive", errConflict), err)
}

// checkConflict returns errConflict if any writer has recorded one.
func checkConflict(target store.Store) error {
	conflict, err := archive.FindConflict(target)
	if conflict != nil {
		return fmt.Errorf("%w, so nothing is pruned; stop that cluster's backup, and delete %s", errConflict, conflict.GetName())
	}
	return err
}

// settleLostHead precedes a copy of every shard. If the unreadable head was published, it commits that, and returns true.
// Otherwise it withdraws the head's claim. The next head would take either file for another writer's.
func (c *coordinator) settleLostHead(target store.Store, current *clustermap.Map) (isPublished bool, err error) {
	chain := archive.GetChain(current)
	ids, err := c.listOwnPoints(target, chain)
	if err != nil || chain.Head.Round <= chain.LastRound {
		return false, err
	}
	if len(ids) == 0 || ids[len(ids)-1].Round != chain.Head.Round {
		return false, target.Delete(chain.GetClaim().GetName())
	}
	if err := c.claimSuccessor(target, chain); err != nil {
		return false, err
	}
	return true, c.commitPoint(current.Backup, ids[len(ids)-1], false)
}
