package extent

import (
	"errors"
	"fmt"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

// CopyStatus is the result of verifying one copy of a piece.
type CopyStatus struct {
	Server string
	// Err is nil for a good copy. It wraps ErrCorrupt for a missing or corrupt
	// one, object.ErrDataLost for a lost one (R2), and is any other error if the server did not answer.
	Err error
}

// VerifyPiece reads every copy of piece from disk, bypassing the cache. A server
// that finds its copy damaged starts to repair it. The error is ErrGone, object.ErrDataLost, or a failure to read the map.
func (c *Client) VerifyPiece(piece object.Piece) ([]CopyStatus, error) {
	if err := validatePiece(piece); err != nil {
		return nil, err
	}
	copies, err := c.reader.verifyCopies(piece, false)
	if err == nil && slices.ContainsFunc(copies, func(status CopyStatus) bool { return status.Err != nil }) { // The cached map may name a former replica.
		return c.reader.verifyCopies(piece, true)
	}
	return copies, err
}

func (r *replicaReader) verifyCopies(piece object.Piece, refresh bool) (copies []CopyStatus, err error) {
	replicas, err := r.findReplicas(piece.Volume, refresh)
	if err != nil {
		return nil, err
	}
	copies = make([]CopyStatus, replicas.count)
	err = sched.RunParallel(r.runtime, replicas.count, replicas.count, func(index int) error {
		copies[index] = r.verifyCopy(piece, replicas.servers[index])
		return nil
	})
	return copies, err
}

func (r *replicaReader) verifyCopy(piece object.Piece, replica *clustermap.StorageServer) CopyStatus {
	if replica == nil {
		return CopyStatus{Err: fmt.Errorf("%w: a server of volume %d has left the cluster", ErrCorrupt, piece.Volume)}
	}
	status := CopyStatus{Server: replica.Name}
	for offset := int64(0); offset < piece.Length && status.Err == nil; {
		next := getSegment(piece, offset, piece.Length-offset, chunkRecordCount)
		status.Err = r.verifySegment(next, r.peers.getPeer(replica))
		offset += next.length
	}
	return status
}

func (r *replicaReader) verifySegment(selected segment, server *peer) error {
	request := selected.getRequest()
	reply, err := r.readThroughGates(&request, server)
	if isCongestion(err) {
		reply, err = r.readSerially(&request, server)
	}
	records, err := verifyReadReply(&request, reply, err)
	if errors.Is(err, storagerpc.ErrLost) {
		return fmt.Errorf("%w: %w", object.ErrDataLost, err)
	}
	if errors.Is(err, storagerpc.ErrDamaged) || errors.Is(err, storagerpc.ErrUnknownVolume) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return err
	}
	defer records.Release()
	return selected.extractPayload(records.Bytes[:selected.length], records.Bytes)
}

func isCongestion(err error) bool {
	return errors.Is(err, rpc.ErrTimeout) || errors.Is(err, rpc.ErrOverloaded)
}

// checkProbes fails if server is silent. Otherwise each piece of a server that has lost power would take a timeout.
func checkProbes(server *peer) error {
	if server.health.GetState() == rpc.PeerSilent && server.health.GetFailureDuration() > callTimeout/2 {
		return fmt.Errorf("%w: %s answers no probe", rpc.ErrTimeout, server.destination)
	}
	return nil
}

// readThroughGates reads beside other verifications, which may be the cause of a timeout.
// A server that hangs gets rpc.ErrTimeout without a call, so that it does not occupy the gate of all servers.
func (r *replicaReader) readThroughGates(request *storagerpc.ReadRequest, server *peer) (reply *storagerpc.ReadReply, err error) {
	cost := storagerpc.ComputeTransferCost(request.RecordCount)
	serverPermit, totalPermit := &flow.Permit{Destination: server.verifications, Cost: cost}, &flow.Permit{Destination: r.peers.verifications, Cost: cost}
	defer serverPermit.Suspend()
	defer totalPermit.Suspend()
	for _, permit := range []*flow.Permit{serverPermit, totalPermit} {
		if permit.Continue(callTimeout) != nil || server.verificationFailedAt.Load() != 0 || checkProbes(server) != nil {
			return nil, rpc.ErrTimeout
		}
	}
	var stepErr error
	if reply, err = r.callBackgroundRead(request, server); isCongestion(err) {
		stepErr = err
	}
	totalPermit.FinishStep(stepErr)
	serverPermit.FinishStep(stepErr)
	return reply, err
}

// readSerially has one call in flight over all servers, so its timeout is a failure of server. That also fails the reads of server that waited meanwhile.
func (r *replicaReader) readSerially(request *storagerpc.ReadRequest, server *peer) (*storagerpc.ReadReply, error) {
	queuedAt := r.runtime.Now()
	r.peers.serialVerification.Acquire(1, sched.Forever)
	defer r.peers.serialVerification.Release(1)
	if err := checkProbes(server); err != nil {
		return nil, err
	}
	if server.verificationFailedAt.Load() > int64(queuedAt) {
		return nil, fmt.Errorf("%w: %s has completed no read for %s", rpc.ErrTimeout, server.destination, callTimeout)
	}
	reply, err := r.callBackgroundRead(request, server)
	if errors.Is(err, rpc.ErrTimeout) {
		server.verificationFailedAt.Store(int64(r.runtime.Now()))
	} else {
		server.verificationFailedAt.Store(0)
	}
	return reply, err
}

func (r *replicaReader) callBackgroundRead(request *storagerpc.ReadRequest, server *peer) (*storagerpc.ReadReply, error) {
	return storagerpc.Read.WithLane(rpc.LaneBackground).Call(r.endpoint, server.destination, callTimeout, request)
}
