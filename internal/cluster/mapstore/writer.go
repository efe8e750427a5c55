package mapstore

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

const (
	putAttemptCount = 3
	// retainedVersionCount is how many versions below a new snapshot are kept for readers in progress.
	retainedVersionCount = 2 * snapshotInterval
)

// Errors of a Writer.
var (
	ErrDeposed = errors.New("another candidate has a higher ballot")
	// ErrUndecodable means that nothing was stored, because readers would have refused it, or dropped a field (R45).
	ErrUndecodable = errors.New("readers could not decode the whole map")
)

// Writer commits maps under one ballot. After Commit fails with another error than ErrUndecodable, it must not be used again.
type Writer struct {
	// RecordProposal, if set, runs a round of the witnesses after each proposal is put (R59). It blocks for a bounded time.
	RecordProposal func() (isRecorded bool)

	runtime sched.Runtime
	store   backend.Backend
	ballot  string
	// current is the adopted or last committed map.
	current *clustermap.Map
	// unpublished leads from a published map to current.
	unpublished clustermap.Deltas
}

// Elect puts a ballot above all listed ones and adopts the highest proposal
// (R12). known is a published map or nil. The caller leads only once Commit has succeeded.
func Elect(runtime sched.Runtime, store backend.Backend, candidate clustermap.IncarnationID, known *clustermap.Map) (*Writer, error) {
	counter, _, err := ReadHighestBallot(store)
	if err != nil {
		return nil, err
	}
	writer := &Writer{runtime: runtime, store: store, current: new(clustermap.Map)}
	writer.ballot = backend.EncodeDescending(counter+1) + "-" + backend.EncodeDescending(uint64(candidate))
	if err := putWithRetries(store, ballotPrefix+writer.ballot, envelope.Wrap(formatVersion)); err != nil {
		return nil, err
	}
	if known != nil {
		writer.current = known
	}
	if err := writer.adoptHighestProposal(); err != nil {
		return nil, fmt.Errorf("adopt the highest proposal: %w", err)
	}
	return writer, nil
}

// ReadHighestBallot returns the counter of the highest ballot and its candidate, or zeros if there is none.
func ReadHighestBallot(store backend.Backend) (counter uint64, candidate clustermap.IncarnationID, err error) {
	ballot, err := listFirstKey(store, ballotPrefix)
	if ballot == "" {
		return 0, 0, err
	}
	encodedCounter, encodedCandidate, _ := strings.Cut(ballot, "-")
	counter, counterErr := backend.DecodeDescending(encodedCounter)
	incarnation, err := backend.DecodeDescending(encodedCandidate)
	return counter, clustermap.IncarnationID(incarnation), errors.Join(counterErr, err)
}

func (w *Writer) adoptHighestProposal() error {
	proposal, err := listFirstKey(w.store, proposalPrefix)
	if err != nil {
		return err
	}
	if proposal != "" {
		if w.unpublished, err = readRecord(w.store, proposalPrefix+proposal); err != nil {
			return err
		}
	}
	if proposal == "" && w.current.Version == 0 {
		return nil
	}
	if proposal == "" || w.unpublished[len(w.unpublished)-1].Version < w.current.Version {
		return fmt.Errorf("no listed proposal reaches published version=%d: %w", w.current.Version, backend.ErrMissing)
	}
	w.current, _, err = resolveRecord(w.runtime, w.store, w.current, w.unpublished)
	return err
}

// GetBase returns the map from which the next one must be derived. Before the
// first Commit it may be uncommitted, so nobody may act on it; its Version is 0 in a new cluster.
func (w *Writer) GetBase() *clustermap.Map { return w.current }

// Commit proposes, commits and publishes next, which is derived from GetBase. It adds the ballot's term to next (R32).
// After an error, next may still be adopted by a later ballot.
func (w *Writer) Commit(next *clustermap.Map) error {
	if next.Version <= w.current.Version {
		panic(fmt.Sprintf("mapstore: version=%d does not follow base version=%d", next.Version, w.current.Version))
	}
	// The ballot names a random incarnation, so no other history has it.
	next.SetTerm(clustermap.TermID(max(1, xxh3.HashString(w.ballot))), w.current.Version)
	record := slices.Concat(w.unpublished, clustermap.Deltas{clustermap.ComputeDelta(w.current, next)})
	if err := clusterversion.CheckFields(&record[len(record)-1], next.ClusterVersion); err != nil {
		return fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
	value, err := prepareValue(w.store, next.Version, record, new(clustermap.Deltas))
	if err != nil {
		return err
	}
	if err := putWithRetries(w.store, w.formatProposalKey(next.Version), value); err != nil {
		return err
	}
	waitForRound := w.startRound()
	highest, err := listFirstKey(w.store, ballotPrefix)
	// Without witnesses the list may be a timeout old, and only another read shows a rollback or a successor since.
	if isRecorded := waitForRound(); err == nil && !isRecorded {
		highest, err = listFirstKey(w.store, ballotPrefix)
	}
	if err != nil {
		return err
	}
	if highest != w.ballot {
		return ErrDeposed
	}
	// This put fails if a rollback has removed the proposal before the witnesses knew of it (R32).
	if err := putWithRetries(w.store, formatVersionKey(mapPrefix, next.Version), value); err != nil {
		return err
	}
	w.current, w.unpublished = next, nil
	return nil
}

// startRound calls RecordProposal in the background, so that a commit waits only for the slower of that and the list of the ballots.
func (w *Writer) startRound() (wait func() (isRecorded bool)) {
	if w.RecordProposal == nil {
		return func() bool { return true }
	}
	isRecorded, ended := false, w.runtime.NewSignal()
	w.runtime.Go(func() {
		isRecorded = w.RecordProposal()
		ended.Notify()
	})
	return func() bool { return ended.Wait(sched.Forever) && isRecorded }
}

func (w *Writer) formatProposalKey(version clustermap.Version) string {
	return formatVersionKey(proposalPrefix+w.ballot+"/", version)
}

// Compact stores a snapshot of committed if one is due, and then deletes old
// proposals, maps, snapshots and parts. committed is a map for which Commit has
// succeeded. Compact may run concurrently with Commit, and after deposition.
func (w *Writer) Compact(committed *clustermap.Map) error {
	snapshotVersion, err := listHighestVersion(w.store, snapshotPrefix)
	if err != nil || committed.Version < snapshotVersion+snapshotInterval {
		return err
	}
	value, err := prepareValue(w.store, committed.Version, committed, new(clustermap.Map))
	if err != nil {
		return err
	}
	if err := putWithRetries(w.store, formatVersionKey(snapshotPrefix, committed.Version), value); err != nil {
		return err
	}
	oldestRetained := max(committed.Version, retainedVersionCount) - retainedVersionCount
	// The keys that sort after a version's key are the older ones.
	return errors.Join(
		backend.DeleteAll(w.store, getPartition(), proposalPrefix, w.formatProposalKey(committed.Version)),
		backend.DeleteAll(w.store, getPartition(), mapPrefix, formatVersionKey(mapPrefix, oldestRetained)),
		backend.DeleteAll(w.store, getPartition(), snapshotPrefix, formatVersionKey(snapshotPrefix, oldestRetained)),
		deleteOldParts(w.store, oldestRetained),
	)
}

func putWithRetries(store backend.Backend, key string, value []byte) (err error) {
	for range putAttemptCount {
		if err = store.Put(getPartition(), key, value); err == nil {
			return nil
		}
	}
	return fmt.Errorf("put key=%q: %w", key, err)
}

// ReadProposedVersion returns the version of the highest proposal, or 0. A map's proposal is durable
// before its publication starts, so the result covers every map that any process has read (R12).
func ReadProposedVersion(store backend.Backend) (clustermap.Version, error) {
	proposal, err := listFirstKey(store, proposalPrefix)
	if proposal == "" {
		return 0, err
	}
	return parseVersion(path.Base(proposal))
}
