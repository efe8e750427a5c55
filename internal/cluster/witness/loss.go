package witness

import (
	"fmt"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/rollback"
)

// This file starts a metadata server whose operator accepts a loss (R32).

type lossState struct {
	// commit is nil unless the operator accepts a loss.
	commit func(abandoned []clustermap.Position) error
	// mustCommit outlasts a failure of commit.
	mustCommit bool
	// unrecordedLossKeys name the losses that replica sets have accepted, and that no map has given up yet.
	unrecordedLossKeys []string
	// abandonedSets is from before the accepted loss, which lets pending moves create those sets again.
	abandonedSets []backendrpc.AcceptLossRequest
	// checkedLayoutVersion is the Client's after the last checkLayoutForLoss, or 0.
	checkedLayoutVersion uint64
}

// AcceptLoss makes WaitForCurrentBackend call commit if any node contradicts the backend. commit stores the map that gives up the histories abandoned.
func (c *Check) AcceptLoss(commit func(abandoned []clustermap.Position) error) {
	c.loss.commit = commit
}

func (c *Check) startAcceptingLoss(local *rollback.Local, positions *rollback.Evidence) error {
	verdict := rollback.CheckHistory(local, positions)
	if verdict.Kind == rollback.KindUnconfirmed {
		return verdict.Err
	}
	isLossAccepted, err := c.AdoptObservations(true)
	if err != nil {
		return err
	}
	isContradicted, abandoned := listAbandonedPositions(local, positions)
	if c.loss.mustCommit = c.loss.mustCommit || isLossAccepted || isContradicted; !c.loss.mustCommit {
		return verdict.Err
	}
	if err = c.abandonSets(); err == nil {
		err = c.loss.commit(abandoned)
	}
	if err == nil {
		err = c.recordLosses()
	}
	if err != nil {
		return fmt.Errorf("accept the loss: %w", err)
	}
	return nil
}

func listAbandonedPositions(local *rollback.Local, positions *rollback.Evidence) (isContradicted bool, abandoned []clustermap.Position) {
	disks := rollback.ClassifyDisks(local.Map, positions.Disks)
	for _, node := range slices.Concat(disks.Compatible, disks.OtherHistory, positions.Members) {
		abandoned = append(abandoned, node.Position)
	}
	return len(disks.OtherHistory) > 0 || rollback.CheckHistory(local, positions).Kind == rollback.KindRolledBack, abandoned
}

// AdoptObservations is ConfirmBackend unless acceptsLoss. Otherwise it gives up the observations that the backend lacks, and reports whether
// any replica set has accepted a loss since the last recordLosses, here or by a backend server's flag.
func (c *Check) AdoptObservations(acceptsLoss bool) (isLossAccepted bool, err error) {
	if !acceptsLoss {
		return false, c.ConfirmBackend()
	}
	current, err := loadMap(c.Endpoint.Runtime, c.Client)
	if current == nil {
		return false, err
	}
	c.adoptRecords(current)
	if err := c.checkLayoutForLoss(); err != nil {
		return false, err
	}
	if err := c.acceptLoss(); err != nil {
		return false, fmt.Errorf("waiting for the backend servers: %w", err)
	}
	return len(c.loss.unrecordedLossKeys) > 0, c.readMapAgain(current)
}

func getLossPartition() backend.Partition {
	return backend.Partition{Class: backend.ClassControl, Name: "losses"}
}

// checkLayoutForLoss also fails if the layout has changed during this attempt, since the caller takes a map from a stale one for a rollback.
func (c *Check) checkLayoutForLoss() error {
	err := c.Client.GetDirectory().CheckLayoutForLoss(slices.Concat(c.MetadataServers, c.StorageServers))
	previousVersion := max(c.loss.checkedLayoutVersion, 1) // The configured layout has version 1.
	if c.loss.checkedLayoutVersion = c.getLayout().Version; err == nil && c.loss.checkedLayoutVersion != previousVersion {
		return errLayoutChanged
	}
	return err
}

func (c *Check) acceptLoss() error {
	c.loss.abandonedSets = c.Client.ListAbandonedSets()
	losses, err := c.Client.AcceptLoss()
	if err != nil {
		return err
	}
	recordedKeys, err := backend.ListAll(c.Client, getLossPartition(), "", "")
	c.loss.unrecordedLossKeys = nil
	for _, loss := range losses {
		if key := formatLossKey(loss); !slices.Contains(recordedKeys, key) {
			c.loss.unrecordedLossKeys = append(c.loss.unrecordedLossKeys, key)
		}
	}
	return err
}

func formatLossKey(loss backendrpc.AcceptLossRequest) string {
	return fmt.Sprintf("%d/%d/%d/%d", loss.Set[0], loss.Set[1], loss.Set[2], loss.LossCount)
}

// abandonSets gives up the replica sets that only the lost history had. It precedes the commit of the map that accepts the loss.
// Such a set is itself no evidence of a loss, since the Client's layout may be stale.
func (c *Check) abandonSets() error {
	for _, loss := range c.loss.abandonedSets {
		c.loss.unrecordedLossKeys = append(c.loss.unrecordedLossKeys, formatLossKey(loss))
	}
	return c.Client.AbandonSets(c.loss.abandonedSets)
}

// recordLosses follows the commit of a map that gives up the losses which AdoptObservations has reported.
func (c *Check) recordLosses() error {
	for _, key := range c.loss.unrecordedLossKeys {
		if err := c.Client.Put(getLossPartition(), key, nil); err != nil {
			return fmt.Errorf("record loss %s: %w", key, err)
		}
	}
	return nil
}
