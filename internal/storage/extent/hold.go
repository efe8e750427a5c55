package extent

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// holdRenewalInterval lets several renewals in sequence be lost before a hold expires.
const holdRenewalInterval = storagerpc.HoldDuration / 10

// heldVolume is a volume that downloads in progress have yet to read.
type heldVolume struct {
	// replicas names the servers of the last map that listed the volume, with their latest addresses.
	replicas    replicaServers
	readerCount int
}

func (v *heldVolume) updateAddresses(current *clustermap.Map) {
	for index, server := range v.replicas.getServers() {
		if server != nil {
			v.replicas.servers[index] = cmp.Or(current.FindStorageServer(server.Name), server)
		}
	}
}

// holdTable keeps storage servers from deleting the volumes of downloads in progress, even after a map has dropped them.
type holdTable struct {
	endpoint rpc.Endpoint
	watcher  clustermap.Watcher
	holder   string

	mutex    sync.Mutex
	volumes  map[clustermap.VolumeID]*heldVolume
	renewing bool
}

// holdPieces holds the volumes of length bytes at offset within pieces. The caller must pass the result to releaseVolumes.
func (r *replicaReader) holdPieces(pieces []object.Piece, offset, length int64) (held []clustermap.VolumeID, err error) {
	replicas := map[clustermap.VolumeID]replicaServers{}
	for _, piece := range pieces {
		if _, found := replicas[piece.Volume]; !found && offset < piece.Length && offset+length > 0 {
			if replicas[piece.Volume], err = r.findReplicas(piece.Volume, false); err != nil {
				return nil, err
			}
			held = append(held, piece.Volume)
		}
		offset -= piece.Length
	}
	r.holds.addVolumes(held, replicas)
	return held, nil
}

func (h *holdTable) addVolumes(ids []clustermap.VolumeID, replicas map[clustermap.VolumeID]replicaServers) {
	var added []clustermap.VolumeID
	h.mutex.Lock()
	for _, id := range ids {
		if h.volumes[id] == nil {
			h.volumes[id], added = &heldVolume{replicas: replicas[id]}, append(added, id)
		}
		h.volumes[id].readerCount++
	}
	if !h.renewing {
		h.renewing = true
		h.endpoint.Runtime.Go(h.runRenewals)
	}
	requests := h.buildRequests(added)
	h.mutex.Unlock()
	h.sendHolds(requests)
}

func (h *holdTable) releaseVolumes(ids []clustermap.VolumeID) {
	if len(ids) == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, id := range ids {
		h.volumes[id].readerCount--
	}
}

// findReplicas returns the servers of a volume that a download holds.
func (h *holdTable) findReplicas(id clustermap.VolumeID) (replicas replicaServers, found bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if held := h.volumes[id]; held != nil && held.readerCount > 0 {
		return held.replicas, true
	}
	return replicas, false
}

// runRenewals returns once no volume is held.
func (h *holdTable) runRenewals() {
	for isRenewing := true; isRenewing; {
		h.endpoint.Runtime.Sleep(holdRenewalInterval)
		h.mutex.Lock()
		requests := h.buildRequests(slices.Sorted(maps.Keys(h.volumes)))
		maps.DeleteFunc(h.volumes, func(_ clustermap.VolumeID, held *heldVolume) bool { return held.readerCount == 0 })
		h.renewing, isRenewing = len(h.volumes) > 0, len(h.volumes) > 0
		h.mutex.Unlock()
		h.sendHolds(requests)
	}
}

// buildRequests returns the request for each server of the volumes ids. It releases those without a reader, and requires h.mutex.
func (h *holdTable) buildRequests(ids []clustermap.VolumeID) map[rpc.Peer]*storagerpc.HoldRequest {
	current, requests := h.watcher.GetMap(), map[rpc.Peer]*storagerpc.HoldRequest{}
	for _, id := range ids {
		held := h.volumes[id]
		if volume := current.FindVolume(id); volume != nil {
			held.replicas = findServers(current, volume)
		} else {
			held.updateAddresses(current)
		}
		for _, server := range held.replicas.getServers() {
			if server == nil || held.readerCount == 0 && h.holder == "" {
				continue
			}
			request := requests[server.GetPeer()]
			if request == nil {
				request = &storagerpc.HoldRequest{Holder: h.holder}
				requests[server.GetPeer()] = request
			}
			if held.readerCount > 0 {
				request.Volumes = append(request.Volumes, id)
			} else {
				request.Released = append(request.Released, id)
			}
		}
	}
	return requests
}

// sendHolds does not wait for the replies.
func (h *holdTable) sendHolds(requests map[rpc.Peer]*storagerpc.HoldRequest) {
	for _, server := range slices.SortedFunc(maps.Keys(requests), func(left, right rpc.Peer) int {
		return cmp.Or(strings.Compare(left.Name, right.Name), strings.Compare(left.Address, right.Address))
	}) {
		storagerpc.Hold.Send(h.endpoint, server, holdRenewalInterval, requests[server], func(*rpc.Empty, error) {})
	}
}
