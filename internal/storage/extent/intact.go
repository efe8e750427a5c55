package extent

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// FindIntactPieces reports for each of pieces whether all replicas list all of its records as intact (R33).
// It reads no record. False means only that the lists do not show it.
func (c *Client) FindIntactPieces(pieces []object.Piece) []bool {
	current, isIntact := c.reader.watcher.GetMap(), make([]bool, len(pieces))
	intactRecords := map[clustermap.VolumeID]record.Set{}
	for index, piece := range pieces {
		intact, isKnown := intactRecords[piece.Volume]
		if !isKnown {
			intact = c.reader.listIntactRecords(current, piece.Volume)
			intactRecords[piece.Volume] = intact
		}
		request := segment{piece: piece, length: piece.Length}.getRequest()
		isIntact[index] = validatePiece(piece) == nil && len(record.Set{request.Address.GetRange(request.RecordCount)}.Subtract(intact)) == 0
	}
	return isIntact
}

// listIntactRecords returns the records that all replicas list as intact. It returns none for an open volume, which the call would seal.
func (r *replicaReader) listIntactRecords(current *clustermap.Map, id clustermap.VolumeID) record.Set {
	volume := current.FindVolume(id)
	if volume == nil || volume.State == clustermap.VolumeOpen {
		return nil
	}
	var intact record.Set
	replicas := findServers(current, volume)
	for index, server := range replicas.getServers() {
		if server == nil || !r.peers.getPeer(server).health.IsReachable() {
			return nil
		}
		request := &storagerpc.SealRequest{Volume: id, MapVersion: current.Version}
		reply, err := storagerpc.Seal.WithLane(rpc.LaneInteractive).Call(r.endpoint, server.GetPeer(), callTimeout, request)
		if err != nil || reply.DiskFailed {
			return nil
		}
		stored, storedErr := record.NewSet(reply.Ranges)
		damaged, damagedErr := record.NewSet(reply.Damaged)
		if storedErr != nil || damagedErr != nil {
			return nil
		}
		if index == 0 {
			intact = stored
		}
		intact = intact.Intersect(stored).Subtract(damaged)
	}
	return intact
}
