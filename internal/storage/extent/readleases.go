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

// leaseRenewalInterval lets several renewals in sequence be lost before a read lease expires.
const leaseRenewalInterval = storagerpc.ReadLeaseDuration / 10

// leasedVolume is a volume that downloads in progress have yet to read.
type leasedVolume struct {
	// replicas names the servers of the last map that listed the volume, with their latest addresses.
	replicas    replicaServers
	readerCount int
}

func (v *leasedVolume) updateAddresses(current *clustermap.Map) {
	for index, server := range v.replicas.getServers() {
		if server != nil {
			v.replicas.servers[index] = cmp.Or(current.FindStorageServer(server.Name), server)
		}
	}
}

// readLeaseTable keeps storage servers from deleting the volumes of downloads in progress, even after a map has dropped them.
type readLeaseTable struct {
	endpoint rpc.Endpoint
	watcher  clustermap.Watcher
	holder   string

	mutex    sync.Mutex
	volumes  map[clustermap.VolumeID]*leasedVolume
	renewing bool
}

// leasePieces leases the volumes of length bytes at offset within pieces. The caller must pass the result to releaseVolumes.
func (r *replicaReader) leasePieces(pieces []object.Piece, offset, length int64) (leased []clustermap.VolumeID, err error) {
	replicas := map[clustermap.VolumeID]replicaServers{}
	for _, piece := range pieces {
		if _, found := replicas[piece.Volume]; !found && offset < piece.Length && offset+length > 0 {
			if replicas[piece.Volume], err = r.findReplicas(piece.Volume, false); err != nil {
				return nil, err
			}
			leased = append(leased, piece.Volume)
		}
		offset -= piece.Length
	}
	r.leases.addVolumes(leased, replicas)
	return leased, nil
}

func (t *readLeaseTable) addVolumes(ids []clustermap.VolumeID, replicas map[clustermap.VolumeID]replicaServers) {
	var added []clustermap.VolumeID
	t.mutex.Lock()
	for _, id := range ids {
		if t.volumes[id] == nil {
			t.volumes[id], added = &leasedVolume{replicas: replicas[id]}, append(added, id)
		}
		t.volumes[id].readerCount++
	}
	if !t.renewing {
		t.renewing = true
		t.endpoint.Runtime.Go(t.runRenewals)
	}
	requests := t.buildRequests(added)
	t.mutex.Unlock()
	t.sendRenewals(requests)
}

func (t *readLeaseTable) releaseVolumes(ids []clustermap.VolumeID) {
	if len(ids) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		t.volumes[id].readerCount--
	}
}

// findReplicas returns the servers of a volume that a download has leased.
func (t *readLeaseTable) findReplicas(id clustermap.VolumeID) (replicas replicaServers, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if leased := t.volumes[id]; leased != nil && leased.readerCount > 0 {
		return leased.replicas, true
	}
	return replicas, false
}

// runRenewals returns once no volume is leased.
func (t *readLeaseTable) runRenewals() {
	for isRenewing := true; isRenewing; {
		t.endpoint.Runtime.Sleep(leaseRenewalInterval)
		t.mutex.Lock()
		requests := t.buildRequests(slices.Sorted(maps.Keys(t.volumes)))
		maps.DeleteFunc(t.volumes, func(_ clustermap.VolumeID, leased *leasedVolume) bool { return leased.readerCount == 0 })
		t.renewing, isRenewing = len(t.volumes) > 0, len(t.volumes) > 0
		t.mutex.Unlock()
		t.sendRenewals(requests)
	}
}

// buildRequests returns the request for each server of the volumes ids. It releases those without a reader, and requires t.mutex.
func (t *readLeaseTable) buildRequests(ids []clustermap.VolumeID) map[rpc.Peer]*storagerpc.ReadLeaseRequest {
	current, requests := t.watcher.GetMap(), map[rpc.Peer]*storagerpc.ReadLeaseRequest{}
	for _, id := range ids {
		leased := t.volumes[id]
		if volume := current.FindVolume(id); volume != nil {
			leased.replicas = findServers(current, volume)
		} else {
			leased.updateAddresses(current)
		}
		for _, server := range leased.replicas.getServers() {
			if server == nil || leased.readerCount == 0 && t.holder == "" {
				continue
			}
			request := requests[server.GetPeer()]
			if request == nil {
				request = &storagerpc.ReadLeaseRequest{Holder: t.holder}
				requests[server.GetPeer()] = request
			}
			if leased.readerCount > 0 {
				request.Volumes = append(request.Volumes, id)
			} else {
				request.Released = append(request.Released, id)
			}
		}
	}
	return requests
}

// sendRenewals does not wait for the replies.
func (t *readLeaseTable) sendRenewals(requests map[rpc.Peer]*storagerpc.ReadLeaseRequest) {
	for _, server := range slices.SortedFunc(maps.Keys(requests), func(left, right rpc.Peer) int {
		return cmp.Or(strings.Compare(left.Name, right.Name), strings.Compare(left.Address, right.Address))
	}) {
		storagerpc.RenewReadLeases.Send(t.endpoint, server, leaseRenewalInterval, requests[server], func(*rpc.Empty, error) {})
	}
}
