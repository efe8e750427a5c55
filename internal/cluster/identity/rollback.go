package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// RollbackCheck keeps a metadata server from starting on backend disks that were all rolled back (R24).
// It would answer that newer objects are absent, and collection would delete their data.
type RollbackCheck struct {
	Endpoint rpc.Endpoint
	// The other nodes of the configuration, by role.
	MetadataServers, StorageServers []rpc.Peer
	// ReadProposedVersion returns a version that is at least that of every map that any process has read.
	ReadProposedVersion func() (clustermap.Version, error)
	// LoadMap returns the newest published map, or nil if there is none.
	LoadMap func() (*clustermap.Map, error)
	// CheckBackend may be nil. It precedes every success and every write, and reports whether it has accepted a loss that it found.
	CheckBackend func() (isLossAccepted bool, err error)
	// AcceptsLoss makes the check call CommitLoss if any node contradicts the backend.
	AcceptsLoss bool
	// CommitLoss commits the map that gives up the histories abandoned (R32).
	CommitLoss func(abandoned []clustermap.Position) error
	// ReportDelay receives the reason after each attempt that fails.
	ReportDelay func(reason error)

	// skippedCount is the number of attempts that were left to other metadata servers.
	skippedCount int
	// mustCommitLoss outlasts a failure of CommitLoss.
	mustCommitLoss bool
}

// expectedCheckerCount is how many metadata servers that start together poll all storage servers at once.
const expectedCheckerCount = 4

// Wait returns nil once the server may start.
func (r *RollbackCheck) Wait(ctx context.Context) error {
	for interval := minPollInterval; ctx.Err() == nil; interval = min(2*interval, maxPollInterval) {
		err := r.compareVersions()
		if err == nil {
			return nil
		}
		r.ReportDelay(err)
		waitForNextPoll(r.Endpoint.Runtime, interval, len(r.MetadataServers)+len(r.StorageServers))
	}
	return ctx.Err()
}

func (r *RollbackCheck) compareVersions() error {
	running := pollNodes(r.Endpoint, r.MetadataServers)
	proposed, err := r.ReadProposedVersion() // Each version is read after the poll that it is compared with.
	if err != nil {
		return fmt.Errorf("waiting for the backend servers: %w", err)
	}
	if !r.AcceptsLoss {
		if len(running.joined) > 0 {
			// Those servers have passed the check, but possibly before the rollback.
			if err = checkProposedVersion(running, proposed); err == nil {
				_, err = r.checkBackend()
			}
			return err
		}
		// One check suffices for all, and each opens a connection to every storage server. So few start, and then ever more.
		if r.Endpoint.Runtime.Random()%uint64(1+len(r.MetadataServers)) >= expectedCheckerCount<<r.skippedCount {
			r.skippedCount++
			return errors.New("waiting for another metadata server to confirm that the backend disks are current")
		}
	}
	storage := pollNodes(r.Endpoint, r.StorageServers)
	if len(storage.joined) == 0 && 2*len(storage.empty) <= len(r.StorageServers) { // An empty disk has recorded no version.
		return fmt.Errorf("waiting for a storage server to confirm that the backend disks are current (no answer: %s)", formatNames(storage.silent))
	}
	published, err := r.LoadMap()
	if err == nil {
		proposed, err = r.ReadProposedVersion()
	}
	if err != nil {
		return fmt.Errorf("waiting for the backend servers: %w", err)
	}
	witnesses, positions, otherCreation, otherHistory := classifyDisks(storage, published)
	err = cmp.Or(checkProposedVersion(witnesses, proposed), checkProposedVersion(running, proposed))
	if err != nil && !r.AcceptsLoss {
		return err
	}
	isLossAccepted, backendErr := r.checkBackend()
	if backendErr != nil {
		return backendErr
	}
	if r.mustCommitLoss = r.mustCommitLoss || isLossAccepted || r.AcceptsLoss && (err != nil || len(otherHistory) > 0); r.mustCommitLoss {
		if err = r.CommitLoss(slices.Concat(positions, running.positions)); err != nil {
			return fmt.Errorf("accept the loss: %w", err)
		}
		return nil
	}
	// A single wrong disk must not stop the cluster. The controller refuses it.
	if others := slices.Concat(otherCreation, otherHistory); 2*len(others) > len(storage.joined) {
		return fmt.Errorf("most storage disks that answer do not belong to the backend disks (another creation of the cluster: %s; another history: %s; no answer: %s); "+
			"mount the disks that belong together. To give up the writes of another history instead, start a metadata server with --accept-loss",
			formatNames(otherCreation), formatNames(otherHistory), formatNames(storage.silent))
	}
	return nil
}

func (r *RollbackCheck) checkBackend() (isLossAccepted bool, err error) {
	if r.CheckBackend == nil {
		return false, nil
	}
	return r.CheckBackend()
}

// classifyDisks returns the disks that may be of published's history, the positions of all of its creation, and the names of the disks that it contradicts (R32). published may be nil.
func classifyDisks(storage pollResult, published *clustermap.Map) (witnesses pollResult, positions []clustermap.Position, otherCreation, otherHistory []string) {
	for index, name := range storage.joined {
		position := storage.positions[index]
		if published != nil && storage.creations[index] != published.CreationID {
			otherCreation = append(otherCreation, name)
			continue
		}
		positions = append(positions, position)
		if published != nil && published.Contradicts(position) && !published.AdmitsDisk(position) {
			otherHistory = append(otherHistory, name)
		} else {
			witnesses.joined, witnesses.positions = append(witnesses.joined, name), append(witnesses.positions, position)
		}
	}
	return witnesses, positions, otherCreation, otherHistory
}

// checkProposedVersion returns an error if one of witnesses has used a map that the backend lacks.
func checkProposedVersion(witnesses pollResult, proposed clustermap.Version) error {
	if index := slices.IndexFunc(witnesses.positions, func(position clustermap.Position) bool { return position.Version > proposed }); index >= 0 {
		return fmt.Errorf("the backend disks were rolled back: they end at map version %d, and %s has used version %d; mount the current backend disks, "+
			"or stop every node and restore the storage directories from the same backup. To give up the writes that these disks lack instead, start a metadata server with --accept-loss",
			proposed, witnesses.joined[index], witnesses.positions[index].Version)
	}
	return nil
}
