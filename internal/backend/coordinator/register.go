package coordinator

import (
	"errors"
	"fmt"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/envelope"
)

// proposalFormatVersion is the version of the envelope around a proposed layout.
const proposalFormatVersion = 1

// ballotRoundShift separates a ballot's round from the random bits that make it unique.
const ballotRoundShift = 40

var errPreempted = errors.New("another server is committing the same layout version")

func getPartition() backend.Partition {
	return backend.Partition{Class: backend.ClassControl, Name: "layout"}
}

// register decides the content of one layout version, with the write-then-check step of R12.
type register struct {
	store   backend.Backend
	version uint64
}

func (r register) getPrefix(kind string) string { return fmt.Sprintf("%016x/%s/", r.version, kind) }

func (r register) getKey(kind string, ballot uint64) string {
	return r.getPrefix(kind) + backend.EncodeDescending(ballot)
}

// findHighestBallot returns 0 if there is no key of kind.
func (r register) findHighestBallot(kind string) (uint64, error) {
	keys, err := r.store.List(getPartition(), r.getPrefix(kind), "", 1)
	if err != nil || len(keys) == 0 {
		return 0, err
	}
	return backend.DecodeDescending(keys[0][len(r.getPrefix(kind)):])
}

// commitLayout returns the committed layout of preferred.Version, which is preferred unless another was proposed first.
func commitLayout(store backend.Backend, random uint64, preferred *backendrpc.Layout) (*backendrpc.Layout, error) {
	r := register{store: store, version: preferred.Version}
	highest, err := r.findHighestBallot("ballot")
	if err != nil {
		return nil, err
	}
	ballot := (highest>>ballotRoundShift+1)<<ballotRoundShift | random>>(64-ballotRoundShift)
	if err := store.Put(getPartition(), r.getKey("ballot", ballot), nil); err != nil {
		return nil, err
	}
	proposal, err := r.chooseProposal(ballot, preferred)
	if err != nil {
		return nil, err
	}
	if err := store.Put(getPartition(), r.getKey("proposal", ballot), proposal); err != nil {
		return nil, err
	}
	if highest, err = r.findHighestBallot("ballot"); err != nil {
		return nil, err
	} else if highest != ballot {
		return nil, errPreempted
	}
	encoded, err := envelope.Unwrap(proposalFormatVersion, proposal)
	if err != nil {
		return nil, fmt.Errorf("decode the proposal of layout %d: %w", r.version, err)
	}
	committed := &backendrpc.Layout{}
	_, err = committed.UnmarshalMsg(encoded)
	return committed, err
}

// chooseProposal returns the highest proposal so far, which may be committed, or else preferred.
func (r register) chooseProposal(ballot uint64, preferred *backendrpc.Layout) ([]byte, error) {
	switch proposed, err := r.findHighestBallot("proposal"); {
	case err != nil:
		return nil, err
	case proposed > ballot:
		return nil, errPreempted
	case proposed != 0:
		return backend.GetReferenced(r.store, getPartition(), r.getKey("proposal", proposed), false)
	}
	encoded, err := preferred.MarshalMsg(nil)
	return envelope.Wrap(proposalFormatVersion, encoded), err
}
