package client

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// ProbedMember is one boot that answered a probe.
type ProbedMember struct {
	Peer   rpc.Peer
	BootID uint64
	// Losses is that of the member's reply.
	Losses []backendrpc.AcceptLossRequest
}

// ProbeQuorum asks each member of request.Set once, and returns two whose replies pass isAccepted and form a quorum (R3).
// The set must come from a committed layout that AdoptLayout has seen.
func (d *Directory) ProbeQuorum(request *backendrpc.ProbeRequest, timeout time.Duration, isAccepted func(*backendrpc.ProbeReply) bool) (quorum []ProbedMember, err error) {
	var mutex sync.Mutex
	var replies [backendrpc.ReplicaCount]*backendrpc.ProbeReply
	var peers [backendrpc.ReplicaCount]rpc.Peer
	var errs []error
	progress, answerCount, isDecided := d.endpoint.Runtime.NewSignal(), 0, false
	for position, serverIndex := range request.Set {
		peers[position] = d.GetPeer(serverIndex)
		backendrpc.ProbeGroup.Send(d.endpoint, peers[position], timeout, request, func(reply *backendrpc.ProbeReply, callErr error) {
			if callErr != nil {
				d.ReportFailure(serverIndex, callErr)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if answerCount++; isDecided {
				return
			}
			if errs = append(errs, callErr); callErr == nil && isAccepted(reply) {
				for otherPosition, other := range replies {
					if other != nil && backendrpc.CanFormQuorum(reply.BootIDs, position, other.BootIDs, otherPosition) {
						quorum = []ProbedMember{{peers[otherPosition], other.BootIDs[otherPosition], other.Losses}, {peers[position], reply.BootIDs[position], reply.Losses}}
					}
				}
				replies[position] = reply
			}
			if isDecided = quorum != nil || answerCount == backendrpc.ReplicaCount; isDecided || answerCount == quorumSize {
				progress.Notify()
			}
		})
	}
	progress.Wait(sched.Forever)
	getDecision := func(isFinal bool) bool {
		mutex.Lock()
		defer mutex.Unlock()
		isDecided = isDecided || isFinal
		return isDecided
	}
	// A member that is not ready yet soon will be, so the caller should ask again and not wait for a paused third.
	if !getDecision(false) {
		progress.Wait(timeout / 4)
		getDecision(true)
	}
	if quorum == nil {
		return nil, errors.Join(fmt.Errorf("%w to the probe of group %d in set %v", ErrNoQuorum, request.Group, request.Set), errors.Join(errs...))
	}
	return quorum, nil
}
