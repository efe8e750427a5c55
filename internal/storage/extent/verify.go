package extent

import (
	"errors"
	"fmt"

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

// VerifyPiece reads both copies of piece from disk, bypassing the cache. A server
// that finds its copy damaged starts to repair it. The error is ErrGone, or a failure to read the map.
func (c *Client) VerifyPiece(piece object.Piece) ([2]CopyStatus, error) {
	if err := validatePiece(piece); err != nil {
		return [2]CopyStatus{}, err
	}
	copies, err := c.reader.verifyCopies(piece, false)
	if err == nil && (copies[0].Err != nil || copies[1].Err != nil) { // The cached map may name a former replica.
		return c.reader.verifyCopies(piece, true)
	}
	return copies, err
}

func (r *replicaReader) verifyCopies(piece object.Piece, refresh bool) (copies [2]CopyStatus, err error) {
	replicas, err := r.findReplicas(piece.Volume, refresh)
	if err != nil {
		return copies, err
	}
	err = sched.RunParallel(r.runtime, len(replicas), len(replicas), func(index int) error {
		copies[index] = r.verifyCopy(piece, replicas[index])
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
		status.Err = r.verifySegment(next, replica.GetPeer(), r.peers.getPeer(replica).verifications)
		offset += next.length
	}
	return status
}

func (r *replicaReader) verifySegment(selected segment, server rpc.Peer, gate *flow.Gate) error {
	// Otherwise each piece of a server that has lost power would take a timeout.
	if health := r.endpoint.GetHealth(server); health.GetState() == rpc.PeerSilent && health.GetFailureDuration() > callTimeout/2 {
		return fmt.Errorf("%w: %s answers no probe", rpc.ErrTimeout, server)
	}
	request := selected.getRequest()
	permit := &flow.Permit{Destination: gate, Cost: storagerpc.ComputeTransferCost(request.RecordCount)}
	if permit.Continue(callTimeout) != nil {
		return fmt.Errorf("%w: %s has completed no read for %s", rpc.ErrTimeout, server, callTimeout)
	}
	reply, err := storagerpc.Read.WithLane(rpc.LaneBackground).Call(r.endpoint, server, callTimeout, &request)
	if errors.Is(err, rpc.ErrTimeout) || errors.Is(err, rpc.ErrOverloaded) {
		permit.FinishStep(err)
	} else {
		permit.Release()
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
